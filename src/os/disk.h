// os/disk.h: a real folder as an io::Disk.
#pragma once

#include <filesystem>
#include <memory>

#include "io/disk.h"
#include "os/custody.h"
#include "os/limits.h"
#include "os/runtime.h"
#include "os/subfolder.h"

namespace neap::os {

// Creates the folder if need be, and locks it against other processes until the disk is destroyed.
// The runtime must outlive the disk and its files. Given `signing`, it changes no file that another
// program has put there: see custody.h. CheckInPlace keeps the notes on `watched`.
//
// While the process has more than twice `memory_bytes` of files open for reading, tenants' reads
// pass the page cache by. It would seldom have their bytes, and costs more to fill than the read
// does.
Result<std::unique_ptr<io::Disk>> OpenDisk(Runtime& runtime, const std::filesystem::path& folder,
                                           const Signing& signing = {},
                                           std::vector<Subfolder> watched = {},
                                           std::uint64_t memory_bytes = MemoryBytes());

}  // namespace neap::os
