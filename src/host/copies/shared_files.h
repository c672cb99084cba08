// host/copies/shared_files.h: mends a file from every copy of it, under any partition's name.
//
// After a split, partitions have the same files until each has rewritten them.
#pragma once

#include <memory>
#include <vector>

#include "replication/replica.h"

namespace neap::host {

// To a replica, from format 7. It takes each sound part of those of the files that it has, and
// gives up nothing.
struct MendFiles {
  static constexpr rpc::Type kType = 143;
  using Reply = rpc::Done;

  DbId id{};
  std::vector<FileId> files;
};

// As table::Mend with Mending::kBest, so it fails if a host that may have a copy does not answer.
Task<Result<files::FileRef>> MendFromAllCopies(std::shared_ptr<replication::Replica> replica,
                                               FileInfo file);
Task<Result<rpc::Done>> MendEach(std::shared_ptr<replication::Replica> replica,
                                 std::vector<FileId> ids);

}  // namespace neap::host
