#include "control/splitter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/rare.h"
#include "catalog/overruling.h"
#include "catalog/partitions.h"
#include "catalog/splits.h"

namespace neap::control {
namespace {

using catalog::Database;

// For each database. They all change its first record, and pause some of its slots.
constexpr std::size_t kSplitsAtOnce = 4;
constexpr Duration kLookAgain = 1s;

SlotSet SlotsOf(const Database& record) { return record.settings.first_slots.value_or(SlotSet{}); }

Failure NotNow() { return Fail(ErrorKind::kUnavailable, "a split has to wait"); }

}  // namespace

void Splitter::OnRecord(const Database& record) {
  Whole& whole = wholes_[WholeId(record)];
  Database& known = whole.records[PartitionNumber(record)];
  if (record.version <= known.version) return;
  if (known.settings.first_slots != record.settings.first_slots || IsSplittingOff(known))
    whole.resized.insert(PartitionNumber(record));
  known = record;
  Wake(WholeId(record));
}

bool Splitter::AskToSplit(DbId partition) {
  const auto placed = map_.databases().find(partition);
  if (placed == map_.databases().end()) return false;
  const auto found = wholes_.find(placed->second.whole.value_or(partition));
  if (found == wholes_.end() || !found->second.records.contains(0)) return false;
  Whole& whole = found->second;
  const std::optional<catalog::Partitioning>& map = whole.records.at(0).partitioning;
  if (!map || !map->automatic || map->slots.size() + whole.asked.size() >= catalog::kMostPartitions)
    return false;
  const auto entry =
      std::ranges::find(whole.records, partition, [](const auto& each) { return each.second.id; });
  if (entry == whole.records.end() || SlotsOf(entry->second).Count() < 2 ||
      Busy(whole).contains(entry->first) || !HasRoom(partition)) {
    return false;
  }
  Wake(found->first);
  return whole.asked.insert(entry->first).second;
}

void Splitter::SplitLargeOnes() {
  for (auto& [first, whole] : wholes_) {
    const std::set<Number> resized = std::exchange(whole.resized, {});
    if (!whole.records.contains(0)) continue;
    const std::optional<catalog::Partitioning>& map = whole.records.at(0).partitioning;
    if (!map || !map->automatic) continue;
    for (const auto& [number, record] : whole.records) {
      const auto measured = map_.databases().find(record.id);
      if (measured != map_.databases().end() && measured->second.reports > 0 &&
          !resized.contains(number) && measured->second.own_bytes() > map->partition_bytes) {
        AskToSplit(record.id);
      }
    }
  }
}

void Splitter::Wake(DbId first) {
  Whole& whole = wholes_.at(first);
  whole.changed = true;
  whole.news.NotifyAll();
  if (!std::exchange(whole.working, true)) scope_.Spawn(Work(first));
}

Task<> Splitter::Work(DbId first) {
  Whole& whole = wholes_.at(first);
  for (bool again = true; again;) {
    co_await io::Yield(runtime_);
    whole.changed = false;
    again = !co_await Advance(whole);
    if (again && !whole.changed) co_await io::WaitAtMost(runtime_, kLookAgain, whole.news);
    again = again || whole.changed;
  }
  whole.working = false;
  if (std::ranges::all_of(whole.records | std::views::values, &Database::dropped))
    wholes_.erase(first);
}

Task<Result<>> Splitter::Advance(Whole& whole) {
  if (!whole.records.contains(0)) NEAP_CO_TRY(co_await FindFirst(whole));
  const auto first = whole.records.find(0);
  if (first == whole.records.end() || first->second.dropped || first->second.origin ||
      !first->second.partitioning.value_or(catalog::Partitioning{}).created) {
    co_return {};
  }
  NEAP_CO_TRY(co_await EndSplits(whole));
  const Result<> begun = co_await BeginSplit(whole);
  NEAP_CO_TRY(co_await FollowParents(whole));
  co_return begun;
}

// A rebuild that accepts loss may put it back as the ordinary database that it once was.
Task<Result<>> Splitter::FindFirst(Whole& whole) {
  const auto child = std::ranges::find_if(whole.records, [](const auto& each) {
    return ParentOf(each.second) && !each.second.dropped;
  });
  if (child == whole.records.end()) co_return {};
  const auto restore = [](Database& first) -> Result<> {
    if (!first.partition) MakeOnlyPartition(first);
    return {};
  };
  co_return Note(whole, 0, co_await catalog_.Update(WholeId(child->second), restore));
}

Task<Result<>> Splitter::EndSplits(Whole& whole) {
  const auto map_children = [&whole](Database& first) {
    if (!first.partitioning) return;
    std::vector<SlotSet>& slots = first.partitioning->slots;
    slots.resize(std::max<std::size_t>(slots.size(), whole.records.rbegin()->first + 1));
    for (const auto& [number, record] : whole.records) {
      if (HasBegun(record)) MapChild(*first.partitioning, record);
    }
  };
  NEAP_CO_TRY(co_await Change(whole, 0, map_children));

  // A child has a higher number than its parent.
  std::vector<Number> parents;
  std::vector<Number> children;
  SlotSet safe;
  for (const auto& [number, record] : whole.records | std::views::reverse) {
    if (SlotsOf(record).Without(safe) != SlotsOf(record)) parents.push_back(number);
    if (!HasBegun(record)) continue;
    safe = safe.With(SlotsOf(record));
    if (IsSplittingOff(record)) children.push_back(number);
  }
  for (const Number number : parents) NEAP_CO_TRY(co_await ReleaseSlots(whole, number));
  const auto end = [](Database& child) {
    if (child.partition && HasBegun(child)) child.partition->parent.reset();
  };
  for (const Number number : children) NEAP_CO_TRY(co_await Change(whole, number, end));
  co_return {};
}

// The parent then erases those keys, so no old copy of a child's record will do. Whoever reopens a
// split changes the child's record and then the parent's, so either the read or the swap sees that.
Task<Result<>> Splitter::ReleaseSlots(Whole& whole, Number number) {
  NEAP_CO_TRY(Note(whole, number, co_await catalog_.Get(whole.records.at(number).id)));
  const Database parent = whole.records.at(number);
  if (parent.dropped) co_return {};
  std::map<Number, DbId> heirs;
  for (const auto& [each, record] : whole.records) {
    if (each > number && SlotsOf(parent).Without(SlotsOf(record)) != SlotsOf(parent))
      heirs[each] = record.id;
  }
  Database next = parent;
  for (const auto& [each, id] : heirs) {
    NEAP_CO_TRY(Note(whole, each, co_await catalog_.Get(id)));
    if (HasBegun(whole.records.at(each))) LetGo(next, SlotsOf(whole.records.at(each)));
  }
  NEAP_CO_LET(const auto swapped, co_await catalog_.Swap(parent, std::move(next)));
  OnRecord(swapped.record);
  if (!swapped.applied) co_return NotNow();
  co_return {};
}

// A child can begin only where its parent is, which may have been moved meanwhile.
Task<Result<>> Splitter::FollowParents(Whole& whole) {
  std::vector<std::pair<Number, std::vector<NodeName>>> waiting;
  for (const auto& [number, record] : whole.records) {
    if (!record.partition || !record.partition->parent || HasBegun(record)) continue;
    const auto parent = whole.records.find(*record.partition->parent);
    if (parent != whole.records.end()) waiting.emplace_back(number, parent->second.wanted);
  }
  for (const auto& [number, hosts] : waiting) {
    // No watch tells of a record that was lost with the catalog.
    if (!whole.changed)
      NEAP_CO_TRY(Note(whole, number, co_await catalog_.Get(whole.records.at(number).id)));
    const auto follow = [&wanted = hosts](Database& child) {
      if (!HasBegun(child)) child.wanted = wanted;
    };
    NEAP_CO_TRY(co_await Change(whole, number, follow));
  }
  if (!waiting.empty()) co_return NotNow();
  co_return {};
}

Task<Result<>> Splitter::BeginSplit(Whole& whole) {
  const Database first = whole.records.at(0);
  if (first.dropped) co_return {};  // While the last splits were being ended.
  const catalog::Partitioning map = first.partitioning.value_or(catalog::Partitioning{});
  if (!map.automatic || map.slots.size() >= catalog::kMostPartitions) whole.asked.clear();
  const std::size_t wanted = std::max<std::size_t>(map.wanted, map.slots.size());
  if (whole.records.size() >= wanted && whole.asked.empty()) co_return {};
  NEAP_CO_LET(const Number number, NextNumber(whole));
  const std::set<Number> busy = Busy(whole);
  if (busy.size() >= 2 * kSplitsAtOnce) co_return NotNow();

  // As they will be once the splits that have begun are over.
  std::vector<SlotSet> slots(number);
  for (const auto& [each, record] : whole.records) {
    if (each < number) slots[each] = SlotsOf(record);
    const Number parent = record.partition ? record.partition->parent.value_or(number) : number;
    if (parent < number) slots[parent] = slots[parent].Without(SlotsOf(record));
  }
  std::vector<std::size_t> sizes(number);
  std::ranges::transform(slots, sizes.begin(), &SlotSet::Count);
  const std::vector<std::size_t> pieces =
      catalog::CountPieces(sizes, wanted - (whole.records.size() - number));
  const auto numbers = std::views::iota(Number{0}, number);
  const auto chosen = std::ranges::find_if(numbers, [&](Number each) {
    const Database& record = whole.records.at(each);
    return (pieces[each] > 1 || whole.asked.contains(each)) && sizes[each] > 1 &&
           !busy.contains(each) && HasBegun(record) && !record.dropped && HasRoom(record.id);
  });
  if (chosen == numbers.end()) co_return NotNow();

  const Database parent = whole.records.at(*chosen);
  Database child =
      DraftOfChild(first, parent, number,
                   catalog::SlotsToCede(slots[*chosen], std::max<std::size_t>(pieces[*chosen], 2)));
  // A host that a rebuild did not hear may have a partition of that number.
  NEAP_CO_LET(const catalog::Marks marks, co_await catalog_.ReadMarks());
  if (marks.reserved.contains(catalog::kEveryName) || marks.reserved.contains(child.name))
    co_return NotNow();
  if (marks.rebuilt && first.version >= catalog::kLeap) {
    // So may one that a rebuild did without, and that child may alone have its keys.
    if (!marks.unheard.empty()) co_return NotNow();
    // An old child that a rebuild of all hosts has left out is void, and must give way to this one.
    child.version = first.version;
    Overrule(child, std::max(*marks.rebuilt, runtime_.WallTime()));
    // Each rebuild that put the old one back raised both its version and the first's.
    child.version += first.version;
  }
  NEAP_CO_LET(const auto created, co_await catalog_.CreateChild(child, first, parent));
  if (created.record.id != child.id) co_return NotNow();
  if (created.applied) {
    Rare<"control: a split began">();
    spdlog::info("splitting {} off {}", child.name, parent.name);
    whole.asked.erase(*chosen);
  }
  OnRecord(created.record);
  co_return Note(whole, 0, co_await catalog_.Get(first.id));
}

// A number that has a place in the map, but no slots and no record, is of a child that was lost
// with the catalog before any host had heard of it.
Result<Splitter::Number> Splitter::NextNumber(const Whole& whole) {
  SlotSet known;
  for (const auto& [number, record] : whole.records) known = known.With(SlotsOf(record));
  if (known.Count() < kHashSlots) return NotNow();
  Number next = 0;
  while (whole.records.contains(next)) ++next;
  const std::optional<catalog::Partitioning>& map = whole.records.at(0).partitioning;
  if (!map || (next < map->slots.size() && map->slots[next].Count() > 0)) return NotNow();
  return next;
}

std::set<Splitter::Number> Splitter::Busy(const Whole& whole) {
  std::set<Number> busy;
  for (const auto& [number, record] : whole.records) {
    if (record.partition && record.partition->parent)
      busy.insert({number, *record.partition->parent});
  }
  return busy;
}

// Each side rewrites its half while the other still has the old files.
bool Splitter::HasRoom(DbId partition) const {
  const auto placed = map_.databases().find(partition);
  return placed != map_.databases().end() &&
         std::ranges::all_of(placed->second.wanted, [&](HostIndex index) {
           const FleetMap::Host& host = map_.hosts()[index];
           return !host.up || host.bytes + (placed->second.own_bytes() / 2) <
                                  host.capacity_bytes.value_or(UINT64_MAX);
         });
}

Task<Result<>> Splitter::Change(Whole& whole, Number number,
                                std::function<void(Database&)> change) {
  const auto unless_dropped = [&change](Database& record) -> Result<> {
    if (!record.dropped && record.partition) change(record);
    return {};
  };
  Database next = whole.records.at(number);
  NEAP_CO_TRY(unless_dropped(next));
  if (next == whole.records.at(number)) co_return {};
  co_return Note(whole, number, co_await catalog_.Update(next.id, unless_dropped));
}

Result<> Splitter::Note(Whole& whole, Number number, const Result<Database>& record) {
  if (!record && record.error().kind == ErrorKind::kNotFound) whole.records.erase(number);
  NEAP_TRY(record);
  OnRecord(*record);
  return {};
}

}  // namespace neap::control
