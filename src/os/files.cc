#include "os/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <vector>

#include "os/descriptor.h"

namespace neap::os {

namespace fs = std::filesystem;

Result<std::string> ReadFile(const fs::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return Refused("read", path.native());
  return ReadAll(file, path.native());
}

Result<std::string> ReadAll(const Descriptor& file, std::string_view name) {
  std::string text;
  std::array<char, 4096> buffer{};
  while (const ssize_t count = read(file.get(), buffer.data(), buffer.size())) {
    if (count < 0) return Refused("read", name);
    text.append(buffer.data(), count);
  }
  return text;
}

Result<> WriteAt(const Descriptor& file, std::uint64_t offset, std::string_view bytes,
                 std::string_view name) {
  while (!bytes.empty()) {
    const ssize_t count = pwrite(file.get(), bytes.data(), bytes.size(), offset);
    if (count < 0) return Refused("write", name);
    bytes.remove_prefix(count);
    offset += count;
  }
  return {};
}

Result<> WritePrivateFile(const fs::path& path, std::string_view text) {
  std::string draft = path.native() + ".XXXXXX";
  const Descriptor file(mkostemp(draft.data(), O_CLOEXEC));
  if (!file) return Refused("write", path.native());
  Result<> written = WriteAt(file, 0, text, path.native());
  if (written && (fsync(file.get()) != 0 || rename(draft.c_str(), path.c_str()) != 0)) {
    written = Refused("write", path.native());
  }
  if (written) return SyncFolder(fs::absolute(path).parent_path());
  unlink(draft.c_str());
  return written;
}

Result<> CreatePrivateFolder(const fs::path& path) {
  const fs::path folder = fs::absolute(path);
  const fs::path parent = folder.parent_path();
  if (access(parent.c_str(), F_OK) != 0) NEAP_TRY(CreatePrivateFolder(parent));
  if (mkdir(folder.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return Refused("create the folder", folder.native());
  }
  // Even if it exists: whoever made it may have died before syncing.
  if (access(parent.c_str(), R_OK) == 0) return SyncFolder(parent);
  // A parent that may only be passed through can't be opened, but its file system can be synced.
  const Descriptor own(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!own || syncfs(own.get()) != 0) return Refused("sync the folder", folder.native());
  return {};
}

Result<> PrepareDataFolder(const fs::path& path) {
  NEAP_TRY(CreatePrivateFolder(path));
  std::vector<fs::path> folders{path};
  std::error_code error;  // What can't be listed fails the check below.
  for (const fs::directory_entry& entry : fs::directory_iterator(path, error)) {
    // A folder that is the root of a file system has this one, for root alone.
    if (entry.is_directory(error) && entry.path().filename() != "lost+found") {
      folders.push_back(entry.path());
    }
  }
  for (const fs::path& folder : folders) {
    if (access(folder.c_str(), R_OK | W_OK | X_OK) != 0)
      return Refused("write in", folder.native());
  }
  return {};
}

Result<Descriptor> LockFolder(const fs::path& path) {
  Descriptor folder(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder) return Refused("open the folder", path.native());
  if (flock(folder.get(), LOCK_EX | LOCK_NB) == 0) return folder;
  if (errno != EWOULDBLOCK) return Refused("lock the folder", path.native());
  return Fail(ErrorKind::kUnavailable, "another process is using the folder {}", path.native());
}

Result<> SyncFolder(const fs::path& path) {
  const Descriptor folder(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || fsync(folder.get()) != 0) return Refused("sync the folder", path.native());
  return {};
}

}  // namespace neap::os
