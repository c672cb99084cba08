// cli/serve/allocator.h: returns freed memory to the kernel.
#pragma once

#include "io/runtime.h"

namespace neap::cli {

// The allocator does so only in the course of other large allocations, so a node that fell idle
// after a flood would keep it all. This goes on for ever, a little at a time.
Task<> GiveBackFreedMemory(io::Runtime& runtime);

}  // namespace neap::cli
