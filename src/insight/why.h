// insight/why.h: why one database is as it is.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "insight/finding.h"
#include "insight/health.h"

namespace neap::insight {

struct NextRewrite {
  engine::FamilyReport family;
  std::string why;  // A clause: why then.
};

struct Explanation {
  std::vector<Finding> findings;      // Never empty. The most severe come first.
  std::vector<NextRewrite> rewrites;  // For each family, if it has a primary.
};

[[nodiscard]] Explanation Explain(const admin::DatabaseView& view, const PoolHealth& pool);
// If the database ails, this adds the faults of its own hosts, the catalog and the pool.
[[nodiscard]] Explanation Explain(const admin::DatabaseView& view, const admin::Survey& survey);

}  // namespace neap::insight
