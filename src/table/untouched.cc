#include "table/untouched.h"

#include <algorithm>

namespace neap::table {
namespace {

// A root says nothing of tombstones or expiries, so this goes by the whole run's counts.
bool KeepsAllEntries(const Plan& plan, const Outline& outline) {
  const Counts& counts = outline.summary.counts;
  return (plan.kind == Plan::Kind::kMerge || counts.tombstones == 0) &&
         (!counts.first_expiry || *counts.first_expiry > plan.now);
}

// Whether the run may have a key, or delete one, within the section of another.
bool Reaches(const Sweep& run, const Child& section) {
  const KeyRange* deleted = run.outline().summary.deleted.From(section.first_key);
  if (deleted != nullptr && deleted->start <= section.last_key) return true;
  const auto next =
      std::ranges::lower_bound(run.sections(), section.first_key, {}, &Child::last_key);
  return next != run.sections().end() && next->first_key <= section.last_key;
}

}  // namespace

std::vector<bool> UntouchedSections(const Plan& plan, const Sweep& run,
                                    std::span<const std::unique_ptr<Sweep>> runs) {
  const bool keeps_all = KeepsAllEntries(plan, run.outline());
  // A run of less than a block should join its neighbour's first or last, so both must be read.
  const bool joins = runs.size() > 1 && std::ranges::any_of(runs, [](const auto& each) {
                       return each->source().size_bytes() < kBlockBytes;
                     });
  std::vector<bool> untouched;
  std::uint64_t start = 0;
  for (const Child& section : run.sections()) {
    const auto touches = [&](const auto& other) {
      return other.get() != &run && Reaches(*other, section);
    };
    untouched.push_back(keeps_all && plan.MayCopy(section.extent.offset - start) &&
                        std::ranges::none_of(runs, touches));
    start = section.extent.end();
  }
  if (joins && !untouched.empty()) untouched.front() = untouched.back() = false;
  return untouched;
}

}  // namespace neap::table
