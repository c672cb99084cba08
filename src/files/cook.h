// files/cook.h: makes a file from a peer's recipe and this host's own copies of its inputs.
#pragma once

#include <functional>

#include "files/file_writer.h"
#include "files/recipe.h"

namespace neap::files {

using AskRecipe = std::function<Task<Result<ReadRecipe::Reply>>(std::uint64_t step)>;

// Appends to the empty `writer` as much of the file's `size_bytes` as it can, and only what matches
// the peer's checksums. It stops at a step that the peer lacks, or whose input is missing or
// damaged here. It fails only if the writer does. Returns how much of its inputs it read.
Task<Result<std::uint64_t>> Cook(io::Runtime& runtime, FileFolder& folder, DbId db, AskRecipe ask,
                                 std::uint64_t size_bytes, FileWriter& writer, Errand& errand);

}  // namespace neap::files
