// insight/splits.h: what keeps a database from being split as far as it should be.
#pragma once

#include <span>
#include <vector>

#include "admin/hot_partitions.h"
#include "admin/whole_view.h"
#include "insight/finding.h"

namespace neap::insight {

[[nodiscard]] std::vector<Finding> ExplainSplits(const admin::WholeView& whole);
[[nodiscard]] std::vector<Finding> FindHotSlots(const admin::WholeView& whole,
                                                std::span<const admin::HotPartition> hot);

}  // namespace neap::insight
