#include "admin/waiting.h"

#include "base/units.h"

#include <algorithm>

#include "control/messages.h"
#include "control/steward.h"
#include "host/copies/images.h"

namespace neap::admin {
namespace {

using catalog::Database;

constexpr Duration kHearingLimit = 3s;
constexpr Duration kHearingPause = 10ms;

// A member that began to copy the source before it was dropped may still get all of it. So the copy
// has failed only once each has said that it has tried in vain.
Task<Result<>> CheckMayGetItsData(Cluster& cluster, const DatabaseView& view) {
  const Database& record = view.record;
  const auto gave_up = [&](const NodeName& host) {
    const auto replica = view.replicas.find(host);
    return replica != view.replicas.end() &&
           (replica->second.obstacle.ends_with(host::kSourceDropped) ||
            replica->second.obstacle.ends_with(host::kSourceSplit));
  };
  if (!record.config.in_sync.empty() || !std::ranges::all_of(Members(record), gave_up))
    co_return {};
  NEAP_CO_LET(const Database later, co_await cluster.catalog().Get(record.id));
  if (!later.config.in_sync.empty() || Members(later) != Members(record)) co_return {};
  co_return Fail(ErrorKind::kInvalid,
                 "'{0}' can never get its data: {1}. Remove it with `neap db drop {0}`",
                 record.name, view.WhyNotServing());
}

// Why the host is not to lead or be waited for at present. Empty if it is.
std::string_view Reluctance(const DatabaseView& view, const NodeName& host) {
  const auto replica = view.replicas.find(host);
  if (replica == view.replicas.end()) return "";
  const replication::Condition& condition = replica->second.condition;
  if (condition.failing) return "has a disk that keeps failing";
  if (condition.slow) return "has stepped aside for being slow";
  if (condition.stranded) return "can't reach the pool";
  return condition.unproven ? "has died several times in a row, and must stay up for a while" : "";
}

// A host may stay reluctant for good. So one that the database serves without counts as away,
// unless it passes for a copy and lacks files.
void ExcuseTheReluctant(DatabaseView& view) {
  if (!view.serving()) return;
  const catalog::Config& config = view.record.config;
  for (const NodeName& host : view.record.wanted) {
    if (host == config.primary || Reluctance(view, host).empty()) continue;
    if (view.replicas.at(host).missing_files > 0 && std::ranges::count(config.in_sync, host) > 0)
      continue;
    view.replicas.erase(host);
    view.away.push_back(host);
  }
}

// A new member that has no primary, and can't reach the catalog, counts as away.
Task<> NoteCutOff(Cluster& cluster, DatabaseView& view) {
  for (const NodeName& host : view.record.wanted) {
    const auto replica = view.replicas.find(host);
    if (!view.serving() || view.Unseen(host) ||
        (replica != view.replicas.end() && replica->second.role != host::Role::kNone))
      continue;
    if ((co_await cluster.Call(host, control::IsCutOff{}, control::IsCutOff::kLimit))
            .value_or(false))
      view.away.push_back(host);
  }
}

Task<Result<Database>> CheckServing(Cluster& cluster, DbId id,
                                    const std::optional<NodeName>& primary) {
  NEAP_CO_LET(DatabaseView view, co_await ViewNow(cluster, id));
  const Database& record = view.record;
  NEAP_CO_TRY(StillThere(record));
  if (record.origin) NEAP_CO_TRY(co_await CheckMayGetItsData(cluster, view));
  if (primary && record.wanted.front() != *primary) {
    co_return Fail(ErrorKind::kInvalid, "'{}' has since been sent to {}", record.name,
                   record.wanted.front());
  }
  if (record.origin && !primary) co_await NoteCutOff(cluster, view);
  if (!primary) ExcuseTheReluctant(view);
  if (const std::string outstanding = Outstanding(view); !outstanding.empty()) {
    co_return NotYet("{}: {}", record.name, outstanding);
  }
  if (primary && record.config.primary != *primary)
    co_return NotYet("{} does not answer, or its folder has failed", *primary);
  co_return std::move(view.record);
}

// Any later primary takes its epoch from the catalog, and the change with it.
Task<Result<>> CheckHeard(Cluster& cluster, const Database& changed, Database& latest) {
  const DatabaseView view = co_await View(cluster, latest);
  const NodeName& primary = view.record.config.primary;
  const auto replica = view.replicas.find(primary);
  const bool away = std::ranges::count(view.away, primary) > 0;
  const bool behind = replica != view.replicas.end() && replica->second.record &&
                      replica->second.record->version < changed.version;
  if (!away && !behind) co_return {};
  const Result<Database> now = co_await cluster.catalog().Get(changed.id);
  if (now && now->version > latest.version) latest = *now;
  co_return NotYet("the change to '{}' is stored, but is not in force: its primary, {}, {}",
                   changed.name, primary,
                   away ? "does not answer" : "has yet to hear of it from etcd");
}

}  // namespace

Result<> StillThere(const Database& record) {
  if (record.archiving.replaced_by)
    return Fail(ErrorKind::kNotFound, "'{}' was rewound meanwhile. Run this again", record.name);
  if (record.dropped) return Fail(ErrorKind::kNotFound, "'{}' has been dropped", record.name);
  return {};
}

Task<bool> Answers(Cluster& cluster, NodeName host) {
  co_return (co_await cluster.Call(std::move(host), control::Ping{})).has_value();
}

Task<Result<DatabaseView>> ViewNow(Cluster& cluster, DbId id) {
  NEAP_CO_LET(Database record, co_await cluster.catalog().Get(id));
  co_return co_await View(cluster, std::move(record));
}

std::string BytesToGo(const DatabaseView& view) {
  // In steps, so that work which fails and starts over soon has nothing new to say.
  constexpr std::uint64_t kStepBytes = 16 * kMiB;
  std::uint64_t bytes = 0;
  for (const auto& [host, replica] : view.replicas) bytes += replica.bytes_to_go;
  if (bytes < kStepBytes) return "";
  return fmt::format(" ({} to read, write or free)", FormatSize(bytes / kStepBytes * kStepBytes));
}

std::string Outstanding(const DatabaseView& view) {
  const Database& record = view.record;
  for (const NodeName& host : record.wanted) {
    const auto replica = view.replicas.find(host);
    if (replica != view.replicas.end() && replica->second.missing_files > 0) {
      if (const std::string& why = replica->second.lack_of_room; !why.empty()) {
        return fmt::format("it does not fit on {}: {}", host, why);
      }
      return fmt::format("files left to copy to {}: {}{}", host, replica->second.missing_files,
                         BytesToGo(view));
    }
  }
  if (record.origin && record.config.in_sync.empty() && view.primary() == nullptr) {
    std::uint64_t copied = 0;
    for (const auto& [host, replica] : view.replicas)
      copied = std::max(copied, replica.stored_files);
    if (const std::string left = BytesToGo(view); copied > 0 || !left.empty()) {
      return fmt::format("files copied from its source: {}{}", copied, left);
    }
  }
  if (!view.serving()) return view.WhyNotServing();
  for (const NodeName& host : record.wanted) {
    if (view.Unseen(host)) continue;
    const bool in_sync = std::ranges::count(record.config.in_sync, host) > 0;
    if (in_sync && (host != record.wanted.front() || host == record.config.primary)) continue;
    if (const std::string_view why = Reluctance(view, host); !why.empty()) {
      return fmt::format("{} {}", host, why);
    }
    return in_sync ? fmt::format("{} is handing over to {}{}", record.config.primary, host,
                                 BytesToGo(view))
                   : fmt::format("{} is catching up", host);
  }
  const auto unseen = [&](const NodeName& host) { return view.Unseen(host); };
  const bool surplus =
      view.away.empty() && std::ranges::none_of(record.wanted, unseen) && !Settled(record);
  return surplus ? "a former replica is leaving" + BytesToGo(view) : "";
}

Task<Result<Database>> AwaitServing(Cluster& cluster, DbId id, std::optional<NodeName> primary) {
  co_return co_await cluster.Persevere([&] { return CheckServing(cluster, id, primary); });
}

Task<Result<>> AwaitHeard(Cluster& cluster, Database record) {
  Database latest = record;
  NEAP_CO_TRY(co_await cluster.Persevere([&] { return CheckHeard(cluster, record, latest); }));
  const auto heard = [&](const auto& entry) {
    return !entry.second.record || entry.second.record->version >= record.version;
  };
  const Uptime deadline = cluster.runtime().Now() + kHearingLimit;
  while (!std::ranges::all_of((co_await View(cluster, record)).replicas, heard) &&
         cluster.runtime().Now() < deadline) {
    co_await io::Sleep(cluster.runtime(), kHearingPause);
  }
  co_return {};
}

}  // namespace neap::admin
