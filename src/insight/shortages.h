// insight/shortages.h: which tenants the hosts are holding back, and for what.
#pragma once

#include <string_view>
#include <vector>

#include "admin/survey.h"
#include "insight/finding.h"

namespace neap::insight {

// One finding for each thing that is short. It tells of the tenant that is worst off, and names
// all. `only` is a database's name, or empty for every one.
[[nodiscard]] std::vector<Finding> FindShortages(const std::vector<admin::HostView>& hosts,
                                                 std::string_view only = {});

}  // namespace neap::insight
