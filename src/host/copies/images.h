// host/copies/images.h: copying one moment of a database, for clones, backups and restores.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "engine/engine.h"
#include "files/file_store.h"
#include "host/api.h"
#include "replication/replica.h"

namespace neap::host {

// How the obstacle of a copy's replica ends, once that replica has no data and can never get any.
inline constexpr std::string_view kSourceDropped = ", has been dropped";
inline constexpr std::string_view kSourceSplit = ", has been split since the copy began";

// For the copy of a database that had no partitions when the copy began. False if it has given up
// slots since, so that this is only a part of it.
[[nodiscard]] bool MakeOrdinary(engine::Manifest& manifest);

// Of a snapshot that the replica, which leads, has just taken.
[[nodiscard]] Image ImageOf(const replication::Replica& replica, engine::Manifest manifest);

struct CopiedImage {
  Image image;
  std::vector<files::FileRef> files;
};

// Copies the files of `manifest` that `store` lacks, from the store at the other end of `channel`.
// They belong to `from` there, and to `into` here.
Task<Result<std::vector<files::FileRef>>> CopyFiles(io::Runtime& runtime, files::FileStore& store,
                                                    rpc::Channel& channel,
                                                    const engine::Manifest& manifest, DbId from,
                                                    DbId into, Duration interval);

// Exports `from` at its primary's address, and copies the files unless `vet` then fails. If it
// fails after some new files, it keeps them and goes on with a new moment.
Task<Result<CopiedImage>> CopyImage(io::Runtime& runtime, io::Network& network,
                                    files::FileStore& store, rpc::Peer primary, DbId from,
                                    DbId into, Duration interval,
                                    std::function<Task<Result<>>()> vet);

// A manifest knows families by number. So a copy that has no data yet needs those of its source
// first, as they are once the source has been exported. It needs their TTLs of that moment
// too, unless it was given others, and a clone its passwords. If the copy lacks any of these, this
// gives it them and fails.
Task<Result<>> MatchSource(catalog::Catalog& catalog, catalog::Database copy, DbId source);

}  // namespace neap::host
