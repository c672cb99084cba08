#include "engine/excerpt.h"

#include <algorithm>
#include <span>

#include "engine/writes.h"

namespace neap::engine {
namespace {

using Items = std::span<const Excerpt::Item>;
using Ranges = std::span<const Excerpt::Deleted>;

Items From(Items items, std::string_view start) {
  return {std::partition_point(items.begin(), items.end(),
                               [&](const auto& item) { return EntryOf(item.write).key < start; }),
          items.end()};
}

Items Inside(Items items, const table::KeyRange& bounds) {
  const Items rest = From(items, bounds.start);
  return bounds.end ? rest.first(rest.size() - From(rest, *bounds.end).size()) : rest;
}

Ranges From(Ranges ranges, std::string_view start) {
  return {std::partition_point(ranges.begin(), ranges.end(),
                               [&](const auto& each) { return !each.range.EndsAfter(start); }),
          ranges.end()};
}

class ItemCursor final : public table::Cursor {
 public:
  explicit ItemCursor(Items items) { MoveTo(items); }

  void Next() override { MoveTo(rest_.subspan(1)); }
  void SkipTo(std::string_view key) override { MoveTo(From(rest_, key)); }

 private:
  void MoveTo(Items rest) {
    rest_ = rest;
    state_ = rest.empty() ? State::kDone : State::kReady;
    if (ready()) entry_ = EntryOf(rest.front().write);
  }

  Items rest_;
};

}  // namespace

LogIndex Excerpt::newest_index() const {
  LogIndex newest = 0;
  for (const Item& item : items) newest = std::max(newest, item.index);
  for (const Deleted& each : deleted) newest = std::max(newest, each.index);
  return newest;
}

bool Excerpt::Holds(std::size_t bytes) const {
  std::size_t held = 0;
  return std::ranges::any_of(
      items, [&](const Item& item) { return (held += item.write.size()) >= bytes; });
}

std::optional<std::string> Excerpt::FirstKeyFrom(std::string_view start) const {
  std::optional<std::string> first;
  if (const Items rest = From(items, start); !rest.empty()) first = EntryOf(rest[0].write).key;
  if (const Ranges rest = From(deleted, start); !rest.empty()) {
    const auto key = std::max<std::string_view>(rest[0].range.start, start);
    if (!first || key < *first) first = key;
  }
  return first;
}

std::size_t Excerpt::CountWithin(const table::KeyRange& bounds) const {
  const std::size_t ranges =
      From(deleted, bounds.start).size() - (bounds.end ? From(deleted, *bounds.end).size() : 0);
  return Inside(items, bounds).size() + (ranges * kRangeCost / sizeof(Item));
}

Excerpt Excerpt::Within(const table::KeyRange& bounds) const {
  const Items inside = Inside(items, bounds);
  Excerpt part{.owner = owner, .items = {inside.begin(), inside.end()}};
  part.many_deletes = many_deletes;
  for (const Deleted& each : From(deleted, bounds.start)) {
    if (!bounds.EndsAfter(each.range.start)) break;
    part.deleted.push_back(each);
  }
  return part;
}

void Excerpt::ForgetRanges(LogIndex index) {
  std::erase_if(deleted, [&](const Deleted& each) { return each.index <= index; });
}

void Excerpt::ForgetItems(LogIndex index, std::string_view first, std::string_view last) {
  const auto begin = items.end() - std::ssize(From(items, first));
  const auto end = std::partition_point(
      begin, items.end(), [&](const Item& item) { return EntryOf(item.write).key <= last; });
  items.erase(std::remove_if(begin, end, [&](const Item& item) { return item.index <= index; }),
              end);
}

std::unique_ptr<table::Cursor> Excerpt::Scan() const { return std::make_unique<ItemCursor>(items); }

table::RangeSet Excerpt::DeletedRanges() const {
  table::RangeSet ranges;
  for (const Deleted& each : deleted) ranges.Add(each.range);
  return ranges;
}

}  // namespace neap::engine
