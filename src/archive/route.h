// archive/route.h: finds the objects that lead to one moment of a database.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "archive/vault.h"

namespace neap::archive {

// For one partition: a snapshot, and then its log up to a time of day or a position.
struct Route {
  DbId db{};
  Snapshot snapshot;
  Instant begins{};  // The snapshot's moment.
  std::vector<SegmentName> log;
  Instant until = Instant::max();
  std::optional<replication::Position> through;
  catalog::Database record;  // The latest that these objects have.
  std::size_t slots = 0;     // Likewise.
  std::string passed_over;   // What is wrong with a later snapshot, if it does without one.
};

struct Routes {
  Instant moment{};
  std::vector<Route> partitions;
  catalog::Database record;  // Of the whole.
  bool marked = false;       // Otherwise it had no partitions then.
  // Nothing later is stored, and the time that was asked for is later still.
  bool short_of_it = false;
};

// Each by its partition and its moment.
using Snapshots = std::set<std::pair<DbId, Instant>>;

// To that time of day, or else to the newest moment. `name` is for errors. A time in a gap of the
// log, or before the window, is kNotFound. The `unusable` snapshots count as damaged.
Task<Result<Routes>> FindRoutes(const Vault& vault, DbId db, std::string name,
                                std::optional<Instant> at, Snapshots unusable = {});

}  // namespace neap::archive
