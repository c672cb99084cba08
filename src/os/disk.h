// os/disk.h: a real folder as an io::Disk.
#pragma once

#include <filesystem>
#include <memory>

#include "io/disk.h"
#include "os/runtime.h"

namespace neap::os {

// Creates the folder if need be, and locks it against other processes until the disk is destroyed.
// The runtime must outlive the disk and its files.
Result<std::unique_ptr<io::Disk>> OpenDisk(Runtime& runtime, const std::filesystem::path& folder);

}  // namespace neap::os
