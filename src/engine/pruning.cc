#include "engine/pruning.h"

#include <algorithm>
#include <utility>

#include "base/rare.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

// It may wait for this many blocks, and for one more with each so many tombstones that it drops.
constexpr std::size_t kFreeLoads = 8;
constexpr std::size_t kDropsPerLoad = 256;
constexpr std::size_t kLeastItems = 16;
constexpr std::size_t kItemsPerTurn = 2048;

}  // namespace

Task<> PruneTombstones(const Context& context, Excerpt& excerpt, Runs older) {
  std::vector<Excerpt::Item>& items = excerpt.items;
  if (!excerpt.many_deletes || items.size() < kLeastItems ||
      std::ranges::any_of(older, &RunFile::unreadable) || !co_await OpenAll(older)) {
    co_return;
  }
  std::optional<table::MergingCursor> cursor;
  std::size_t loads = 0;
  std::size_t kept = 0;
  std::size_t at = 0;
  for (; at < items.size() && loads <= kFreeLoads + (at - kept) / kDropsPerLoad; ++at) {
    if (at % kItemsPerTurn == kItemsPerTurn - 1) co_await io::Yield(context.shared.runtime);
    const table::Entry entry = EntryOf(items[at].write);
    if (entry.tombstone) {
      if (!cursor) {
        std::vector<table::MergingCursor::Layer> layers;
        AddLayers(layers, older, entry.key, table::Contents::kKeys, context.chores);
        cursor.emplace(std::move(layers));
      } else if (cursor->ready() && cursor->entry().key < entry.key) {
        cursor->SkipTo(entry.key);
      }
      if (cursor->blocked()) {
        ++loads;
        if (!co_await cursor->Load()) break;
      }
      if (cursor->done() || cursor->entry().key > entry.key) continue;
    }
    items[kept++] = items[at];
  }
  if (kept < at) Rare<"engine: idle tombstones were left out">();
  items.erase(items.begin() + static_cast<std::ptrdiff_t>(kept),
              items.begin() + static_cast<std::ptrdiff_t>(at));
}

}  // namespace neap::engine
