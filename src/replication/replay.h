// replication/replay.h: gives a new primary's engine the writes that are not yet in files.
//
// A host may inherit hundreds of databases at once. Each one's memtable is built on another thread,
// from a copy of its log, so that all cores work and the loop goes on serving.
#pragma once

#include "replication/store.h"

namespace neap::replication {

// All of the store's entries must be committed, and the engine not started. Returns whether any
// entry was a part of a transaction.
Task<bool> Replay(Context& context, const Store& store, engine::Engine& engine);

}  // namespace neap::replication
