// host/routing/stored_bytes.h: finds out how much a tenant stores, for INFO.
#pragma once

#include "replication/replicas.h"

namespace neap::host {

// To the primary. From format 6.
struct MeasureReplica {
  static constexpr rpc::Type kType = 200;
  using Reply = std::uint64_t;
  DbId id{};
};

// Its own keys' part of its files.
[[nodiscard]] std::uint64_t OwnFileBytes(replication::Replica& replica);
// Those, and its unflushed writes.
[[nodiscard]] Result<std::uint64_t> StoredBytesHere(replication::Replicas& replicas, DbId id);
// Asks the primary that the record names.
Task<Result<std::uint64_t>> StoredBytes(replication::Replicas& replicas,
                                        replication::Context& context,
                                        const catalog::Database& record);

}  // namespace neap::host
