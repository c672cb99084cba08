// admin/recovery.h: putting back a catalog that was lost, from the hosts' own copies.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/migration.h"
#include "admin/survey.h"

namespace neap::admin {

struct Rebuilt {
  struct Frozen {
    enum class Remedy : std::uint8_t { kAcceptLoss, kWait, kDrop, kReviveOrDrop };

    std::string name;
    std::string why;
    // If the hosts can't be brought back, or all are.
    Remedy remedy = Remedy::kAcceptLoss;
  };

  std::size_t nodes = 0;
  std::size_t databases = 0;  // Put back by this run.
  std::size_t present = 0;    // In the catalog already.
  std::vector<Frozen> frozen;
  // Hosts that may hold a database of which no other knows. While there are any, no name is free.
  std::vector<NodeName> unheard;
  // Those of them that answer, but have not told of the nodes and settings that they had stored.
  std::vector<NodeName> without_directory;
};

// How far accepting loss goes.
struct Consent {
  // By itself it covers only hosts that are silent. These names are put back whatever is known.
  std::vector<std::string> revive;
  // From ListLosses. If more than this would be lost, nothing is done.
  std::optional<std::vector<std::string>> shown;
  // Asked before anything is done, if silent hosts may still be serving what would be given up.
  CheckStopped check_stopped = [](const std::vector<catalog::Node>&) { return Result<>(); };
};

// What a rebuild that accepts loss would go ahead without, a clause for each. It changes nothing.
Task<Result<std::vector<std::string>>> ListLosses(Cluster& cluster, Consent consent);

// Puts back what the catalog lacks. A database is left out, and so cannot change its configuration,
// until its record is shown to be the last: see admin/strays.h. It keeps its name meanwhile.
// Refuses a catalog that was restored from a snapshot.
Task<Result<Rebuilt>> RebuildCatalog(Cluster& cluster, bool accept_loss, Consent consent = {});

}  // namespace neap::admin
