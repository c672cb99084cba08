// admin/erasing.h: getting deleted data, or a whole database, off every disk now.
#pragma once

#include <string>

#include "admin/ending.h"
#include "admin/partitions.h"
#include "admin/survey.h"
#include "admin/whole_view.h"
#include "purge/elsewhere.h"

namespace neap::admin {

// Returns once the holders that can be reached have erased it; any others are left in the view.
Task<Result<DatabaseView>> AwaitErased(Cluster& cluster, DbId id);
// Drops it and does that, but also waits until losing the catalog would not undo the drop. For a
// database that was dropped already, it only waits.
Task<Result<DatabaseView>> DropDatabase(Cluster& cluster, DbId id,
                                        InArchive archive = InArchive::kKept);
// The same for all that FindLatestPartitions gave, and any that have been added since.
Task<Result<std::vector<DatabaseView>>> DropPartitions(Cluster& cluster, Partitions partitions,
                                                       InArchive archive = InArchive::kKept);

// It lists the whole catalog, and asks the hosts that may once have held the database. It asks
// every host if the catalog was ever lost.
Task<Result<purge::Elsewhere>> LookElsewhere(Cluster& cluster, const catalog::Database& record);
Task<Result<purge::Elsewhere>> LookElsewhere(Cluster& cluster, Partitions partitions);

struct Purge {
  Instant requested{};  // It concerns whatever was deleted, overwritten or expired before this.
  Instant target{};     // The same by the database's time, which may be ahead of every clock.
  DatabaseView view;
  bool reached = false;  // Every holder was past the target, in two rounds of answers.
  purge::Elsewhere elsewhere;
  // `target` and `view` are of the first partition. Each of the others has a time of its own.
  std::vector<std::pair<Instant, DatabaseView>> others;
  bool began_in_import = false;  // A live one, which may have been finished since.

  [[nodiscard]] Partitions Records() const;
  [[nodiscard]] WholeView Whole() const;
  // It has left every holder, and so has any earlier database of this name.
  [[nodiscard]] bool done() const { return reached && elsewhere.namesake_hosts.empty(); }
};

// Stores the request, which the replicas then carry out. With `wait`, returns once it is done, even
// on hosts that are away now. It takes the name of a dropped database too.
Task<Result<Purge>> PurgeDatabase(Cluster& cluster, std::string name, bool wait,
                                  InArchive archive = InArchive::kKept);
// Takes a purge that is done to the archive, and returns once the moments before it are gone.
Task<Result<>> PurgeArchive(Cluster& cluster, Purge& purge);

}  // namespace neap::admin
