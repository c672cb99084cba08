// engine/pruning.h: leaves out of a flush the tombstones that hide nothing.
//
// A queue's keys are put and deleted within one memtable, often between keys that are stored. Their
// tombstones would lie in every later scan's way.
#pragma once

#include "engine/context.h"
#include "engine/excerpt.h"
#include "engine/run_file.h"

namespace neap::engine {

// `older` is all that lies beneath the excerpt. It reads only for as long as that pays, and what it
// does not get to, or cannot read, stays.
Task<> PruneTombstones(const Context& context, Excerpt& excerpt, Runs older);

}  // namespace neap::engine
