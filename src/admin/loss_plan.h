// admin/loss_plan.h: what accepting loss does to each partition of a database.
//
// A replica that missed a split still has its child's keys, and would drop them once it led. So if
// the child has nothing else left, the split is first reopened, and then runs again from there.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/cluster.h"
#include "admin/database_view.h"

namespace neap::admin {

struct LossPlan {
  struct Lead {
    DatabaseView view;
    NodeName survivor;
  };
  struct Split {
    DatabaseView child;
    catalog::Database parent;  // It is in the plan too.
  };

  // Both are in the order of the partitions' numbers.
  std::vector<Lead> leads;
  std::vector<Split> splits;
};

// For a database or one partition. `chosen` is as for ChooseSurvivor. It changes nothing, and fails
// if no partition needs it.
Task<Result<LossPlan>> PlanLoss(Cluster& cluster, std::string name, std::optional<NodeName> chosen);

// As in admin/unseen_service.h, for every partition that the plan overrules.
[[nodiscard]] std::vector<catalog::Node> MayBeServing(Cluster& cluster, const LossPlan& plan);

// It comes before AcceptLoss for the leads. Fails if the replicas have changed since the plan.
Task<Result<>> ReopenSplits(Cluster& cluster, LossPlan plan);

// The reopened partitions, once they all serve or have had long enough.
Task<std::vector<DatabaseView>> AwaitSplits(Cluster& cluster, LossPlan plan);

}  // namespace neap::admin
