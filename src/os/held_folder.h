// os/held_folder.h: blocking calls inside a folder that is held by its descriptor.
//
// A path would follow whatever is later mounted, moved or linked into the folder's place, and a
// host would then write its own state over another folder's. These calls never leave the one that
// was opened. Any thread may make them.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "io/disk.h"
#include "os/descriptor.h"

namespace neap::os {

class HeldFolder {
 public:
  // The same folder as `opened`, with no share in its lock. `path` is absolute.
  static Result<HeldFolder> Like(const Descriptor& opened, std::filesystem::path path);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  // For errors.
  [[nodiscard]] std::string Full(std::string_view name) const;

  // With O_EXCL, `make_way` is called to remove a file that has the name.
  [[nodiscard]] Result<Descriptor> Open(const std::string& name, int flags,
                                        const std::function<Result<>()>& make_way = nullptr) const;
  // False too if that can't be told.
  [[nodiscard]] bool Has(const std::string& name) const;
  [[nodiscard]] Result<> Rename(const std::string& from, const std::string& to) const;
  // The same, but a file that had the name `to` takes the name `from`. Returns whether one did. On
  // a file system that can't do that, it is removed instead.
  [[nodiscard]] Result<bool> Exchange(const std::string& from, const std::string& to) const;
  [[nodiscard]] Result<> Link(const std::string& from, const std::string& to) const;
  [[nodiscard]] Result<> Remove(const std::string& name) const;
  // These three take the name of a folder below, or none for this one.
  [[nodiscard]] Result<> Create(const std::string& name) const;
  [[nodiscard]] Result<> Sync(const std::string& name) const;
  [[nodiscard]] Result<std::vector<io::FolderEntry>> List(const std::string& name) const;

  // Whether the name still leads to that file, and the folder's own path to the folder.
  [[nodiscard]] Result<bool> Names(const std::string& name, const Descriptor& file) const;
  [[nodiscard]] Result<bool> InPlace() const { return Names(path_, folder_); }
  [[nodiscard]] bool Removed() const;

 private:
  HeldFolder(Descriptor folder, std::filesystem::path path)
      : folder_(std::move(folder)), path_(std::move(path)) {}

  [[nodiscard]] Descriptor Below(const std::string& name) const;

  Descriptor folder_;
  std::filesystem::path path_;
};

}  // namespace neap::os
