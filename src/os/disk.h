// os/disk.h: a real folder as an io::Disk.
#pragma once

#include <filesystem>
#include <memory>

#include "io/disk.h"
#include "os/custody.h"
#include "os/runtime.h"
#include "os/subfolder.h"

namespace neap::os {

// Creates the folder if need be, and locks it against other processes until the disk is destroyed.
// The runtime must outlive the disk and its files. Given `signing`, it changes no file that another
// program has put there: see custody.h. CheckInPlace keeps the note on `watched`.
Result<std::unique_ptr<io::Disk>> OpenDisk(Runtime& runtime, const std::filesystem::path& folder,
                                           const Signing& signing = {},
                                           std::optional<Subfolder> watched = {});

}  // namespace neap::os
