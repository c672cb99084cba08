#include "table/block_map.h"

#include <algorithm>

#include "table/block.h"
#include "table/filter.h"
#include "table/index.h"
#include "table/keys.h"

namespace neap::table {

static_assert(kMaxSectionBlocks <= Cache::Slots::kMost);

Filters::Filters(std::span<const Child> lines) {
  for (std::size_t at = 0; at < lines.size(); ++at) {
    starts_[at + 1] = starts_[at] + lines[at].filter.size();
  }
  bytes_.reserve(starts_[lines.size()]);
  for (const Child& line : lines) bytes_ += line.filter;
}

bool Filters::MayContain(std::size_t at, std::uint64_t hash) const {
  return table::MayContain({bytes_.data() + starts_[at], starts_[at + 1] - starts_[at]}, hash);
}

Result<BlockMap::WithFilters> BlockMap::Decode(const Child& section, const Bytes& stored) {
  NEAP_LET(const auto page, Index::Decode(section, stored));
  const std::span<const Child> lines = page->children();
  auto map = std::make_shared<BlockMap>();
  map->prefix_bytes_ = CommonPrefix(section.first_key, section.last_key);
  map->text_ = section.first_key.substr(0, map->prefix_bytes_);
  map->offset_ = lines.front().extent.offset;
  map->items_.reserve(lines.size());
  for (const Child* previous = nullptr; const Child& line : lines) {
    if (!map->Add(line, std::exchange(previous, &line))) {
      return Damaged("a malformed index page", section.extent.offset);
    }
  }
  map->text_.shrink_to_fit();
  return WithFilters{std::move(map), std::make_shared<Filters>(lines)};
}

bool BlockMap::Add(const Child& line, const Child* previous) {
  const bool only = line.entries == 1;
  const std::uint64_t end = line.extent.end() - offset_;
  if (size() == kMaxSectionBlocks || end >> kEndBits != 0 || line.entries >> kEntriesBits != 0 ||
      (previous != nullptr && previous->extent.end() != line.extent.offset) ||
      (only && line.first_key != line.last_key)) {
    return false;
  }
  std::string_view key = line.first_key;
  if (!only && previous != nullptr) key = key.substr(0, CommonPrefix(previous->last_key, key) + 1);
  text_ += key.substr(prefix_bytes_);
  if (only && (line.first_expiry || line.tombstones > 0)) {
    oddities_.push_back(
        {line.first_expiry, static_cast<std::uint8_t>(size()), line.tombstones > 0});
  }
  items_.push_back({line.extent.checksum, end, line.entries, text_.size()});
  return true;
}

std::size_t BlockMap::At(std::string_view key) const {
  // A search is bound by memory, so its misses had better overlap.
  Prefetch(items_.data(), size() * sizeof(Item));
  Prefetch(text_.data(), std::min(text_.size(), size() * sizeof(Item)));
  key.remove_prefix(prefix_bytes_);
  const auto reached = [&](const Item& item) { return !Before(key, fence(&item - items_.data())); };
  return std::partition_point(items_.begin() + 1, items_.end(), reached) - items_.begin() - 1;
}

std::size_t BlockMap::Nearest(std::string_view key) const {
  const std::string_view prefix(text_.data(), prefix_bytes_);
  if (key.starts_with(prefix)) return At(key);
  return Before(key, prefix) ? 0 : size() - 1;
}

Extent BlockMap::extent(std::size_t at) const {
  const std::uint64_t start = at == 0 ? 0 : items_[at - 1].end;
  return {offset_ + start, static_cast<std::uint32_t>(items_[at].end - start), items_[at].checksum};
}

bool BlockMap::Fits(const Child& section, std::size_t at, const Block& block) const {
  const std::string_view first = block.key(0);
  const std::string_view last = block.key(block.size() - 1);
  return !Before(first, section.first_key) && !Before(section.last_key, last) && At(first) == at &&
         At(last) == at && !HasOnlyAnother(at, first) && (at > 0 || first == section.first_key) &&
         (at + 1 < size() || last == section.last_key);
}

Entry BlockMap::OnlyEntry(std::size_t at, std::string& key) const {
  key.assign(text_, 0, prefix_bytes_).append(fence(at));
  const auto odd = std::ranges::find(oddities_, at, &Oddity::at);
  return odd == oddities_.end() ? Entry{key} : Entry{key, {}, odd->expiry, odd->tombstone};
}

std::size_t BlockMap::memory_bytes() const {
  return sizeof(BlockMap) + (items_.capacity() * sizeof(Item)) + text_.capacity() +
         (oddities_.capacity() * sizeof(Oddity));
}

}  // namespace neap::table
