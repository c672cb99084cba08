// os/files.h: small files read and written whole, such as settings. These calls block.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace neap::os {

Result<std::string> ReadFile(const std::filesystem::path& path);

// Replaces the file atomically and durably. Only its owner may read it.
Result<> WritePrivateFile(const std::filesystem::path& path, std::string_view text);

// Creates the folder, for its owner alone, and any missing parents. Durable on return.
Result<> CreatePrivateFolder(const std::filesystem::path& path);

// Makes the names in a folder durable.
Result<> SyncFolder(const std::filesystem::path& path);

}  // namespace neap::os
