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

}  // namespace

void RoomKeeper::Start() {
  context_.files.errands().space().Watch(
      {[this] { return context_.memory_bytes; }, [this] { return FindLargest().slice_bytes; },
       [this] { return FindLargest().database_bytes; }, [this] { return context_.load.replicas; }},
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

control::Usage RoomKeeper::Usage() const {
  control::Usage usage{.nearly_full = NearlyFull()};
  std::uint64_t held_bytes = context_.load.bytes;
  for (const auto& [id, replica] : replicas_.In(context_)) {
    const replication::Store& store = replica->store();
    const bool current = store.standing() == replication::Standing::kCurrent;
    const bool in_sync = std::ranges::count(store.record().config.in_sync, context_.self) > 0;
    // The controller still hears this host, so it would wait for ever.
    const bool shunned = replica->shunned_for() > context_.directory.settings().replace_after;
    const std::optional<Instant> purged = store.PurgedThrough();
    usage.replicas.push_back(
        {.id = id,
         .bytes = FileBytes(*replica),
         .stayed_up = current && !context_.failure && !replica->Obstacle().empty(),
         .purged_through = purged ? store.setback().Discount(*purged)
                                  : store.setback().DiscountNoted(context_.runtime.WallTime()),
         .lacks_room = !store.holdings().lack_of_room().empty() ||
                       ((context_.condition.disk_low || shunned) && !in_sync),
         .unsound = store.standing() == replication::Standing::kUnsound,
         .foreign_bytes = ForeignBytes(store.history().manifest())});
    held_bytes -= store.holdings().absent_bytes();
  }
  const files::Space& space = context_.files.errands().space();
  if (space.measured().total_bytes > 0) usage.capacity_bytes = held_bytes + space.spare_bytes();
  return usage;
}

RoomKeeper::Largest RoomKeeper::FindLargest() {
  if (surveyed_bytes_ == context_.load.bytes) return largest_;
  surveyed_bytes_ = context_.load.bytes;
  largest_ = {};
  for (const auto& [id, replica] : replicas_.In(context_)) {
    // One that has yet to arrive may never fit, and must not stop the others' writes.
    if (replica->store().standing() == replication::Standing::kUnsound) {
      surveyed_bytes_.reset();
      continue;
    }
    largest_.database_bytes = std::max(largest_.database_bytes, FileBytes(*replica));
    largest_.slice_bytes =
        std::max(largest_.slice_bytes,
                 replication::LargestSliceBytes(replica->store().history().manifest()));
  }
  return largest_;
}

void RoomKeeper::OnChanged() {
  const files::Space& space = context_.files.errands().space();
  context_.condition.ceiling_bytes = space.ceiling_bytes();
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
    for (const auto& [id, replica] : replicas_.In(context_)) {
      if (replica->store().history().memory_bytes() > 0) replica->FlushSoon();
    }
    context_.log.whole().MakeRoom();
    co_await io::Sleep(context_.runtime, kFlushEvery);
  }
}

}  // namespace neap::host
