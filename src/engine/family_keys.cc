#include "engine/family_keys.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <iterator>
#include <utility>

namespace neap::engine {
namespace {

constexpr std::size_t kFirstCells = 8;

struct SortKey {
  std::uint64_t head;  // Eight bytes that follow what all the keys start with.
  std::string_view key;
  std::uint32_t slot;

  bool operator<(const SortKey& other) const {
    return head != other.head ? head < other.head : key < other.key;
  }
};

// Most comparisons are settled by `head`, without following a pointer into the log.
void Sort(std::vector<SortKey>& keys) {
  if (keys.empty()) return;
  std::string_view common = keys.front().key;
  for (const SortKey& each : keys) {
    common = {common.begin(),
              std::mismatch(common.begin(), common.end(), each.key.begin(), each.key.end()).first};
  }
  for (SortKey& each : keys) {
    each.key.copy(reinterpret_cast<char*>(&each.head), sizeof each.head, common.size());
    boost::endian::big_to_native_inplace(each.head);
  }
  std::sort(keys.begin(), keys.end());
}

}  // namespace

void FamilyKeys::Add(const HashedKey& key, std::string_view encoded, LogIndex index) {
  if (slots_.size() * 2 >= cells_.size()) Grow();
  const Slot slot{encoded.data(), static_cast<std::uint32_t>(encoded.size()), ++turns_, index};
  Cell& cell = cells_[Probe(key)];
  if (cell.slot_plus_one == 0) {
    slots_.push_back(slot);
    cell = {key.hash, static_cast<std::uint32_t>(slots_.size())};
  } else {
    slots_[cell.slot_plus_one - 1] = slot;
  }
  newest_index_ = newest_key_index_ = index;
}

void FamilyKeys::Delete(std::string_view start, std::optional<std::string_view> end,
                        LogIndex index) {
  if (start.empty() && !end) {
    const LogIndex cleared = std::exchange(*this, {}).newest_key_index_;
    cleared_key_index_ = newest_key_index_ = cleared;
  }
  auto after = ranges_.lower_bound(start);
  const auto ends_by_start = [start](const Range& range) {
    return range.end && *range.end <= start;
  };
  // Most meet no other, and one search is enough for them.
  if ((after != ranges_.begin() && !ends_by_start(std::prev(after)->second)) ||
      (after != ranges_.end() && (!end || after->first < *end))) {
    SplitRangeAt(start);
    if (end) SplitRangeAt(*end);
    after =
        ranges_.erase(ranges_.lower_bound(start), end ? ranges_.lower_bound(*end) : ranges_.end());
  }
  ranges_.emplace_hint(after, start, Range{end, ++turns_, index});
  newest_index_ = newest_range_index_ = index;
}

void FamilyKeys::SplitRangeAt(std::string_view key) {
  const auto after = ranges_.lower_bound(key);
  if (after == ranges_.begin()) return;
  Range& range = std::prev(after)->second;
  if (range.end && *range.end <= key) return;
  const Range rest = range;
  range.end = key;
  ranges_.emplace(key, rest);
}

std::optional<FamilyKeys::Hit> FamilyKeys::Find(const HashedKey& key) const {
  const Range* range = Covering(key.key);
  if (const std::uint32_t found = cells_.empty() ? 0 : cells_[Probe(key)].slot_plus_one) {
    const Slot& slot = slots_[found - 1];
    if (range == nullptr || range->turn < slot.turn) return Hit{EntryOf(slot.write()), slot.index};
  }
  if (range == nullptr) return std::nullopt;
  return Hit{table::Entry::Tombstone(key.key), range->index};
}

KeyHistory FamilyKeys::HistoryOf(const HashedKey& key) const {
  const std::uint32_t found = cells_.empty() ? 0 : cells_[Probe(key)].slot_plus_one;
  return {cleared_key_index_, found == 0 ? 0 : slots_[found - 1].index};
}

bool FamilyKeys::MayHaveChanged(std::uint32_t hash, std::optional<std::string_view> key,
                                LogIndex index) const {
  if (newest_index_ <= index) return false;
  if (newest_range_index_ > index) {
    if (!key) return true;
    const std::optional<Hit> hit = Find({*key, hash});
    return hit && hit->index > index;
  }
  for (std::size_t at = Home(hash); cells_[at].slot_plus_one != 0; at = After(at)) {
    if (cells_[at].hash == hash && slots_[cells_[at].slot_plus_one - 1].index > index) return true;
  }
  return false;
}

const FamilyKeys::Slot* FamilyKeys::Guess(std::uint32_t hash) const {
  if (cells_.empty()) return nullptr;
  for (std::size_t at = Home(hash); cells_[at].slot_plus_one != 0; at = After(at)) {
    if (cells_[at].hash == hash) return &slots_[cells_[at].slot_plus_one - 1];
  }
  return nullptr;
}

std::size_t FamilyKeys::Probe(const HashedKey& key) const {
  for (std::size_t at = Home(key.hash);; at = After(at)) {
    const Cell& cell = cells_[at];
    if (cell.slot_plus_one == 0) return at;
    if (cell.hash == key.hash && EntryOf(slots_[cell.slot_plus_one - 1].write()).key == key.key) {
      return at;
    }
  }
}

// Cells lie in the order of their hashes, so this reads and writes memory in sequence.
void FamilyKeys::Grow() {
  const std::size_t size = std::max(kFirstCells, cells_.size() * 2);
  for (const Cell& cell : std::exchange(cells_, std::vector<Cell>(size))) {
    if (cell.slot_plus_one == 0) continue;
    std::size_t at = Home(cell.hash);
    while (cells_[at].slot_plus_one != 0) at = After(at);
    cells_[at] = cell;
  }
}

const FamilyKeys::Range* FamilyKeys::Covering(std::string_view key) const {
  if (ranges_.empty()) return nullptr;
  const auto after = ranges_.upper_bound(key);
  if (after == ranges_.begin()) return nullptr;
  const Range& range = std::prev(after)->second;
  return !range.end || key < *range.end ? &range : nullptr;
}

bool FamilyKeys::Shadowed(std::string_view key, const Slot& slot) const {
  const Range* range = Covering(key);
  return range != nullptr && range->turn > slot.turn;
}

void FamilyKeys::Order(std::size_t count) {
  for (count = std::min(count, unordered_keys()); count > 0; --count) {
    const auto slot = static_cast<std::uint32_t>(order_.size());
    order_.emplace(EntryOf(slots_[slot].write()).key, slot);
  }
}

Excerpt FamilyKeys::Cut(const table::KeyRange& range, Limits limits) {
  Order(unordered_keys());
  Excerpt excerpt;
  Limits left = limits;
  for (auto at = order_.lower_bound(range.start); at != order_.end(); ++at, --left.visits) {
    if (!range.EndsAfter(at->first)) break;
    if (left.values == 0 || left.visits == 0 || left.dead_keys == 0) {
      excerpt.stop = at->first;
      break;
    }
    const Slot& slot = slots_[at->second];
    if (Shadowed(at->first, slot)) continue;
    excerpt.items.push_back({slot.write(), slot.index});
    --(EntryOf(slot.write()).tombstone ? left.dead_keys : left.values);
  }
  if (!ranges_.empty()) {
    CopyRanges({range.start, excerpt.stop ? excerpt.stop : range.end}, limits.visits, excerpt);
  }
  return excerpt;
}

Excerpt FamilyKeys::Sorted() const {
  std::vector<SortKey> keys;
  keys.reserve(slots_.size());
  std::size_t tombstones = 0;
  for (std::uint32_t slot = 0; slot < slots_.size(); ++slot) {
    const table::Entry entry = EntryOf(slots_[slot].write());
    if (Shadowed(entry.key, slots_[slot])) continue;
    keys.push_back({0, entry.key, slot});
    if (entry.tombstone) ++tombstones;
  }
  Sort(keys);

  Excerpt excerpt{.many_deletes = tombstones > keys.size() / 3};
  excerpt.items.reserve(keys.size());
  for (const SortKey& each : keys) {
    excerpt.items.push_back({slots_[each.slot].write(), slots_[each.slot].index});
  }
  CopyRanges({}, ranges_.size(), excerpt);
  return excerpt;
}

void FamilyKeys::CopyRanges(const table::KeyRange& range, std::size_t limit,
                            Excerpt& excerpt) const {
  auto at = ranges_.upper_bound(range.start);
  if (Covering(range.start) != nullptr) --at;
  for (; at != ranges_.end() && range.EndsAfter(at->first); ++at) {
    if (excerpt.deleted.size() == limit) {
      excerpt.stop = at->first;
      return;
    }
    excerpt.deleted.push_back(
        {{std::string(at->first), std::optional<std::string>(at->second.end)}, at->second.index});
  }
}

}  // namespace neap::engine
