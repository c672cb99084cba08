#include "os/cgroup.h"

#include <algorithm>
#include <sstream>

#include "os/files.h"

namespace neap::os {
namespace {

namespace fs = std::filesystem;

std::istringstream Read(const fs::path& file) {
  return std::istringstream(ReadFile(file).value_or(""));
}

// Having no limit reads "max" in v2, and -1 or a huge number in v1.
void Tighten(CgroupLimits& limits, const fs::path& group) {
  for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {
    if (std::uint64_t bytes = 0; Read(group / name) >> bytes) {
      limits.memory_bytes = std::min(limits.memory_bytes, bytes);
    }
  }
  std::int64_t quota = 0;
  std::int64_t period = 0;
  const bool stated =
      Read(group / "cpu.max") >> quota >> period ||
      (Read(group / "cpu.cfs_quota_us") >> quota && Read(group / "cpu.cfs_period_us") >> period);
  if (stated && quota > 0 && period > 0) {
    limits.cores = std::min<std::uint64_t>(limits.cores, (quota + period - 1) / period);
  }
}

}  // namespace

// A container may see its own group mounted as the top, so folders that are missing are passed by.
CgroupLimits ReadCgroupLimits(const fs::path& root) {
  CgroupLimits limits;
  std::istringstream lines = Read(root / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(lines, id, ':') &&
                                          std::getline(lines, controllers, ':') &&
                                          std::getline(lines, path);) {
    fs::path group = root / "sys/fs/cgroup" / controllers;
    Tighten(limits, group);
    for (const fs::path& part : fs::path(path).relative_path()) Tighten(limits, group /= part);
  }
  return limits;
}

}  // namespace neap::os
