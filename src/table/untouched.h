// table/untouched.h: finds, from the runs' roots alone, the sections that a compaction will copy.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "table/plan.h"
#include "table/sweep.h"

namespace neap::table {

// For each of the run's sections, whether every block in it can go to the output as it is, if their
// styles match. `runs` are all of its slice's, and are open.
[[nodiscard]] std::vector<bool> UntouchedSections(const Plan& plan, const Sweep& run,
                                                  std::span<const std::unique_ptr<Sweep>> runs);

}  // namespace neap::table
