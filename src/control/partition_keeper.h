// control/partition_keeper.h: keeps the records of a database's partitions in agreement.
//
// A command decides a change in the first partition's record, and then carries it to the others. If
// it is cut off, the controller does the rest.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "catalog/catalog.h"
#include "control/fleet_map.h"
#include "control/splitter.h"

namespace neap::control {

void MarkDropped(catalog::Database& record, Instant now);

// Drops every partition if the first is dropped, and otherwise gives each the latest edition that
// any has. It passes on the first's wishes to erase, too. Returns their records, by number. Any
// number of callers may do this at once.
Task<Result<std::vector<catalog::Database>>> AlignPartitions(io::Runtime& runtime,
                                                             catalog::Catalog& catalog, DbId first);

class PartitionKeeper {
 public:
  PartitionKeeper(io::Runtime& runtime, catalog::Catalog& catalog, const FleetMap& map)
      : runtime_(runtime), catalog_(catalog), map_(map) {}

  void OnDatabase(const catalog::Database& record);
  // Call it after a round of usage reports. See control/quota_shares.h.
  Task<> ShareQuotas();
  // See control/splitter.h for these two.
  void SplitLargeOnes() { splitter_.SplitLargeOnes(); }
  bool AskToSplit(DbId partition) { return splitter_.AskToSplit(partition); }

 private:
  struct Seen {
    std::uint64_t edition = 0;
    std::uint64_t limit_bytes = 0;
    std::uint64_t share_bytes = 0;
    std::size_t partitions = 0;  // Only the first knows.
    std::uint64_t purges = 0;
    std::uint64_t archive_purges = 0;
  };

  [[nodiscard]] bool Aligned(DbId first) const;
  Task<> AlignWhileNeeded();
  Task<> ShareQuota(DbId first);

  io::Runtime& runtime_;
  catalog::Catalog& catalog_;
  const FleetMap& map_;
  // All four go by the id of a first partition.
  std::map<DbId, std::map<DbId, Seen>> live_;
  std::set<DbId> dropped_;
  std::set<DbId> changed_;
  std::set<DbId> erased_;  // From the archive, which dropped partitions may have yet to be told.
  Splitter splitter_{runtime_, catalog_, map_};
  Scope aligning_;
};

}  // namespace neap::control
