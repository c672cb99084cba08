// admin/whole_view.h: the views of a database's partitions, and what follows for the whole.
//
// An ordinary database has one view, and each answer here is that view's own.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "admin/database_view.h"

namespace neap::admin {

// It points into the views that it was made from.
struct WholeView {
  std::vector<const DatabaseView*> partitions;  // By number. Never empty.

  [[nodiscard]] const DatabaseView& front() const { return *partitions.front(); }
  [[nodiscard]] bool partitioned() const { return front().record.partition.has_value(); }
  [[nodiscard]] std::string name() const;
  [[nodiscard]] bool dropped() const;

  // A clause. Empty if it has all of its partitions, or was dropped.
  [[nodiscard]] std::string WhyIncomplete() const;
  [[nodiscard]] bool serving() const;
  [[nodiscard]] std::string WhyNotServing() const;
  // Each is absent if that of any partition is.
  [[nodiscard]] std::optional<std::uint64_t> TotalBytes() const;
  [[nodiscard]] std::optional<std::uint64_t> UnflushedBytes() const;

  // Whether some slots have passed to a partition that it has no view of.
  [[nodiscard]] bool SplitSince() const;
  // Whether a partition that may hold data is out of sight, so that nothing can be claimed.
  [[nodiscard]] bool PartlyUnseen() const;
  [[nodiscard]] const DatabaseView& LeastPurged() const;
  // For views from Prove. The second is empty if the first is known.
  [[nodiscard]] Instant PurgedThrough() const;
  [[nodiscard]] std::string WhyUnknown() const;
  // The least of its partitions' figures, as of the time by which all had been proved.
  [[nodiscard]] std::optional<catalog::PurgeProof> LastProved() const;
};

// In the order of each database's first view.
[[nodiscard]] std::vector<WholeView> Wholes(std::span<const DatabaseView> views);

// Puts "partition 3: " before a clause about that view, if it is of a partition.
[[nodiscard]] std::string AboutPartition(const DatabaseView& view, std::string clause);

// Such as "its limit of 2 GiB". For a partition it quotes that of the whole database too.
[[nodiscard]] std::string ItsLimit(const catalog::Database& record);

}  // namespace neap::admin
