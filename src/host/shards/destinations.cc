#include "host/shards/destinations.h"

#include <algorithm>
#include <array>

#include "archive/api.h"
#include "control/cpu_use.h"
#include "control/lookout.h"
#include "control/messages.h"
#include "control/steward.h"
#include "feed/api.h"
#include "host/api.h"
#include "host/copies/barrier.h"
#include "host/copies/shared_files.h"
#include "host/copies/splits.h"
#include "host/finding/deputy.h"
#include "host/finding/relay.h"
#include "host/finding/search.h"
#include "host/health/drag.h"
#include "host/reports/slices.h"
#include "host/reports/slot_samples.h"
#include "host/reports/traffic.h"
#include "host/reports/usage_api.h"
#include "host/routing/client_lists.h"
#include "host/routing/cursor_search.h"
#include "host/routing/limit_shares.h"
#include "host/routing/outcomes.h"
#include "host/routing/router.h"
#include "host/routing/stored_bytes.h"
#include "replication/pushback.h"
#include "replication/relayed_swap.h"

namespace neap::host {
namespace {

using enum Destination::To;
using enum Destination::Way;
using Table = std::array<Destination, 256>;

// ---- Messages about one database

template <class Message>
std::optional<DbId> IdIn(const Message& message) {
  if constexpr (requires { message.record; }) {
    return message.record.id;
  } else if constexpr (requires { message.db; }) {
    return message.db;
  } else {
    return message.id;
  }
}
std::optional<DbId> IdIn(const PrepareChild& message) { return message.child; }
std::optional<DbId> IdIn(const CedeSlots& message) { return message.parent; }
std::optional<DbId> IdIn(const CedeWithLines& message) { return message.request.parent; }
std::optional<DbId> IdIn(const LimitShares::AskForRate& message) { return message.first; }
std::optional<DbId> IdIn(const LimitShares::AskForRoom& message) { return message.first; }
std::optional<DbId> IdIn(const ImportFrom& message) { return message.import.id; }
std::optional<DbId> IdIn(const DescribeReplicas& message) {
  return message.ids.size() == 1 ? std::optional(message.ids.front()) : std::nullopt;
}

template <class Message>
std::optional<DbId> About(const Bytes& body) {
  const Result<Message> message = Decode<Message>(body);
  return message ? IdIn(*message) : std::nullopt;
}

template <class... Message>
void ToOwner(Table& table, Destination::Way way) {
  ((table[Message::kType] = {kShards, About<Message>, way}), ...);
}

// ---- Messages for all. Each Add puts one more shard's reply into the first's.

template <class Message, class T>
void Add(const Message& /*message*/, std::vector<T>& all, std::vector<T> more) {
  std::ranges::move(more, std::back_inserter(all));
}

void Add(const DescribeReplicas& message, std::vector<ReplicaReport>& all,
         std::vector<ReplicaReport> more) {
  std::ranges::move(more, std::back_inserter(all));
  if (message.ids.empty()) return;
  std::map<DbId, std::size_t> places;
  for (const DbId id : message.ids) places.emplace(id, places.size());
  std::ranges::sort(all, {}, [&](const ReplicaReport& one) { return places[one.id]; });
}

void Add(const Forecast& /*message*/, Outlook& all, const Outlook& more) {
  for (const auto bins : {&Outlook::demand, &Outlook::triggers, &Outlook::phases})
    std::ranges::transform(all.*bins, more.*bins, (all.*bins).begin(), std::plus());
}

void Add(const ListClients& /*message*/, std::string& all, const std::string& more) { all += more; }

void Add(const WatchTraffic& message, TrafficReport& all, const TrafficReport& more) {
  const auto add = [](NamedTraffic& sum, const NamedTraffic& some) {
    sum.connections += some.connections;
    sum.traffic.Add(some.traffic);
  };
  add(all.all, more.all);
  for (const NamedTraffic& tenant : more.busiest) {
    const auto known = std::ranges::find(all.busiest, tenant.name, &NamedTraffic::name);
    known != all.busiest.end() ? add(*known, tenant) : all.busiest.push_back(tenant);
  }
  KeepBusiest(all.busiest, message.most_tenants);
}

// A host is as hot as its busiest shard.
void Add(const control::GetCpuUse& /*message*/, control::CpuUse& all, control::CpuUse more) {
  const double recent = std::max(all.recent_cores, more.recent_cores);
  if (more.steady_cores > all.steady_cores) all = std::move(more);
  all.recent_cores = recent;
}

// It fails if any shard does, since that one may have had anything.
template <class Message>
Result<Bytes> MergeAll(const Bytes& body, const std::vector<Result<Bytes>>& replies,
                       Format format) {
  NEAP_LET(const auto message, Decode<Message>(body));
  std::optional<typename Message::Reply> all;
  for (const Result<Bytes>& encoded : replies) {
    NEAP_TRY(encoded);
    NEAP_LET(auto reply, Decode<typename Message::Reply>(*encoded));
    if (all) {
      Add(message, *all, std::move(reply));
    } else {
      all = std::move(reply);
    }
  }
  std::string out;
  if (all) Encoder(out, format).Put(*all);
  return Bytes(std::move(out));
}

Result<Bytes> TakeAny(const Bytes& /*message*/, const std::vector<Result<Bytes>>& replies,
                      Format /*format*/) {
  const auto found = std::ranges::find_if(replies, [](const auto& one) { return one.has_value(); });
  return found != replies.end() ? *found : replies.front();
}

std::optional<DbId> NoneInParticular(const Bytes& /*message*/) { return std::nullopt; }

template <class... Message>
void ToAll(Table& table) {
  ((table[Message::kType] = {.to = kShards, .about = NoneInParticular, .merge = MergeAll<Message>}),
   ...);
}

// ---- The rest

template <class... Message>
void ToOneLoop(Table& table, Destination::To to) {
  ((table[Message::kType] = {to}), ...);
}

Table MakeTable() {
  Table table;
  ToOwner<replication::ForShard, Export, ExportAtBarrier, CedeSlots, CedeWithLines, Import,
          archive::ImportWithLog>(table, kWithChannel);
  ToOwner<files::ReadChunk, files::ReadRecipe, files::ReadRemains>(table, kWithIdleChannel);
  ToOwner<replication::Poll, replication::Restore, replication::Stock, files::DoubtFile>(table,
                                                                                         kAlone);
  ToOwner<DescribeReplicas, Scour, Verify, Salvage, ImportFrom, PrepareChild, DescribeSlots,
          MeasureReplica, SampleSlots, FindOutcome>(table, kAlone);
  ToOwner<archive::CatchUp, archive::CompareMark, archive::HoldWrites, archive::ReleaseWrites,
          feed::Relay, feed::Inquire, feed::Seal>(table, kAlone);
  ToOwner<archive::Scrub, MendFiles, LimitShares::AskForRate, LimitShares::AskForRoom>(table,
                                                                                       kAlone);

  ToAll<Forecast, ListSlices, ListClients, WatchTraffic, control::GetCpuUse,
        archive::DescribeArchived>(table);
  table[DescribeReplicas::kType].merge = MergeAll<DescribeReplicas>;
  table[FindCursor::kType] = {.to = kShards, .about = NoneInParticular, .merge = TakeAny};

  ToOneLoop<DescribeHost, DescribeCluster, DescribeLoad, ListRewrites, ReviewRewrites, ListSheets,
            ReadSheet, KeepSheet, HandOverSheets, AskDrag, AskForMe>(table, kMainLoop);
  ToOneLoop<control::Ping, control::GetUsage, control::IsSilent, control::WhereIs,
            control::IsCutOff, control::HostIsHot, control::Tip>(table, kMainLoop);

  // These belong to their channel: a link, which is with one shard for good, or an export's.
  ToOneLoop<replication::Ping, replication::Pong, replication::Introduce, replication::Attach,
            replication::Append, replication::Ack, replication::Detach, replication::CouldLead,
            replication::TakeOver, replication::FlushSoon, replication::ShortOfMemory>(table,
                                                                                       kAnyLoop);
  table[Router::forward_type()] = {kAnyLoop};
  table[0] = {kAnyLoop};  // See Handlers::AnswerAs.
  ToOneLoop<StillWaiting, Deserted, WatchWrites, Borrow, FindSealed>(table, kAnyLoop);
  // Each loop can speak for the host.
  ToOneLoop<FindDatabase, Scout, ReadKey, CheckReach, PrepareForFormat, DescribePreparation,
            archive::SweepArchive, archive::FindStrays, archive::TryArchive,
            replication::RelayedSwap>(table, kAnyLoop);
  return table;
}

}  // namespace

const Destination& DestinationOf(rpc::Type type) {
  static const Table kTable = MakeTable();
  return kTable[type];
}

void CheckListed(const rpc::Handlers& handlers) {
  for (std::size_t number = 0; number < std::tuple_size_v<Table>; ++number) {
    const auto type = static_cast<rpc::Type>(number);
    if (handlers.Has(type) && DestinationOf(type).to == kUnlisted)
      CheckFailed(fmt::format("MakeTable to list the message of type {}", number), __FILE__,
                  __LINE__);
  }
}

}  // namespace neap::host
