// engine/stacking.h: puts newer writes on top of a slice's runs, as one more run. This is all the
// writing of runs that a host does: flushes, folds, and cutting runs again after a split.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "engine/context.h"
#include "engine/excerpt.h"
#include "engine/run_file.h"
#include "table/range_set.h"

namespace neap::engine {

// What goes into the new run: the excerpt, and then the runs, which must be open.
struct Newer {
  Excerpt excerpt;
  Runs runs;
  table::KeyRange bounds;  // Entries of the runs that lie outside are left out.
};

// Expired entries become tombstones. A tombstone is kept only if its key lies within one of the
// older runs, and a deleted range names no key outside them. So the run never brings back the name
// of a key that a rewrite has purged. The older runs must be open.
//
// This makes the run in memory. The result is empty if it would hold nothing.
Task<Result<Bytes>> EncodeRun(const Context& context, Newer newer, Runs older);

// This makes it a durable, open file, and returns it followed by the older runs. `floor` is as in
// files::FileStore.
Task<Result<Runs>> StackRun(const Context& context, Newer newer, Runs older, Instant floor);

// Stores the result of EncodeRun.
Task<Result<std::shared_ptr<RunFile>>> StoreRun(const Context& context, Bytes run, Instant floor);

// Removes the open runs that `deleted` leaves nothing of, except for the oldest `kept`.
void DropCovered(Runs& runs, const table::RangeSet& deleted, std::size_t kept);

// Runs the tasks a few at a time, so that their syncs overlap, and stops at the first error.
Task<Result<>> RunSideBySide(std::span<Task<Result<>>> tasks);

}  // namespace neap::engine
