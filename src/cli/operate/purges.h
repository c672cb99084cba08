// cli/operate/purges.h: `neap purges`, the fleet-wide report of how far deletions have been purged.
#pragma once

#include "admin/survey.h"
#include "cli/operate/operating.h"
#include "purge/elsewhere.h"

namespace neap::cli {

struct PurgesOptions : OperatingOptions {
  bool csv = false;
  bool only_late = false;
};

// One row for each database, whatever its partitions. The survey is from admin::Prove.
[[nodiscard]] Outcome PurgesOf(const admin::Survey& survey, const purge::Kinship& kinship,
                               const PurgesOptions& options);

}  // namespace neap::cli
