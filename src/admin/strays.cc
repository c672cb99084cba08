#include "admin/strays.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "admin/abandoned_splits.h"
#include "admin/missed_orders.h"
#include "admin/sight.h"
#include "catalog/forerunners.h"
#include "catalog/partitions.h"
#include "catalog/splits.h"

namespace neap::admin {

using enum Verdict::Kind;

std::string MayBeLive(const std::string& name) {
  return fmt::format(
      "If a disk was lost or is not mounted, this is the live database: mount it, or run `neap "
      "catalog rebuild --accept-loss --revive {}`",
      name);
}

// A host that missed a drop remembers an earlier database of some name. Only a later one's record
// proves that; a clock proves nothing.
Strays::Strays(const Survey& survey, bool accept_loss, std::span<const std::string> revive)
    : survey_(survey), unheard_(UnheardHosts(survey)) {
  const auto note = [this](const catalog::Database& record) {
    succeeded_.insert(record.predecessors.begin(), record.predecessors.end());
    if (record.dropped) succeeded_.insert(record.id);
    if (record.archiving.replaces) return;
    for (const catalog::Forerunner& one : record.archiving.forerunners) succeeded_.insert(one.id);
  };
  for (const DatabaseView& view : survey.databases) note(view.record);
  std::ranges::for_each(survey.erased, note);
  for (const DatabaseView& view : survey.databases) {
    const catalog::Database& copy = view.record;
    const catalog::Archiving& own = copy.archiving;
    const Decided decided = WasDecided(view, unheard_.empty() || accept_loss);
    if (decided == Decided::kNo || !own.claim || !own.replaces) continue;
    if (decided == Decided::kYes || (accept_loss && std::ranges::count(revive, copy.name) > 0)) {
      won_.insert(copy.id);
      for (const auto& one : own.forerunners) succeeded_.insert(one.id);
      continue;
    }
    in_doubt_[copy.id] = fmt::format(
        "it is the copy from a rewind of '{0}' that was cut off, and nothing shows whether that "
        "replaced '{0}', or '{0}' went on and was dropped or lost. Reviving it finishes the rewind",
        own.claim->name);
    in_doubt_[*own.replaces] = fmt::format(
        "part of it may be gone, and nothing shows whether a rewind replaced it with {}",
        copy.name);
  }
}

// Only a record proves the swap. An original that has gone may instead have served on and been
// dropped, while the copy's hosts were away with their claim.
Strays::Decided Strays::WasDecided(const DatabaseView& copy, bool all_heard) const {
  using enum Decided;
  const catalog::Archiving& own = copy.record.archiving;
  if (!own.claim || !own.replaces || copy.record.dropped) return kNo;
  if (!copy.in_catalog && Judge(copy).kind <= kDisowned) return kNo;
  const auto by_tombstone = [&](const catalog::Database& tombstone) {
    return tombstone.archiving.replaced_by == copy.record.id ? kYes : kNo;
  };
  const auto erased = std::ranges::find(survey_.erased, *own.replaces, &catalog::Database::id);
  if (erased != survey_.erased.end()) return by_tombstone(*erased);
  const auto original = std::ranges::find(survey_.databases, *own.replaces,
                                          [](const auto& view) { return view.record.id; });
  // An earlier rebuild that did not hear of the swap may have let the original go on, on hosts that
  // are silent now.
  const Decided by_mark = all_heard ? kYes : kNo;
  if (original == survey_.databases.end()) {
    // Or it has been dropped since.
    if (succeeded_.contains(*own.replaces) ||
        HasMissed(survey_, copy.record.id, Order::kRewindUndone))
      return kNo;
    return WasWon(*own.claim) ? by_mark : kInDoubt;
  }
  if (original->record.dropped) return by_tombstone(original->record);
  if (original->in_catalog || original->record.version > ClaimedVersion(*own.claim)) return kNo;
  const Verdict::Kind kind = Judge(*original).kind;
  if (kind == kDropped) return kNo;
  if (WasWon(*own.claim)) return kind == kWhole ? kYes : by_mark;
  return kind == kDisowned || HasLostAPartition(original->record) ? kInDoubt : kNo;
}

// The others are dropped as soon as the catalog has the swap, whether or not the first has heard.
bool Strays::HasLostAPartition(const catalog::Database& first) const {
  const auto is_left = [&](const DatabaseView& view) {
    return WholeId(view.record) == first.id && !view.record.dropped &&
           (view.in_catalog || Judge(view).kind > kDisowned);
  };
  return first.partitioning && std::cmp_less(std::ranges::count_if(survey_.databases, is_left),
                                             first.partitioning->slots.size());
}

std::span<const DatabaseView> Strays::Named(const std::string& name) const {
  return std::ranges::equal_range(survey_.databases, name, {},
                                  [](const auto& view) -> auto& { return view.record.name; });
}

// Only an in-sync replica can have changed the configuration, and it stored the change before
// acting on it. So if none of them knows of a later record, none was ever used. Before the first
// commit any host may have been given the database, and have gone on with it alone.
//
// A witness erases itself only for a drop, or once another has stored a later record.
//
// An override goes past the witnesses. The directory has notes of it, but every host that has those
// may be silent. So a database also waits for whoever could have been let lead. One that runs is
// spared that if only one host is silent, which could have confirmed no write alone.
Verdict Strays::Judge(const DatabaseView& view) const {
  const catalog::Database& record = view.record;
  if (record.dropped || succeeded_.contains(WholeId(record))) return {kDropped, "it was dropped"};
  if (const auto doubt = in_doubt_.find(WholeId(record)); doubt != in_doubt_.end())
    return {kDisowned, doubt->second};
  // The note shows only that a drop was ordered. A rebuild that did not see it may have undone
  // that.
  if (HasMissed(survey_, record.id, Order::kDropped) ||
      HasMissed(survey_, WholeId(record), Order::kDropped))
    return {kDisowned, "it was dropped while the hosts that have it were away"};
  if (HasMissed(survey_, record.id, Order::kOverruled)) {
    return {kDisowned,
            "the hosts that have it were overruled by accepting a loss, and it went on elsewhere"};
  }
  const Abandoned abandoned = WasAbandoned(survey_, record);
  if (abandoned == Abandoned::kYes) return {kUnborn, "it is of a split that a rebuild did without"};
  if (abandoned == Abandoned::kPerhaps)
    return {kUnborn, "its parent is not serving, and may have later writes to its keys"};
  const bool unborn = record.config.in_sync.empty();
  const std::vector<NodeName>& witnesses = unborn ? record.wanted : record.config.in_sync;
  std::vector<NodeName> missing;
  std::vector<NodeName> disowning;
  for (const NodeName& host : witnesses) {
    const auto replica = view.replicas.find(host);
    if (replica != view.replicas.end() && replica->second.record) continue;
    (view.Unseen(host) ? missing : disowning).push_back(host);
  }
  if (!disowning.empty() && !(unborn && ParentAwaits(record))) {
    return {kDisowned,
            fmt::format("{} answered, with no record of it. It was dropped or has moved while the "
                        "hosts that have it were away, or a disk is missing",
                        fmt::join(disowning, " and "))};
  }
  if (unborn && !(unheard_.empty() && view.away.empty())) {
    return {kUnborn, fmt::format("its record is from before it had any data, which may be on {}",
                                 fmt::join(unheard_.empty() ? view.away : unheard_, ", "))};
  }
  if (!missing.empty())
    return {kUnheard, fmt::format("no record of it from {}", fmt::join(missing, ", "))};
  std::set<NodeName> heirs;
  const bool begun = record.accept_loss_on || HasMissed(survey_, record.id, Order::kOverrideBegun);
  if (begun) heirs.insert(unheard_.begin(), unheard_.end());
  const bool spared =
      !begun && view.primary() != nullptr && unheard_.size() <= 1 && record.wanted.size() > 1;
  for (const catalog::Holder& holder : record.holders) {
    if (view.Unseen(holder.host) && !spared) heirs.insert(holder.host);
  }
  if (heirs.empty()) return {};
  return {kUnheard, fmt::format("if a loss was accepted, it may have gone on from {}",
                                fmt::join(heirs, ", "))};
}

// Only a drop of the whole database ends a split. So a host that lacks such a child has yet to hear
// of it, while the parent may have given up the slots already.
bool Strays::ParentAwaits(const catalog::Database& child) const {
  const std::optional<DbId> id = ParentOf(child);
  if (!id) return false;
  const auto parent =
      std::ranges::find(survey_.databases, *id, [](const auto& view) { return view.record.id; });
  // A rebuild may have put the parent back as the ordinary database that it was before.
  return parent != survey_.databases.end() && !parent->record.dropped &&
         parent->record.settings.first_slots.value_or(SlotSet::All())
             .Includes(child.settings.first_slots.value_or(SlotSet::All())) &&
         (parent->in_catalog || Judge(*parent).kind != kDisowned);
}

bool Strays::SetAside(const DatabaseView& view) const {
  if (view.in_catalog || !survey_.marks.rebuilt) return false;
  const Verdict::Kind kind = Judge(view).kind;
  const bool name_taken = std::ranges::any_of(Named(view.record.name), [](const auto& other) {
    return other.in_catalog && !other.record.dropped;
  });
  if (kind == kDropped || (kind == kWhole && name_taken)) return true;
  // Otherwise it may have moved to the hosts that have not answered, and be live there.
  return unheard_.empty() && (kind == kDisowned || name_taken);
}

}  // namespace neap::admin
