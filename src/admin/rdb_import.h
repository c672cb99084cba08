// admin/rdb_import.h: a new database from a snapshot of Redis or Valkey.
#pragma once

#include "admin/creating.h"
#include "transfer/conversion.h"

namespace neap::admin {

// The commands that will follow a snapshot: see admin/live_import.h.
struct Sequel {
  catalog::SourceServer server;
  transfer::Position position;
  std::function<void(DbId)> on_uploaded;
};

struct ImportRequest {
  std::string name;
  // For the source's first numbers. Any others that it uses are named "db1", "db2" and so on.
  std::vector<std::string> families = {"default"};
  // How many numbers the source has. A snapshot leaves out those that are empty.
  std::size_t least_families = 1;
  std::optional<std::string> password;  // Otherwise it gets a generated one.
  SettingsChange settings;
  transfer::SortOptions sort;
  std::string place;  // Where the snapshot lies, for purges to name. Empty for a pipe.
  Address server;     // That it was fetched from, if any.
  std::optional<Sequel> sequel;
  std::optional<std::uint32_t> partitions;  // Not with a sequel.
  // As in a CreateRequest.
  bool automatic = false;
  std::optional<std::uint64_t> partition_bytes;
};

struct Imported {
  Created copy;
  transfer::SnapshotCounts counts;
  std::uint64_t stored_bytes = 0;
};

// What can be told without the snapshot.
[[nodiscard]] Result<> CheckRequest(Cluster& cluster, const ImportRequest& request);

// It converts the whole snapshot first, on another thread, and changes nothing if that fails. From
// there on it is a restore, and can be repeated as one can: see admin/creating.h. `source` must own
// all that it touches.
Task<Result<Imported>> ImportRdb(Cluster& cluster, ImportRequest request, rdb::Source source,
                                 std::shared_ptr<transfer::Scratch> scratch);

}  // namespace neap::admin
