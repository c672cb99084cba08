// os/files.h: blocking calls on files, for settings and for the disk's threads.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"
#include "os/descriptor.h"

namespace neap::os {

Result<std::string> ReadFile(const std::filesystem::path& path);

// The rest of an open file. `name` is for the error.
Result<std::string> ReadAll(const Descriptor& file, std::string_view name);

// Writes all of `bytes`. `name` is for the error.
Result<> WriteAt(const Descriptor& file, std::uint64_t offset, std::string_view bytes,
                 std::string_view name);

// Replaces the file atomically and durably. Only its owner may read it.
Result<> WritePrivateFile(const std::filesystem::path& path, std::string_view text);

// Creates the folder, for its owner alone, and any missing parents. Durable on return.
Result<> CreatePrivateFolder(const std::filesystem::path& path);

// Creates a node's data folder if need be, and checks that this process may write there and in each
// folder directly below.
Result<> PrepareDataFolder(const std::filesystem::path& path);

// Keeps other processes that ask the same out of a folder, for as long as the result lives.
Result<Descriptor> LockFolder(const std::filesystem::path& path);

// Makes the names in a folder durable.
Result<> SyncFolder(const std::filesystem::path& path);

}  // namespace neap::os
