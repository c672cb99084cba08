// os/cgroup.h: what a process's control groups allow it, in v1 and v2. See cgroups(7).
#pragma once

#include <cstdint>
#include <filesystem>

namespace neap::os {

// Each is the least over its groups and their parents, or the largest number if none has a limit.
struct CgroupLimits {
  std::uint64_t memory_bytes = UINT64_MAX;
  std::uint64_t cores = UINT64_MAX;  // Its quota of CPU time, rounded up.
};

[[nodiscard]] CgroupLimits ReadCgroupLimits(const std::filesystem::path& root = "/");

}  // namespace neap::os
