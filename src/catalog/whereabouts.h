// catalog/whereabouts.h: how a rebuild finds running hosts that its cluster file lacks.
//
// A host that has seen the catalog lost may not register until it is rebuilt. So it leaves only its
// address, under a key that nothing else goes by.
#pragma once

#include <vector>

#include "catalog/records.h"
#include "io/consensus.h"

namespace neap::catalog {

// Does nothing if the catalog is whole.
Task<Result<>> NoteWhereabouts(io::Consensus& consensus, Node self);
Task<Result<std::vector<Node>>> ListWhereabouts(io::Consensus& consensus);

}  // namespace neap::catalog
