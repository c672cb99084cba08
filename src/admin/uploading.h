// admin/uploading.h: gives a new database its data, from files that the operator has.
#pragma once

#include <functional>

#include "admin/cluster.h"
#include "archive/source.h"
#include "host/api.h"

namespace neap::admin {

using ReadOwnFile =
    std::function<Task<Result<Bytes>>(FileId file, std::uint64_t offset, std::size_t size)>;

struct UploadTerms {
  archive::Log log;
  // Called before each step after which the database could serve, whatever becomes of the command.
  std::function<Task<Result<>>()> before_serving;
};

// For a database whose origin has no source. Succeeds once the data is safe on its in-sync
// replicas, which may be an earlier run's doing.
Task<Result<>> UploadImage(Cluster& cluster, DbId id, host::Image image, ReadOwnFile read,
                           UploadTerms terms = {});

[[nodiscard]] std::uint64_t TotalBytes(const engine::Manifest& manifest);

}  // namespace neap::admin
