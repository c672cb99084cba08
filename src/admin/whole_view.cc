#include "admin/whole_view.h"

#include <algorithm>
#include <map>

#include "admin/new_children.h"
#include "admin/partitions.h"

namespace neap::admin {
namespace {

using Size = std::optional<std::uint64_t>;

Size Sum(const WholeView& whole, Size (DatabaseView::*size_of)() const) {
  if (whole.PartlyUnseen()) return std::nullopt;
  std::uint64_t sum = 0;
  for (const DatabaseView* view : whole.partitions) {
    const Size size = (view->*size_of)();
    if (!size) return std::nullopt;
    sum += *size;
  }
  return sum;
}

}  // namespace

std::string WholeView::name() const { return std::string(catalog::WholeName(front().record.name)); }

bool WholeView::dropped() const {
  if (PartitionNumber(front().record) == 0) return front().record.dropped;
  return std::ranges::all_of(partitions, [](const auto* view) { return view->record.dropped; });
}

std::string WholeView::WhyIncomplete() const {
  if (!partitioned() || dropped()) return "";
  std::vector<std::uint32_t> present;
  for (const DatabaseView* view : partitions) {
    if (!view->record.dropped) present.push_back(PartitionNumber(view->record));
  }
  return admin::WhyIncomplete(front().record, present);
}

bool WholeView::serving() const {
  return std::ranges::all_of(WithSlots(*this), &DatabaseView::serving) && WhyIncomplete().empty() &&
         !front().record.archiving.replaces;
}

std::string WholeView::WhyNotServing() const {
  if (std::string why = WhyIncomplete(); !why.empty()) return why;
  const std::vector<const DatabaseView*> needed = WithSlots(*this);
  const auto down = std::ranges::find_if_not(needed, &DatabaseView::serving);
  if (down != needed.end()) return AboutPartition(**down, (*down)->WhyNotServing());
  return front().record.archiving.replaces
             ? "it is the copy from a rewind, and takes no login until it has the database's name"
             : "";
}

Size WholeView::TotalBytes() const { return Sum(*this, &DatabaseView::TotalBytes); }
Size WholeView::UnflushedBytes() const { return Sum(*this, &DatabaseView::UnflushedBytes); }

bool WholeView::SplitSince() const {
  if (dropped() || !WhyIncomplete().empty()) return false;
  SlotSet seen;
  for (const DatabaseView* view : partitions) {
    SlotSet own = view->record.settings.first_slots.value_or(SlotSet::All());
    for (const auto& [host, replica] : view->replicas) {
      if (replica.slots && replica.slots->Count() < own.Count()) own = *replica.slots;
    }
    seen = seen.With(own);
  }
  return seen.Count() < kHashSlots;
}

bool WholeView::PartlyUnseen() const {
  if (SplitSince()) return true;
  const catalog::Database& first = front().record;
  const bool never_used = first.partitioning && !first.partitioning->created && !first.origin;
  return !never_used && !WhyIncomplete().empty();
}

const DatabaseView& WholeView::LeastPurged() const {
  return **std::ranges::min_element(partitions, {}, &DatabaseView::PurgedThrough);
}

Instant WholeView::PurgedThrough() const {
  return PartlyUnseen() ? purge::kUnknown : LeastPurged().PurgedThrough();
}

std::string WholeView::WhyUnknown() const {
  if (SplitSince()) return "a partition that has been split off it was not asked";
  if (PartlyUnseen()) return WhyIncomplete();
  return AboutPartition(LeastPurged(), LeastPurged().why_unknown);
}

std::optional<catalog::PurgeProof> WholeView::LastProved() const {
  if (PartlyUnseen()) return std::nullopt;
  catalog::PurgeProof whole{Instant::min(), Instant::max()};
  for (const DatabaseView* view : partitions) {
    const std::optional<catalog::PurgeProof> one = view->Account().LastProved();
    if (!one) return std::nullopt;
    whole = {std::max(whole.at, one->at), std::min(whole.purged_through, one->purged_through)};
  }
  return whole;
}

std::vector<WholeView> Wholes(std::span<const DatabaseView> views) {
  std::vector<WholeView> wholes;
  std::map<DbId, std::size_t> places;
  for (const DatabaseView& view : views) {
    // A rebuild may have put a first partition back as the ordinary database that it once was.
    const std::size_t known = places.try_emplace(WholeId(view.record), wholes.size()).first->second;
    const std::size_t place = view.record.partition ? known : wholes.size();
    if (place == wholes.size()) wholes.emplace_back();
    wholes[place].partitions.push_back(&view);
  }
  for (const auto& [id, place] : places) {
    std::ranges::sort(wholes[place].partitions, {},
                      [](const DatabaseView* view) { return PartitionNumber(view->record); });
  }
  return wholes;
}

std::string AboutPartition(const DatabaseView& view, std::string clause) {
  if (!view.record.partition || clause.empty()) return clause;
  return fmt::format("partition {}: {}", view.record.partition->number, clause);
}

std::string ItsLimit(const catalog::Database& record) {
  const std::string own = FormatSize(record.settings.max_bytes);
  if (!record.partition) return "its limit of " + own;
  return fmt::format("its share, {}, of the database's limit of {}", own,
                     FormatSize(record.partition->max_bytes));
}

}  // namespace neap::admin
