#include "engine/family_keys.h"

#include <algorithm>
#include <atomic>
#include <boost/endian/conversion.hpp>
#include <iterator>
#include <utility>

#include "engine/patch.h"

namespace neap::engine {
namespace {

constexpr std::size_t kFirstCells = 8;
constexpr std::size_t kLineBytes = 64;
constexpr std::uint32_t kPrefetchedBytes = 12 * kLineBytes;

// A value that grows gets room to grow by this share more, or these bytes.
constexpr std::size_t kSpareShare = 8;
constexpr std::size_t kLeastSpareBytes = 128;
// Its revision, its count of holders, and the allocator's.
constexpr std::size_t kBufferOverheadBytes = 88;

std::shared_ptr<const void> Together(std::shared_ptr<const void> memtable,
                                     std::vector<FamilyKeys::Buffer> buffers) {
  if (!memtable || buffers.empty()) return memtable;
  std::pair both(std::move(memtable), std::move(buffers));
  return std::make_shared<decltype(both)>(std::move(both));
}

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

FamilyKeys::Slot& FamilyKeys::Claim(const HashedKey& key, LogIndex index) {
  if (slots_.size() * 2 >= cells_.size()) Grow();
  Cell& cell = cells_[Probe(key)];
  if (cell.slot_plus_one == 0) {
    slots_.emplace_back();
    cell = {key.hash, static_cast<std::uint32_t>(slots_.size())};
  }
  Slot& slot = slots_[cell.slot_plus_one - 1];
  slot.turn = ++turns_;
  slot.index = newest_index_ = newest_key_index_ = index;
  return slot;
}

void FamilyKeys::Add(const HashedKey& key, std::string_view encoded, LogIndex index) {
  Slot& slot = Claim(key, index);
  slot.data = encoded.data();
  slot.size = static_cast<std::uint32_t>(encoded.size());
  if (slot.revision_plus_one == 0) return;
  Revision& revision = revisions_[slot.revision_plus_one - 1];
  revision.buffer.reset();
  buffer_bytes_ -= std::exchange(revision.size_bytes, 0);
}

bool FamilyKeys::Patch(const HashedKey& key, const Write& patch, const Hit& base, LogIndex index) {
  const std::string_view old = base.entry.value;
  const std::optional<PatchSizes> sizes = Measure(patch.entry.value);
  if (!sizes || base.entry.tombstone || sizes->base_bytes != old.size()) return false;

  Slot& slot = Claim(key, index);
  if (slot.revision_plus_one == 0) {
    revisions_.push_back({.key = key.key});
    slot.revision_plus_one = static_cast<std::uint32_t>(revisions_.size());
    buffer_bytes_ += kBufferOverheadBytes;
  }
  Revision& revision = revisions_[slot.revision_plus_one - 1];
  const std::size_t front_bytes = key.key.size() + kWriteOverheadBytes;
  const std::size_t needed_bytes = front_bytes + sizes->peak_bytes;
  if (revision.buffer.use_count() != 1 || revision.size_bytes < needed_bytes) {
    std::size_t size = needed_bytes;
    if (sizes->peak_bytes > old.size()) size += std::max(size / kSpareShare, kLeastSpareBytes);
    // NOLINTNEXTLINE(*-avoid-c-arrays)
    Buffer fresh = std::make_shared_for_overwrite<char[]>(size);
    std::ranges::copy(old, fresh.get() + front_bytes);
    revision.buffer = std::move(fresh);
    buffer_bytes_ += size - std::exchange(revision.size_bytes, size);
  }
  // Its last other holder may have been reading it on another thread.
  std::atomic_thread_fence(std::memory_order_acquire);
  char* const value = revision.buffer.get() + front_bytes;
  ApplyInPlace(patch.entry.value, value);
  table::Entry entry = patch.entry;
  entry.value = {value, sizes->result_bytes};
  const std::string_view encoded = EncodeAround(value, patch.family, entry);
  slot.data = encoded.data();
  slot.size = static_cast<std::uint32_t>(encoded.size());
  return true;
}

const FamilyKeys::Buffer* FamilyKeys::BufferOf(const Slot& slot) const {
  if (slot.revision_plus_one == 0) return nullptr;
  const Buffer& buffer = revisions_[slot.revision_plus_one - 1].buffer;
  return buffer ? &buffer : nullptr;
}

void FamilyKeys::Include(const Slot& slot, Excerpt& excerpt, std::vector<Buffer>& buffers) const {
  excerpt.items.push_back({slot.write(), slot.index});
  if (const Buffer* buffer = BufferOf(slot)) buffers.push_back(*buffer);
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
  // Its reader will go through a page, and hold it. Those misses can overlap with the key's.
  if (const Slot* likely = Guess(key.hash)) {
    for (std::size_t at = 0; at < std::min(likely->size, kPrefetchedBytes); at += kLineBytes) {
      __builtin_prefetch(likely->data + at);
    }
    if (likely->revision_plus_one > 0) {
      const Revision& revision = revisions_[likely->revision_plus_one - 1];
      __builtin_prefetch(revision.buffer.get() + revision.size_bytes);
    }
  }
  const Range* range = Covering(key.key);
  if (const std::uint32_t found = cells_.empty() ? 0 : cells_[Probe(key)].slot_plus_one) {
    const Slot& slot = slots_[found - 1];
    if (range == nullptr || range->turn < slot.turn) {
      return Hit{EntryOf(slot.write()), slot.index, slot.write(), BufferOf(slot)};
    }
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
    if (cell.hash == key.hash && KeyOf(slots_[cell.slot_plus_one - 1].write()) == key.key) {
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
    const std::uint32_t revision = slots_[slot].revision_plus_one;
    order_.emplace(revision > 0 ? revisions_[revision - 1].key : KeyOf(slots_[slot].write()), slot);
  }
}

Excerpt FamilyKeys::Cut(const table::KeyRange& range, Limits limits,
                        std::shared_ptr<const void> memtable) {
  Order(unordered_keys());
  Excerpt excerpt;
  std::vector<Buffer> buffers;
  Limits left = limits;
  for (auto at = order_.lower_bound(range.start); at != order_.end(); ++at, --left.visits) {
    if (!range.EndsAfter(at->first)) break;
    if (left.values == 0 || left.visits == 0 || left.dead_keys == 0) {
      excerpt.stop = at->first;
      break;
    }
    const Slot& slot = slots_[at->second];
    if (Shadowed(at->first, slot)) continue;
    Include(slot, excerpt, buffers);
    --(EntryOf(slot.write()).tombstone ? left.dead_keys : left.values);
  }
  excerpt.owner = Together(std::move(memtable), std::move(buffers));
  if (!ranges_.empty()) {
    CopyRanges({range.start, excerpt.stop ? excerpt.stop : range.end}, limits.visits, excerpt);
  }
  return excerpt;
}

Excerpt FamilyKeys::Sorted(std::shared_ptr<const void> memtable) const {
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
  std::vector<Buffer> buffers;
  for (const SortKey& each : keys) Include(slots_[each.slot], excerpt, buffers);
  excerpt.owner = Together(std::move(memtable), std::move(buffers));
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
