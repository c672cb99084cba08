// os/limits.h: the limits that the kernel keeps this process to.
#pragma once

#include <cstdint>

namespace neap::os {

// The usual soft limit of 1,024 is there only for programs that use select(). Call it before
// starting any thread.
void RaiseOpenFileLimit();
[[nodiscard]] std::uint64_t OpenFileLimit();

// The machine's memory, or this process's cgroup's limit if that is lower.
[[nodiscard]] std::uint64_t MemoryBytes();

// After this a crash leaves no core file, and only root can trace the process or list its files.
void ForbidDumps();

}  // namespace neap::os
