// collections/salvaging.h: one step of a salvage, with all that it costs.
//
// A few lost bytes can take many sound ones with them: all of a collection's members go with its
// head, and a list's leaves with the page above them.
#pragma once

#include <vector>

#include "engine/engine.h"

namespace neap::collections {

// Gives up what can't be read of one of the files. With none left, it makes the collections whole.
Task<Result<engine::Salvaged>> SalvageStep(io::Runtime& runtime, engine::Engine& engine,
                                           engine::Manifest manifest, std::vector<FileId> files,
                                           engine::Mend mend);

}  // namespace neap::collections
