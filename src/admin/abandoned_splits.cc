#include "admin/abandoned_splits.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "admin/creating.h"
#include "admin/new_children.h"
#include "catalog/overruling.h"
#include "catalog/partitions.h"
#include "catalog/splits.h"

namespace neap::admin {
namespace {

using catalog::Database;

// Only a database that a rebuild has put back can.
bool MayHaveStrayChild(const Database& record) {
  return PartitionNumber(record) == 0 && record.version >= catalog::kLeap;
}

bool SendsSlotsTo(const Database& first, std::uint32_t number) {
  return first.partitioning && number < first.partitioning->slots.size() &&
         first.partitioning->slots[number].Count() > 0;
}

}  // namespace

Abandoned WasAbandoned(const Survey& survey, const Database& stray) {
  const std::uint32_t number = PartitionNumber(stray);
  if (number == 0 || stray.dropped) return Abandoned::kNo;
  bool unmapped = false;
  Abandoned answer = Abandoned::kNo;
  for (const DatabaseView& view : survey.databases) {
    const Database& record = view.record;
    if (WholeId(record) != WholeId(stray) || record.dropped) continue;
    // The catalog may have been lost again since a loss was accepted.
    const bool went_on = WasOverruled(record) && HasBegun(stray) && !WasOverruled(stray);
    if (!view.in_catalog && !went_on) continue;
    if (record.id == WholeId(stray)) unmapped = !SendsSlotsTo(record, number);
    if (ServesSlotsOf(view, stray)) {
      answer = Abandoned::kYes;
    } else if (!view.serving() && ListsSlotsOf(record, stray) &&
               (HasBegun(stray) ? WasOverruled(record) : !record.partition)) {
      answer = std::max(answer, Abandoned::kPerhaps);
    }
  }
  return unmapped ? answer : Abandoned::kNo;
}

Task<Result<>> CheckNoChildIsMissed(Cluster& cluster, Database first) {
  if (!MayHaveStrayChild(first)) co_return {};
  NEAP_CO_LET(const Survey survey,
              co_await cluster.Persevere([&] { return SurveyCatalog(cluster); }));
  if (!survey.marks.unheard.empty()) {
    co_return Fail(ErrorKind::kInvalid,
                   "a rebuild did without {}, which may have a partition of it. Run `neap catalog "
                   "rebuild` with them back, or `neap host remove --wiped`",
                   fmt::join(survey.marks.unheard, ", "));
  }
  for (const DatabaseView& view : survey.databases) {
    const Database& child = view.record;
    if (view.in_catalog || WholeId(child) != first.id ||
        WasAbandoned(survey, child) == Abandoned::kYes) {
      continue;
    }
    co_return Fail(ErrorKind::kInvalid,
                   "the hosts have {}, which the catalog lacks. Run `neap catalog rebuild` first",
                   child.name);
  }
  co_return {};
}

Task<Result<>> RepeatSplits(Cluster& cluster, std::vector<Database> abandoned) {
  for (const Database& child : abandoned) {
    const auto ask = [&child](Database& first) -> Result<> {
      if (first.dropped) return {};
      NEAP_TRY(EndCopying(first));
      if (!first.partition) MakeOnlyPartition(first);
      if (first.partitioning) {
        std::uint32_t& wanted = first.partitioning->wanted;
        wanted = std::max(wanted, PartitionNumber(child) + 1);
      }
      return {};
    };
    NEAP_CO_TRY(co_await cluster.Update(WholeId(child), ask));
  }
  co_return {};
}

Task<Result<bool>> HasStrayChild(Cluster& cluster, NodeName host, Database first) {
  if (!MayHaveStrayChild(first)) co_return false;
  host::DescribeReplicas question;
  for (std::uint32_t number = CountPlaces(first); number < catalog::kMostPartitions; ++number)
    question.ids.push_back(catalog::PartitionId(first.id, number));
  if (question.ids.empty()) co_return false;
  NEAP_CO_LET(const auto replicas, co_await cluster.Call(std::move(host), std::move(question)));
  for (const host::ReplicaReport& replica : replicas) {
    if (!replica.purged_through || replica.InFailedFolder()) continue;
    // Its split may have begun since `first` was read.
    if (!co_await io::WithTimeout(cluster.runtime(), kQuickCall, cluster.catalog().Get(replica.id)))
      co_return true;
  }
  co_return false;
}

}  // namespace neap::admin
