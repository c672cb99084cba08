#include "os/held_folder.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdio>
#include <memory>

namespace neap::os {
namespace {

namespace fs = std::filesystem;

constexpr int kFolderFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;

}  // namespace

Result<HeldFolder> HeldFolder::Like(const Descriptor& opened, fs::path path) {
  Descriptor folder(openat(opened.get(), ".", kFolderFlags));
  if (!folder) return Refused("open the folder", path.native());
  return HeldFolder(std::move(folder), std::move(path));
}

std::string HeldFolder::Full(std::string_view name) const { return path_ / name; }

Descriptor HeldFolder::Below(const std::string& name) const {
  return Descriptor(openat(folder_.get(), name.empty() ? "." : name.c_str(), kFolderFlags));
}

Result<Descriptor> HeldFolder::Open(const std::string& name, int flags,
                                    const std::function<Result<>()>& make_way) const {
  const auto attempt = [&] { return openat(folder_.get(), name.c_str(), flags | O_CLOEXEC, 0600); };
  int number = attempt();
  // Not O_TRUNC, which would empty the old file under those who are reading it.
  if (number < 0 && errno == EEXIST && make_way) {
    NEAP_TRY(make_way());
    number = attempt();
  }
  if (number < 0) return Refused("open", Full(name));
  return Descriptor(number);
}

bool HeldFolder::Has(const std::string& name) const {
  struct stat status{};
  return fstatat(folder_.get(), name.c_str(), &status, 0) == 0;
}

Result<> HeldFolder::Rename(const std::string& from, const std::string& to) const {
  if (renameat(folder_.get(), from.c_str(), folder_.get(), to.c_str()) == 0) return {};
  return Refused("rename", Full(from));
}

Result<bool> HeldFolder::Exchange(const std::string& from, const std::string& to) const {
  const auto attempt = [&](unsigned flags) {
    return renameat2(folder_.get(), from.c_str(), folder_.get(), to.c_str(), flags) == 0;
  };
  if (attempt(RENAME_EXCHANGE)) return true;
  if (errno == ENOENT && attempt(RENAME_NOREPLACE)) return false;
  if (errno != EINVAL) return Refused("rename", Full(from));
  return Rename(from, to).map([] { return false; });
}

Result<> HeldFolder::Link(const std::string& from, const std::string& to) const {
  if (linkat(folder_.get(), from.c_str(), folder_.get(), to.c_str(), 0) == 0) return {};
  return Refused("make a hard link to", Full(from));
}

Result<> HeldFolder::Remove(const std::string& name) const {
  if (unlinkat(folder_.get(), name.c_str(), 0) == 0) return {};
  return Refused("remove", Full(name));
}

Result<> HeldFolder::Create(const std::string& name) const {
  fs::path made;
  for (const fs::path& part : fs::path(name)) {
    const fs::path parent = std::exchange(made, made / part);
    if (mkdirat(folder_.get(), made.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
      return Refused("create the folder", Full(name));
    }
    NEAP_TRY(Sync(parent));  // Even if it exists: whoever made it may have died before syncing.
  }
  return {};
}

Result<> HeldFolder::Sync(const std::string& name) const {
  const Descriptor folder = Below(name);
  if (!folder || fsync(folder.get()) != 0) return Refused("sync the folder", Full(name));
  return {};
}

Result<std::vector<io::FolderEntry>> HeldFolder::List(const std::string& name) const {
  Descriptor opened = Below(name);
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(opened ? fdopendir(opened.get()) : nullptr,
                                                   closedir);
  if (!folder) return Refused("list", Full(name));
  opened.Release();
  std::vector<io::FolderEntry> files;
  while (true) {
    errno = 0;
    const dirent* entry = readdir(folder.get());
    if (entry == nullptr) break;
    struct stat status{};
    if (fstatat(dirfd(folder.get()), entry->d_name, &status, 0) != 0 && errno != ENOENT) break;
    if (S_ISREG(status.st_mode)) files.push_back({entry->d_name, std::uint64_t(status.st_size)});
  }
  if (errno != 0) return Refused("list", Full(name));
  std::ranges::sort(files, {}, &io::FolderEntry::name);
  return files;
}

Result<bool> HeldFolder::Names(const std::string& name, const Descriptor& file) const {
  struct stat held{};
  struct stat named{};
  if (fstat(file.get(), &held) != 0) return Refused("look at", Full(name));
  if (fstatat(folder_.get(), name.c_str(), &named, 0) == 0) {
    return held.st_dev == named.st_dev && held.st_ino == named.st_ino;
  }
  if (errno == ENOENT || errno == ENOTDIR) return false;
  return Refused("look at", Full(name));
}

bool HeldFolder::Removed() const {
  struct stat status{};
  return fstat(folder_.get(), &status) == 0 && status.st_nlink == 0;
}

}  // namespace neap::os
