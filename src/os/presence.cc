#include "os/presence.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include "base/checksum.h"
#include "os/files.h"

namespace neap::os {

std::uint64_t BootId() {
  const Result<std::string> boot = ReadFile("/proc/sys/kernel/random/boot_id");
  struct stat network{};
  return boot && stat("/proc/self/ns/net", &network) == 0 ? Checksum(*boot, network.st_ino) : 0;
}

std::uint64_t PlaceOf(const std::filesystem::path& folder) {
  struct statx status{};
  struct statvfs system{};
  if (statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0 ||
      statvfs(folder.c_str(), &system) != 0) {
    return 0;
  }
  const statx_timestamp born =
      (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : statx_timestamp{};
  // The roots of two file systems may have the same number and no exact birth. Otherwise the file
  // system's id is left out, since XFS takes it from the device, which a reboot may renumber.
  return Checksum(fmt::format("{} {} {} {} {}", ReadFile("/etc/machine-id").value_or(""),
                              status.stx_ino, born.tv_sec, born.tv_nsec,
                              born.tv_nsec == 0 ? system.f_fsid : 0));
}

}  // namespace neap::os
