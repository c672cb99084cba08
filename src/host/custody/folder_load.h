// host/custody/folder_load.h: what the replicas in one data folder add up to, over all shards.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "replication/replicas.h"

namespace neap::host {

class FolderLoad {
 public:
  struct Largest {
    std::uint64_t slice_bytes = 0;
    std::uint64_t database_bytes = 0;
  };

  FolderLoad(replication::Replicas& replicas, replication::Context& context)
      : replicas_(replicas), context_(context) {}

  // With several shards, this keeps the main loop's Context at their sums, a moment behind.
  void Start();
  [[nodiscard]] Largest FindLargest();

 private:
  struct Survey {
    Largest largest;
    std::optional<std::uint64_t> of_bytes;  // Of all files, when that was found.
  };
  struct Figures;

  static void Renew(Survey& survey, replication::Replicas& shard, std::uint32_t folder);
  Task<> KeepSums();

  replication::Replicas& replicas_;
  replication::Context& context_;
  std::vector<Survey> surveys_{1};  // By shard.
  Scope scope_;
};

}  // namespace neap::host
