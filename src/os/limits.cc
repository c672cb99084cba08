#include "os/limits.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>

#include "os/cgroup.h"
#include "os/descriptor.h"

namespace neap::os {

void RaiseOpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  // Once a process has threads, each doubling of its table of descriptors holds up every open and
  // accept for about 30 ms. So grow it now.
  constexpr rlim_t kTableSize = 65'536;
  const int last = static_cast<int>(std::min(limit.rlim_max, kTableSize)) - 1;
  const Descriptor placeholder(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last));
}

std::uint64_t OpenFileLimit() { return sysconf(_SC_OPEN_MAX); }

std::uint64_t MemoryBytes() {
  const std::uint64_t machine = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return std::min(machine, ReadCgroupLimits().memory_bytes);
}

// The flag stops dumps to a pipe, which ignore the limit. The limit stops those that a machine with
// fs.suid_dumpable = 2 makes in spite of the flag.
void ForbidDumps() {
  prctl(PR_SET_DUMPABLE, 0);
  const rlimit none{};
  setrlimit(RLIMIT_CORE, &none);
}

}  // namespace neap::os
