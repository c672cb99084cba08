#include "table/range_set.h"

#include <algorithm>
#include <iterator>
#include <span>

namespace neap::table {

void RangeSet::Add(KeyRange range) {
  if (range.empty()) return;
  const auto first = std::ranges::partition_point(
      ranges_, [&](const KeyRange& old) { return old.end && *old.end < range.start; });
  const auto last = std::partition_point(first, ranges_.end(), [&](const KeyRange& old) {
    return !range.end || old.start <= *range.end;
  });
  if (first != last) {
    range.start = std::min(range.start, first->start);
    if (range.end && std::prev(last)->EndsAfter(*range.end)) range.end = std::prev(last)->end;
  }
  ranges_.insert(ranges_.erase(first, last), std::move(range));
}

void RangeSet::Add(const RangeSet& other) {
  // Added in order, each range lands at the end, so two large sets join in linear time.
  std::vector<KeyRange> all;
  std::ranges::merge(ranges_, other.ranges_, std::back_inserter(all), {}, &KeyRange::start,
                     &KeyRange::start);
  ranges_.clear();
  for (KeyRange& range : all) Add(std::move(range));
}

const KeyRange* RangeSet::From(std::string_view key) const {
  const auto found = std::ranges::partition_point(
      ranges_, [&](const KeyRange& range) { return !range.EndsAfter(key); });
  return found == ranges_.end() ? nullptr : &*found;
}

std::size_t RangeSet::memory_bytes() const {
  std::size_t bytes = ranges_.size() * sizeof(KeyRange);
  for (const auto& [start, end] : ranges_) bytes += start.size() + (end ? end->size() : 0);
  return bytes;
}

bool RangeSet::Covers(std::string_view first, std::string_view last) const {
  const KeyRange* range = From(last);
  return range != nullptr && range->start <= first;
}

}  // namespace neap::table
