#include "admin/new_children.h"

#include <algorithm>

#include "admin/survey.h"
#include "catalog/partitions.h"
#include "catalog/splits.h"

namespace neap::admin {
namespace {

using catalog::Database;

SlotSet SlotsOf(const Database& record) {
  return record.settings.first_slots.value_or(SlotSet::All());
}

bool Overlap(const SlotSet& a, const SlotSet& b) { return a.Without(b) != a; }

}  // namespace

std::uint32_t CountPlaces(const Database& record) {
  return record.partitioning ? record.partitioning->slots.size() : 1;
}

bool ListsSlotsOf(const Database& earlier, const Database& child) {
  return PartitionNumber(earlier) < PartitionNumber(child) &&
         Overlap(SlotsOf(earlier), SlotsOf(child));
}

bool ServesSlotsOf(const DatabaseView& earlier, const Database& child) {
  return earlier.serving() && ListsSlotsOf(earlier.record, child) &&
         Overlap(earlier.primary()->slots.value_or(SlotSet::All()), SlotsOf(child));
}

std::vector<const DatabaseView*> WithSlots(const WholeView& whole) {
  std::vector<const DatabaseView*> views = whole.partitions;
  std::erase_if(views, [&whole](const DatabaseView* view) {
    return !view->serving() && ParentOf(view->record) &&
           std::ranges::any_of(whole.partitions, [view](const DatabaseView* earlier) {
             return ServesSlotsOf(*earlier, view->record) &&
                    SlotsOf(view->record)
                            .Without(earlier->primary()->slots.value_or(SlotSet::All()))
                            .Count() == 0;
           });
  });
  return views;
}

Task<std::vector<DatabaseView>> ViewNewChildren(Cluster& cluster, std::uint32_t listed,
                                                Database first) {
  std::vector<Database> children;
  for (std::uint32_t number = listed; number < CountPlaces(first); ++number) {
    Result<Database> child =
        co_await io::WithTimeout(cluster.runtime(), kQuickCall,
                                 cluster.catalog().Get(catalog::PartitionId(first.id, number)));
    if (!child) break;
    children.push_back(*std::move(child));
  }
  co_return co_await ViewEach(cluster, std::move(children));
}

}  // namespace neap::admin
