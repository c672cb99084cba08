#include "host/custody/room_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "base/units.h"
#include "files/headroom.h"
#include "host/office.h"

namespace neap::host {
namespace {

constexpr Duration kFlushEvery = 1s;

RoomKeeper::Use UseOf(const replication::Replicas& shard, const replication::Context& context) {
  RoomKeeper::Use use{.bytes = context.load.bytes};
  for (const auto& [id, replica] : shard.In(context)) {
    const replication::Store& store = replica->store();
    const bool current = store.standing() == replication::Standing::kCurrent;
    const bool in_sync = std::ranges::count(store.record().config.in_sync, context.self) > 0;
    // The controller still hears this host, so it would wait for ever.
    const bool shunned = replica->shunned_for() > context.directory.settings().replace_after;
    const std::optional<Instant> purged = store.PurgedThrough();
    use.replicas.push_back(
        {.id = id,
         .bytes = FileBytes(*replica),
         .stayed_up = current && !context.failure && !replica->Obstacle().empty(),
         .purged_through = purged ? store.setback().Discount(*purged)
                                  : store.setback().DiscountNoted(context.runtime.WallTime()),
         .lacks_room = !store.holdings().lack_of_room().empty() ||
                       ((context.condition.disk_low || shunned) && !in_sync),
         .unsound = store.standing() == replication::Standing::kUnsound,
         .foreign_bytes = ForeignBytes(store.history().manifest())});
    use.absent_bytes += store.holdings().absent_bytes();
    if (!store.member()) use.leaving.insert(id);
  }
  return use;
}

}  // namespace

void RoomKeeper::Start() {
  load_.Start();
  context_.files.errands().space().Watch(
      {[this] { return context_.memory_bytes; }, [this] { return load_.FindLargest().slice_bytes; },
       [this] { return load_.FindLargest().database_bytes; },
       [this] { return context_.load.replicas; }},
      [this] { OnChanged(); });
  // Opening the log may have found that out, with nobody to tell.
  if (context_.files.errands().space().low()) OnChanged();
  scope_.Spawn(ballast_.Keep([this] { return context_.load.bytes + context_.memory_bytes; }));
}

bool RoomKeeper::NearlyFull() const {
  const files::Space& space = context_.files.errands().space();
  return space.low() || (space.measured().total_bytes > 0 && files::HeadroomBytes(space) == 0);
}

Duration RoomKeeper::LowFor() const {
  return context_.condition.disk_low ? context_.runtime.Now() - low_since_ : 0us;
}

Task<RoomKeeper::Use> RoomKeeper::Survey() const {
  const auto survey = [folder = context_.folder](replication::Replicas& shard) {
    return UseOf(shard, shard.contexts()[folder]);
  };
  Use all;
  for (Use& some : co_await replicas_.shards().AskAll(survey)) {
    std::ranges::move(some.replicas, std::back_inserter(all.replicas));
    all.leaving.merge(some.leaving);
    all.bytes += some.bytes;
    all.absent_bytes += some.absent_bytes;
  }
  co_return all;
}

void RoomKeeper::OnChanged() {
  const files::Space& space = context_.files.errands().space();
  context_.condition.ceiling_bytes = space.ceiling_bytes();
  replicas_.ShareFolders();
  replicas_.SetCondition(&replication::Condition::disk_spent, space.spent(), &context_);
  if (space.low() == context_.condition.disk_low) return;
  low_since_ = context_.runtime.Now();
  spdlog::log(space.low() ? spdlog::level::warn : spdlog::level::info,
              "{}: the disk has {} and {} inodes free, and {} is kept for making room",
              space.low() ? "refusing writes that grow" : "taking all writes again",
              FormatSize(space.measured().free_bytes), space.measured().free_inodes,
              FormatSize(space.reserve_bytes()));
  replicas_.SetCondition(&replication::Condition::disk_low, space.low(), &context_);
  ballast_.Review();
  if (space.low() && flushing_.empty()) flushing_.Spawn(FlushWhileLow());
}

// An unflushed write takes room in the log and in the reserve, and a delete frees nothing until it
// has been flushed.
Task<> RoomKeeper::FlushWhileLow() {
  while (context_.condition.disk_low && !context_.failure) {
    Rare<"host: flushed to make room">();
    replicas_.shards().TellAll([folder = context_.folder](replication::Replicas& shard) {
      for (const auto& [id, replica] : shard.In(shard.contexts()[folder])) {
        if (replica->store().history().memory_bytes() > 0) replica->FlushSoon();
      }
    });
    context_.log.whole().MakeRoom();
    co_await io::Sleep(context_.runtime, kFlushEvery);
  }
}

}  // namespace neap::host
