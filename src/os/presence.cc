#include "os/presence.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/un.h>

#include "base/checksum.h"
#include "os/files.h"

namespace neap::os {
namespace {

// Nothing listens on it. An abstract name is in no file system, and is free once its socket closes.
Descriptor Hold(std::uint64_t token) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "neap-{:016x}", token);
  Descriptor held(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!held || bind(held.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) {
    return {};
  }
  return held;
}

}  // namespace

Presence::Presence(std::uint64_t token) : token_(token), socket_(Hold(token)) {
  const Result<std::string> boot = ReadFile("/proc/sys/kernel/random/boot_id");
  struct stat network{};
  if (socket_ && boot && stat("/proc/self/ns/net", &network) == 0) {
    kernel_ = Checksum(*boot, network.st_ino);
  }
}

bool Presence::MayLive(std::uint64_t token) { return !Hold(token); }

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
