#include "table/range_set.h"

#include <algorithm>
#include <iterator>
#include <span>

namespace neap::table {
namespace {

std::size_t MemoryBytes(const KeyRange& range) {
  return sizeof(KeyRange) + range.start.size() + (range.end ? range.end->size() : 0);
}

}  // namespace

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
  for (const KeyRange& joined : std::span(first, last)) memory_bytes_ -= MemoryBytes(joined);
  memory_bytes_ += MemoryBytes(range);
  ranges_.insert(ranges_.erase(first, last), std::move(range));
}

void RangeSet::Add(const RangeSet& other) {
  // Added in order, each range lands at the end, so two large sets join in linear time.
  std::vector<KeyRange> all;
  std::ranges::merge(ranges_, other.ranges_, std::back_inserter(all), {}, &KeyRange::start,
                     &KeyRange::start);
  *this = {};
  for (KeyRange& range : all) Add(std::move(range));
}

const KeyRange* RangeSet::From(std::string_view key) const {
  const auto found = std::ranges::partition_point(
      ranges_, [&](const KeyRange& range) { return !range.EndsAfter(key); });
  return found == ranges_.end() ? nullptr : &*found;
}

bool RangeSet::Covers(std::string_view first, std::string_view last) const {
  const KeyRange* range = From(last);
  return range != nullptr && range->start <= first;
}

}  // namespace neap::table
