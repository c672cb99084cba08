// insight/catalog_store.h: the state of etcd's members, which keep the catalog.
#pragma once

#include <vector>

#include "admin/survey.h"
#include "insight/finding.h"

namespace neap::insight {

[[nodiscard]] std::vector<Finding> CheckCatalogStore(const admin::Survey& survey);

}  // namespace neap::insight
