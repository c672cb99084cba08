// os/temporary_folder.h: a private folder, usually under $TMPDIR, removed with all that it holds.
#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>
#include <utility>

#include "os/descriptor.h"

namespace neap::os {

class TemporaryFolder {
 public:
  static Result<TemporaryFolder> Create(const std::string& prefix) {
    std::string path = std::filesystem::temp_directory_path() / (prefix + "-XXXXXX");
    if (mkdtemp(path.data()) == nullptr) return Refused("create", path);
    return TemporaryFolder(path);
  }

  // For one that its user creates, in a place of its choice.
  static TemporaryFolder At(std::filesystem::path path) { return TemporaryFolder(std::move(path)); }

  TemporaryFolder(TemporaryFolder&& other) noexcept : path_(std::exchange(other.path_, {})) {}
  ~TemporaryFolder() {
    std::error_code ignored;
    if (!path_.empty()) std::filesystem::remove_all(path_, ignored);
  }

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  explicit TemporaryFolder(std::filesystem::path path) : path_(std::move(path)) {}

  std::filesystem::path path_;
};

}  // namespace neap::os
