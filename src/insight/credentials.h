// insight/credentials.h: certificates that are about to end, and files that a node can't use.
#pragma once

#include <vector>

#include "admin/survey.h"
#include "insight/finding.h"

namespace neap::insight {

[[nodiscard]] std::vector<Finding> CheckCredentials(const admin::Survey& survey);

}  // namespace neap::insight
