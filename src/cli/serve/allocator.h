// cli/serve/allocator.h: returns freed memory to the kernel.
//
// The allocator keeps a freed block for the thread that took it, which may be idle for good, and
// gives memory back only in the course of other large allocations. A host under a flood held twice
// what it was using. So this file replaces `new` and `delete`: large blocks are shared among the
// threads, within a limit, and the allocator gets them back only once their pages have been
// dropped.
#pragma once

#include "io/runtime.h"

namespace neap::cli {

// What the process has in memory, but for the pages of files. Zero if the kernel does not say.
[[nodiscard]] std::size_t UsedMemoryBytes();

// This goes on for ever, a little at a time.
Task<> GiveBackFreedMemory(io::Runtime& runtime);

}  // namespace neap::cli
