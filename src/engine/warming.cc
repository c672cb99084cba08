// The part of Tree that brings keys into the cache before they are asked for. No answer depends on
// it, so it leaves errors for the real lookups to meet. See journal/cold-reads.md.
#include <algorithm>
#include <utility>

#include "base/rare.h"
#include "base/sync.h"
#include "engine/tree.h"

namespace neap::engine {
namespace {

// For all the databases on a disk. Each holds a small block at most.
constexpr std::size_t kMostWarming = 512;
// After a rewrite. That takes a fraction of a second, and leaves room in the disk's queue.
constexpr std::size_t kRewarmedAtOnce = 16;
constexpr std::size_t kMostRewarmedBytes = 4 * kMiB;  // Of the list of keys.
constexpr std::size_t kSectionsPerTurn = 32;
// Of reading, unpacking and caching one key's block.
constexpr std::size_t kRewarmCost = 48 * kOperationCost;

// Some of those places. Whoever finds none free does without, and so never waits for another.
class Places {
 public:
  Places(Shared& shared, std::size_t wanted)
      : taken_(shared.keys_warming), count_(std::min(wanted, kMostWarming - taken_)) {
    taken_ += count_;
  }
  Places(const Places&) = delete;
  Places& operator=(const Places&) = delete;
  ~Places() { taken_ -= count_; }

  [[nodiscard]] std::size_t count() const { return count_; }

 private:
  std::size_t& taken_;
  std::size_t count_;
};

}  // namespace

Task<Result<>> Tree::Warm(FamilyIndex family, std::string_view key, table::Warmth warmth) {
  table::Probe probe(key, context_.chores);
  probe.warming = warmth;
  // A collection's blocks are cached whole even when there is little room.
  table::Trail trail;
  if (warmth == table::Warmth::kBlock && family == context_.settings.hidden_family()) {
    probe.trail = &trail;
  }
  NEAP_CO_LET(const Place place, co_await Locate(family, key));
  if (!place.slice) co_return {};
  const Runs runs = Layers(*place.slice);
  NEAP_CO_TRY(co_await GetFrom(runs, probe));
  co_return {};
}

Task<> Tree::WarmTogether(std::span<const Forecast::Key> keys) {
  const Places places(context_.shared, keys.size());
  if (places.count() < 2) co_return;
  Rare<"engine: a batch's keys were read together">();
  std::ignore = co_await ForEach(keys.size(), places.count(), [&](std::size_t i) {
    const bool room = context_.shared.cache.has_room();
    return Warm(keys[i].family, keys[i].key, room ? table::Warmth::kBlock : table::Warmth::kRow);
  });
}

void Tree::RewarmSoon(FamilyIndex family, const RunsById& left) {
  for (const auto& [id, run] : left) {
    if (!run->is_open() || !run->reader().in_demand()) continue;
    // Small runs are merged all the time, and hold few of the hot keys, unless one is a whole
    // slice.
    if (!run->rewritten &&
        run->size_bytes() < std::min(files::kLeastColdBytes, context_.settings.slice_bytes / 4)) {
      continue;
    }
    rewarming_.Spawn(Rewarm(family, run->reader().shared_from_this()));
  }
}

// The old run's rows can't be kept, since a newer input may have overwritten them.
Task<> Tree::Rewarm(FamilyIndex family, std::shared_ptr<table::Run> old) {
  std::vector<table::WarmKey> keys;
  for (std::size_t section = 0, counted = 0, bytes = 0;
       bytes < kMostRewarmedBytes && old->ListWarm(section, keys);) {
    for (; counted < keys.size(); ++counted) bytes += sizeof(keys[0]) + keys[counted].key.size();
    if (++section % kSectionsPerTurn == 0) co_await io::Yield(context_.shared.runtime);
  }
  old.reset();  // Its file must go.
  const Places places(context_.shared, kRewarmedAtOnce);
  if (keys.empty() || places.count() == 0) co_return;
  Rare<"engine: a replaced run's cached keys were read again">();
  std::ignore = co_await ForEach(keys.size(), places.count(), [&](std::size_t i) -> Task<Result<>> {
    if (context_.chores.MustRest()) co_await context_.chores.Rest();
    context_.chores.Spend(kRewarmCost);
    co_return co_await Warm(family, keys[i].key, keys[i].warmth);
  });
}

}  // namespace neap::engine
