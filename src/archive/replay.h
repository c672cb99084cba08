// archive/replay.h: adds the writes of an archived log to a snapshot's files, on the new primary.
//
// The engine that does it only flushes, and goes by the log's own times. A database in service
// would expire keys that a later write goes on to keep.
#pragma once

#include "archive/source.h"
#include "engine/engine.h"

namespace neap::archive {

// `files` are those of `image`, in the store of `shared`, before and after.
Task<Result<>> Replay(engine::Shared& shared, DbId db, engine::Settings settings, Log log,
                      replication::Image& image, std::vector<files::FileRef>& files);

}  // namespace neap::archive
