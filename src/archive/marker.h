// archive/marker.h: notes moments of a whole partitioned database. Its first's primary runs this.
//
// Partitions' clocks may differ, so no time picks one moment of them all. Instead each holds its
// writes until all do, and says where its log ends. The store is not touched meanwhile. The mark is
// stored once each partition can be restored up to there.
#pragma once

#include "archive/api.h"
#include "archive/vault.h"
#include "replication/replica.h"

namespace neap::archive {

class Marker {
 public:
  Marker(replication::Replica& first, std::uint64_t series) : first_(first), series_(series) {}

  // Stores a mark, if `always` or if the last no longer stands for the present. Returns the moment
  // of the newest.
  Task<Result<Instant>> Update(const Vault& vault, bool always);
  // Absent if it knows of none.
  [[nodiscard]] const std::optional<MarkName>& newest() const { return name_; }
  // The store has lost that one, so the next update stores another.
  void ForgetNewest() {
    newest_ = {};
    name_.reset();
  }

 private:
  Task<Result<Instant>> TryUpdate(const Vault& vault, bool always);
  Task<Result<>> Learn(const Vault& vault);
  // Tells each partition what is marked, and returns whether any has more.
  Task<Result<bool>> Compare();
  Task<Result<>> Cut(Mark& mark, MarkName& name);
  template <class Ask>
  Task<Result<>> ForEachPartition(Ask ask);

  replication::Replica& first_;
  std::uint64_t series_;
  std::vector<catalog::Database> partitions_;  // Those that have data. Read again after a failure.
  bool listed_ = false;
  Mark newest_;
  std::optional<MarkName> name_;
};

}  // namespace neap::archive
