#include "catalog/splits.h"

#include <algorithm>
#include <cmath>
#include <queue>

#include "base/check.h"
#include "catalog/overruling.h"
#include "catalog/partitions.h"

namespace neap::catalog {
namespace {

// `settings` have the shares that go with all of their slots.
void SetSlots(engine::Settings& settings, SlotSet slots) {
  const double part = static_cast<double>(slots.Count()) /
                      static_cast<double>(settings.first_slots.value_or(slots).Count());
  for (std::uint64_t* share : {&settings.max_bytes, &settings.max_operations_per_s}) {
    if (*share == 0 || part == 1) continue;
    *share =
        static_cast<std::uint64_t>(std::max(1.0, std::round(part * static_cast<double>(*share))));
  }
  settings.first_slots = std::move(slots);
}

}  // namespace

std::optional<DbId> ParentOf(const Database& record) {
  return record.partition && record.origin ? record.origin->source : std::nullopt;
}

bool IsSplittingOff(const Database& record) { return record.partition && record.partition->parent; }

void MakeOnlyPartition(Database& record) {
  NEAP_CHECK(!record.partition);
  Partitioning only = EvenPartitioning(1);
  MakeFirstPartition(record, only);
  only.created = true;
  record.partitioning = std::move(only);
}

Database DraftOfChild(Database first, const Database& parent, std::uint32_t number, SlotSet slots) {
  NEAP_CHECK(first.partitioning && parent.partition && parent.partition->number < number);
  first.partitioning->slots.resize(number + 1);
  Database child = DraftOfPartition(first, number);
  // Its files are as old as its parent's, and get no interval of grace as a copy's do.
  child.created = parent.created;
  child.settings = parent.settings;
  child.settings.identity = schedule::IdentityOf(child.name);
  SetSlots(child.settings, std::move(slots));
  child.passwords = parent.passwords;
  child.origin = Origin{parent.id};
  child.wanted = parent.wanted;
  child.templates = parent.templates;
  child.undated_purges = parent.undated_purges;
  child.last_proved = parent.last_proved;
  child.partition = parent.partition;
  child.partition->parent = std::exchange(child.partition->number, number);
  child.archiving.state = parent.archiving.state;
  child.archiving.erase_before = parent.archiving.erase_before;
  child.archiving.erase_wanted = parent.archiving.erase_wanted;

  Instant purged = Instant::max();
  for (const Holder& holder : parent.holders) purged = std::min(purged, holder.purged_through);
  for (const NodeName& host : child.wanted) child.holders.push_back({host, purged});
  return child;
}

// A child has a higher number than its parent.
void MapChild(Partitioning& map, const Database& child) {
  const std::size_t number = PartitionNumber(child);
  map.slots.resize(std::max(map.slots.size(), number + 1));
  SlotSet& own = map.slots[number];
  if (own.Count() > 0) return;
  own = child.settings.first_slots.value_or(SlotSet{});
  for (const SlotSet& later : std::span(map.slots).subspan(number + 1)) own = own.Without(later);
  for (SlotSet& earlier : std::span(map.slots).first(number)) earlier = earlier.Without(own);
}

void LetGo(Database& record, const SlotSet& slots) {
  NEAP_CHECK(record.settings.first_slots.has_value());
  SetSlots(record.settings, record.settings.first_slots->Without(slots));
}

void ReopenSplit(Database& child, const Database& parent, Instant now) {
  NEAP_CHECK(child.partition && PartitionNumber(parent) < child.partition->number);
  child.origin = Origin{parent.id};
  child.partition->parent = PartitionNumber(parent);
  child.config.primary.clear();
  child.config.in_sync.clear();
  EndOverride(child);
  Overrule(child, now);
  for (Holder& holder : child.holders) {
    for (const Holder& giver : parent.holders)
      holder.purged_through = std::min(holder.purged_through, giver.purged_through);
  }
}

void TakeBack(Database& parent, const SlotSet& slots) {
  NEAP_CHECK(parent.settings.first_slots.has_value());
  SetSlots(parent.settings, parent.settings.first_slots->With(slots));
}

bool IsReopened(const Database& record) {
  return IsSplittingOff(record) && !HasBegun(record) && WasOverruled(record);
}

std::vector<std::size_t> CountPieces(std::span<const std::size_t> sizes, std::size_t wanted) {
  std::vector<std::size_t> pieces(sizes.size(), 1);
  // The size of each one's pieces, and its number from the end, so that the lowest wins a tie.
  std::priority_queue<std::pair<double, std::size_t>> largest;
  const auto offer = [&](std::size_t number) {
    if (pieces[number] >= sizes[number]) return;
    largest.emplace(static_cast<double>(sizes[number]) / static_cast<double>(pieces[number]),
                    sizes.size() - number);
  };
  for (std::size_t number = 0; number < sizes.size(); ++number) offer(number);
  for (std::size_t all = sizes.size(); all < wanted && !largest.empty(); ++all) {
    const std::size_t number = sizes.size() - largest.top().second;
    largest.pop();
    ++pieces[number];
    offer(number);
  }
  return pieces;
}

SlotSet SlotsToCede(const SlotSet& slots, std::size_t pieces) {
  NEAP_CHECK(pieces >= 2 && pieces <= slots.Count());
  return slots.Last(slots.Count() * (pieces / 2) / pieces);
}

}  // namespace neap::catalog
