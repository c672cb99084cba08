// engine/stacking.h: puts newer writes on top of a slice's runs, as one more run.
#pragma once

#include <span>

#include "engine/context.h"
#include "engine/excerpt.h"
#include "engine/run_file.h"
#include "table/range_set.h"

namespace neap::engine {

// What goes into the new run: the excerpt, and then the runs.
struct Newer {
  Excerpt excerpt;
  Runs runs;
  table::KeyRange bounds;   // Entries of the runs that lie outside are left out.
  table::RangeSet deleted;  // The excerpt's, if they have been taken from it.
  // The excerpt has the slice's writes from the first of these times until the second, as far as
  // they are known. So do those of the runs that are in the top, whose own times are not.
  Instant oldest_write = Instant::max();
  Instant through{};
  std::size_t top_runs = 0;
};

// A flood of range deletes leaves more than the loop could copy in one turn.
Task<table::RangeSet> TakeDeleted(io::Runtime& runtime, Excerpt& excerpt);
// `deleted`, and what the runs delete. They must be open.
Task<table::RangeSet> JoinDeleted(io::Runtime& runtime, table::RangeSet deleted, Runs runs);

// Returns the new run, unless it would hold nothing, followed by the older runs. Each of those must
// be open or unreadable. `floor` is as in files::FileStore.
Task<Result<Runs>> StackRun(const Context& context, Newer newer, Runs older, Instant floor);

[[nodiscard]] bool CoversAll(const table::RangeSet& deleted, const table::KeyRange& bounds);
// Removes the runs that `deleted` leaves nothing of, from a slice with these bounds. A rewrite's
// inputs go together or not at all.
void DropCovered(Runs& runs, const table::RangeSet& deleted, const table::KeyRange& bounds);

// Runs the tasks a few at a time, so that their syncs overlap, and stops at the first error.
Task<Result<>> RunSideBySide(std::span<Task<Result<>>> tasks);

}  // namespace neap::engine
