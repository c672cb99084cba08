#include "host/routing/limit_shares.h"

#include <algorithm>

#include "catalog/partition_records.h"
#include "catalog/partitions.h"
#include "control/quota_shares.h"
#include "host/routing/stored_bytes.h"
#include "replication/primary.h"
#include "tenancy/demands.h"

namespace neap::host {
namespace {

using tenancy::Demands;

constexpr Duration kAskLimit = 1s;
// Of a request, for an answer.
constexpr Duration kLongestWait = tenancy::Rations::kWindow;
constexpr Duration kRenewEvery = Demands::kLease / 4;
constexpr Duration kLeastPause = 100ms;
// Sharing out room asks every partition, so it is not tried again at once if there was none.
constexpr Duration kPauseWithoutRoom = 5s;
constexpr Duration kRecordPause = 5ms;
// Of its share. Less than this is not worth a flush, nor a write's wait for one.
constexpr std::uint64_t kLeastFlushedPart = 16;

}  // namespace

// Of a partition that has had operations lately.
struct LimitShares::Rate {
  // Refused ones count too.
  std::uint64_t this_second = 0;
  std::uint64_t last_second = 0;
  std::uint64_t limit_per_s = 0;  // Of the whole.
  std::uint64_t share_per_s = 0;
  Uptime share_ends = Uptime::min();
  bool pressed = false;  // Some have had to wait since it last asked.
  Uptime pressed_at;     // The first of those.
  bool futile = false;   // It then got less than it wanted.
  Signal wanted;
  Signal answered;
};

struct LimitShares::Room {
  // Its own part of its files, which grows only with a flush.
  std::uint64_t file_bytes = 0;
  std::optional<LogIndex> weighed_at;
  Uptime ask_after = Uptime::min();
  Uptime flush_after = Uptime::min();
  bool asking = false;
  Signal answered;

