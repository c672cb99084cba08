#include "engine/gaps.h"

#include <algorithm>
#include <utility>

#include "engine/writes.h"

namespace neap::engine {
namespace {

// One for each queue that is in use. Together they take about 1 MiB at the very most.
constexpr std::size_t kMostGaps = 256;
constexpr std::size_t kMostBoundBytes = 2 * kKiB;

}  // namespace

void Gaps::Add(FamilyIndex family, std::string start, Gap gap) {
  if (gap.end <= start) return;
  auto at = gaps_.lower_bound(Less::View(family, start));
  if (at != gaps_.begin()) {
    const auto& [before, kept] = *std::prev(at);
    if (before.first == family && start <= kept.gap.end) --at;
  }
  for (; at != gaps_.end() && at->first.first == family && at->first.second <= gap.end;
       at = gaps_.erase(at)) {
    const Gap& other = at->second.gap;
    start = std::min(start, at->first.second);
    gap = {std::max(gap.end, other.end), std::max(gap.index, other.index),
           std::max(gap.last_expired, other.last_expired)};
  }
  Insert({family, std::move(start)}, {std::move(gap), ++uses_});
}

const Gap* Gaps::Find(FamilyIndex family, std::string_view key) {
  const auto found = Holding(family, key);
  if (found == gaps_.end()) return nullptr;
  found->second.used = ++uses_;
  return &found->second.gap;
}

void Gaps::OnWrites(std::string_view writes) {
  while (!gaps_.empty() && !writes.empty()) {
    const Write write = TakeWrite(writes);
    const auto found = write.entry.tombstone ? gaps_.end() : Holding(write.family, write.entry.key);
    if (found == gaps_.end()) continue;
    auto whole = gaps_.extract(found);
    // Scans go upward, so the part after the key is the one to do without.
    Kept after{whole.mapped().gap, whole.mapped().used / 2};
    whole.mapped().gap.end = write.entry.key;
    Insert(std::move(whole.key()), std::move(whole.mapped()));
    Insert({write.family, std::string(write.entry.key) + '\0'}, std::move(after));
  }
}

Gaps::Map::iterator Gaps::Holding(FamilyIndex family, std::string_view key) {
  const auto after = gaps_.upper_bound(Less::View(family, key));
  if (after == gaps_.begin()) return gaps_.end();
  const auto found = std::prev(after);
  return found->first.first == family && key < found->second.gap.end ? found : gaps_.end();
}

void Gaps::Insert(Start start, Kept kept) {
  const std::string& end = kept.gap.end;
  if (end <= start.second || std::max(start.second.size(), end.size()) > kMostBoundBytes) return;
  gaps_.emplace(std::move(start), std::move(kept));
  if (gaps_.size() <= kMostGaps) return;
  gaps_.erase(
      std::ranges::min_element(gaps_, {}, [](const auto& each) { return each.second.used; }));
}

}  // namespace neap::engine
