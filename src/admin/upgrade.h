// admin/upgrade.h: where a rolling upgrade stands, and its last step, which raises the format.
#pragma once

#include <string>
#include <vector>

#include "admin/old_expiries.h"
#include "admin/survey.h"
#include "base/format.h"

namespace neap::admin {

struct Upgrade {
  // A node that may not be able to read the newest format.
  struct Straggler {
    NodeName name;
    std::string version;  // Empty if it did not answer.
  };

  [[nodiscard]] bool finished() const { return format == kNewestFormat; }

  Format format = kOldestLiveFormat;
  std::vector<Straggler> stragglers;  // None once it is finished.
  // Only InspectUpgrade finds these. A `--finish` that did not end has prepared them, so they can't
  // go back.
  std::vector<NodeName> prepared;
  std::vector<NodeName> maybe_prepared;  // They did not say.
};

[[nodiscard]] Upgrade UpgradeOf(const Survey& survey);
Task<Upgrade> InspectUpgrade(Cluster& cluster);
// "host-1 runs 0.1.0, worker-0 does not answer"
[[nodiscard]] std::string DescribeStragglers(const Upgrade& upgrade);

// Fails, changing nothing, while there are stragglers or if `ask` does. Returns once every host
// that answers is writing the newest format.
Task<Result<Upgrade>> FinishUpgrade(Cluster& cluster, AskAboutExpiries ask = CheckAnswered);

// For a command that can't work before the upgrade is finished. `what` names it in the error.
[[nodiscard]] Result<> RequireFormat(Cluster& cluster, Format format, std::string_view what);

}  // namespace neap::admin