  // Once it is out of room: whether only a flush keeps writes from being refused.
  [[nodiscard]] bool OwesFlush(replication::Replicas& replicas, DbId id, Uptime now) const {
    const std::uint64_t share = replicas.Find(id)->record().settings.max_bytes;
    return now >= flush_after && file_bytes < share &&
           replicas.PrimaryOf(id)->engine()->memory_bytes() > share / kLeastFlushedPart;
  }
};

struct LimitShares::Whole {
  Demands demands;
  Semaphore sharing_room{1};
  std::vector<control::QuotaUse> uses;
  Uptime measured = Uptime::min();
  Uptime share_after = Uptime::min();
};

void LimitShares::Serve(rpc::Handlers& handlers) {
  handlers.On<AskForRate>([this](rpc::Channel&, AskForRate asked) { return Answer(asked); });
  handlers.On<AskForRoom>([this](rpc::Channel&, AskForRoom asked) { return Answer(asked); });
}

template <class Question>
Task<Result<std::uint64_t>> LimitShares::AskFirst(Question question) {
  const replication::Replica* const own = replicas_.Find(question.partition);
  if (own == nullptr) co_return Fail(ErrorKind::kNotFound, "this host has no replica of it");
  question.first = catalog::WholeId(own->record());
  if (replicas_.PrimaryOf(question.first) != nullptr) co_return co_await Answer(question);
  NEAP_CO_LET(const std::shared_ptr<Route> route,
              co_await locator_.FindRecent(std::string(catalog::WholeName(own->record().name))));
  Result<std::uint64_t> share =
      co_await context_.Call(route->record.config.primary, question, kAskLimit);
  if (!share) locator_.RefreshSoon(route);
  co_return share;
}

Task<Result<Duration>> LimitShares::Spend(const catalog::Database& record,
                                          std::uint32_t operations) {
  if (operations == 0) co_return Duration::zero();
  const DbId id = record.id;
  const std::uint64_t by_slots = record.settings.max_operations_per_s;
  const std::uint64_t limit = record.partition ? record.partition->max_operations_per_s : by_slots;
  std::shared_ptr<Rate> rate = rates_[id];
  if (!rate) {
    rates_[id] = rate = std::make_shared<Rate>();
    scope_.Spawn(KeepRate(id, rate));
  }
  if (std::exchange(rate->limit_per_s, limit) != limit) {
    rate->share_ends = Uptime::min();
    rate->futile = false;
  }
  rate->this_second += operations;

  for (const Uptime deadline = context_.runtime.Now() + kLongestWait;;) {
    const Uptime now = context_.runtime.Now();
    const std::uint64_t share = now < rate->share_ends ? rate->share_per_s : by_slots;
    rations_.ChangeRate(id, share, now);
    const Result<Duration> wait = rations_.Spend(id, share, operations, now);
    if ((!wait || *wait > 0s) && !std::exchange(rate->pressed, true)) {
      rate->pressed_at = now;
      rate->wanted.NotifyAll();
    }
    if (wait) co_return wait;
    if (rate->futile || share >= limit || now >= deadline) {
      co_return Fail(wait.error().kind,
                     "this key's partition is past its share, {}, of the database's limit of {} "
                     "operations a second",
                     share, limit);
    }
    co_await io::WaitAtMost(context_.runtime, deadline - now, rate->answered);
  }
}

void LimitShares::NoteDemand(DbId id, std::uint64_t operations) {
  if (const auto rate = rates_.find(id); rate != rates_.end())
    rate->second->this_second += operations;
}

Task<> LimitShares::KeepRate(DbId id, std::shared_ptr<Rate> rate) {
  io::Runtime& runtime = context_.runtime;
  co_await io::Yield(runtime);
  for (Uptime second_ends = runtime.Now() + 1s; rate->this_second + rate->last_second > 0;) {
    const Uptime asked = runtime.Now();
    const std::uint64_t limit = rate->limit_per_s;
    const std::uint64_t seen = std::max(rate->this_second, rate->last_second);
    std::uint64_t wanted = seen + (seen / 4);
    // Clients that wait for their answers show no more demand than they are allowed.
    const Uptime needed = rate->pressed ? std::max(rate->pressed_at, asked - kLeastPause) : asked;
    if (std::exchange(rate->pressed, false)) wanted = std::max(wanted, 2 * rate->share_per_s);
    const Result<std::uint64_t> share = co_await AskFirst(AskForRate{id, limit, wanted});
    rate->futile = !share || *share < wanted;
    if (share && limit == rate->limit_per_s) {
      // The pause between two questions must not cost the tenant a part of its limit.
      if (*share > rate->share_per_s && needed < asked) rations_.ChangeRate(id, *share, needed);
      rate->share_per_s = std::max<std::uint64_t>(*share, 1);
      rate->share_ends = asked + Demands::kLease;
    }
    rate->answered.NotifyAll();
    co_await io::Sleep(runtime, kLeastPause);
    if (!rate->pressed) co_await io::WaitAtMost(runtime, kRenewEvery - kLeastPause, rate->wanted);
    if (runtime.Now() >= second_ends) {
      rate->last_second = std::exchange(rate->this_second, 0);
      second_ends = runtime.Now() + 1s;
    }
  }
  rates_.erase(id);
}

Task<> LimitShares::MakeRoom(DbId id) {
  if (!rooms_.contains(id)) {
    Sweep();
    rooms_[id] = std::make_shared<Room>();
  }
  const std::shared_ptr<Room> room = rooms_[id];
  for (const Uptime deadline = context_.runtime.Now() + kLongestWait;;) {
    const Uptime now = context_.runtime.Now();
    if (now >= deadline || !IsOutOfRoom(id, *room)) co_return;
    if (now < room->ask_after && !room->OwesFlush(replicas_, id, now)) co_return;
    if (!std::exchange(room->asking, true)) scope_.Spawn(GetRoom(id, room));
    co_await io::WaitAtMost(context_.runtime, deadline - now, room->answered);
  }
}

// Only files get writes refused. Unflushed writes count here, since they may be files at any
// moment.
bool LimitShares::IsOutOfRoom(DbId id, Room& room) const {
  replication::Primary* const primary = replicas_.PrimaryOf(id);
  if (primary == nullptr || primary->engine() == nullptr) return false;
  replication::Replica& replica = *replicas_.Find(id);
  const engine::Manifest& manifest = replica.store().history().manifest();
  if (std::exchange(room.weighed_at, manifest.flushed_index) != manifest.flushed_index)
    room.file_bytes = OwnFileBytes(replica);
  const std::uint64_t share = replica.record().settings.max_bytes;
  return share > 0 && room.file_bytes + primary->engine()->memory_bytes() >= share;
}

Task<> LimitShares::GetRoom(DbId id, std::shared_ptr<Room> room) {
  io::Runtime& runtime = context_.runtime;
  const auto own_share = [&] {
    const replication::Replica* const replica = replicas_.Find(id);
    return replica == nullptr ? UINT64_MAX : replica->record().settings.max_bytes;
  };
  co_await io::Yield(runtime);
  room->weighed_at.reset();  // A merge or a split may have made its part smaller.
  if (runtime.Now() >= room->ask_after && IsOutOfRoom(id, *room)) {
    const std::uint64_t before = own_share();
    const Uptime deadline = runtime.Now() + kAskLimit;
    const std::uint64_t share = (co_await AskFirst(AskForRoom{id})).value_or(0);
    // The new share comes with the record.
    while (share > before && own_share() == before && runtime.Now() < deadline)
      co_await io::Sleep(runtime, kRecordPause);
    if (own_share() <= before) room->ask_after = runtime.Now() + kPauseWithoutRoom;
  }
  // Otherwise each partition in turn would overshoot by all that comes during its flush.
  if (IsOutOfRoom(id, *room) && room->OwesFlush(replicas_, id, runtime.Now())) {
    const auto flush = [](engine::Engine& engine) { return engine.Flush(); };
    const Result<replication::Served> flushed = co_await replicas_.PrimaryOf(id)->Use(flush);
    if (!flushed || *flushed != replication::Served::kDone)
      room->flush_after = runtime.Now() + kPauseWithoutRoom;
  }
  room->asking = false;
  room->answered.NotifyAll();
}

Result<std::shared_ptr<LimitShares::Whole>> LimitShares::WholeOf(DbId first) {
  if (replicas_.PrimaryOf(first) == nullptr)
    return Fail(ErrorKind::kUnavailable, "this host does not lead its first partition");
  if (!wholes_.contains(first)) {
    Sweep();
    wholes_[first] = std::make_shared<Whole>();
  }
  return wholes_[first];
}

Task<Result<std::uint64_t>> LimitShares::Answer(AskForRate asked) {
  NEAP_CO_LET(const std::shared_ptr<Whole> whole, WholeOf(asked.first));
  co_return whole->demands.Share(asked.limit_per_s, asked.partition, asked.wanted_per_s,
                                 context_.runtime.Now());
}

Task<Result<std::uint64_t>> LimitShares::Answer(AskForRoom asked) {
  NEAP_CO_LET(const std::shared_ptr<Whole> whole, WholeOf(asked.first));
  const Uptime came = context_.runtime.Now();
  const Semaphore::Permit turn = co_await whole->sharing_room.Acquire();
  const bool afresh = whole->measured < came && came >= whole->share_after;
  if (afresh) {
    whole->measured = context_.runtime.Now();
    whole->uses.clear();
    std::ignore =
        co_await io::WithTimeout(context_.runtime, kAskLimit, ShareRoom(asked.first, *whole));
  }
  const auto use = std::ranges::find(whole->uses, asked.partition, &control::QuotaUse::partition);
  const bool known = use != whole->uses.end();
  if (afresh && (!known || use->used_bytes >= use->share_bytes))
    whole->share_after = context_.runtime.Now() + kPauseWithoutRoom;
  co_return known ? use->share_bytes : 0;
}

Task<Result<>> LimitShares::ShareRoom(DbId first, Whole& whole) {
  NEAP_CO_LET(const catalog::Database head, co_await context_.catalog.Get(first));
  NEAP_CO_LET(const auto records, co_await ReadPartitions(context_.catalog, head));
  if (!head.partition || head.partition->max_bytes == 0) co_return {};
  std::vector<control::QuotaUse> uses(records.size());
  const auto measure = [&](std::size_t i) -> Task<Result<>> {
    NEAP_CO_LET(const std::uint64_t used, co_await StoredBytes(replicas_, context_, records[i]));
    uses[i] = {used, records[i].settings.max_bytes, records[i].id};
    co_return {};
  };
  NEAP_CO_TRY(co_await ForEach(records.size(), catalog::kPartitionsAtOnce, measure));
  NEAP_CO_TRY(co_await control::ReviseShares(context_.catalog, head.partition->max_bytes,
                                             head.partition->edition, uses));
  whole.uses = std::move(uses);
  co_return {};
}

void LimitShares::Sweep() {
  const auto gone = [this](const auto& each) { return replicas_.PrimaryOf(each.first) == nullptr; };
  std::erase_if(rooms_, gone);
  std::erase_if(wholes_, gone);
}

}  // namespace neap::host
