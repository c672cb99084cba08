// os/limits.h: how many files and how much memory this process may use.
#pragma once

#include <cstdint>

namespace neap::os {

// The usual soft limit of 1,024 is there only for programs that use select(). Call it before
// starting any thread.
void RaiseOpenFileLimit();
[[nodiscard]] std::uint64_t OpenFileLimit();

// The machine's memory, or this process's cgroup's limit if that is lower.
[[nodiscard]] std::uint64_t MemoryBytes();

}  // namespace neap::os
