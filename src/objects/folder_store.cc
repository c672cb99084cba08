#include "objects/folder_store.h"

#include <fcntl.h>

#include <algorithm>

#include "base/check.h"
#include "os/files.h"
#include "os/thread_pool.h"

namespace neap::objects {
namespace {

namespace fs = std::filesystem;
using Listing = io::ObjectStore::Listing;

constexpr std::size_t kThreads = 8;

Result<> CheckRoot(const fs::path& root) {
  if (access((root / ".").c_str(), F_OK) == 0) return {};
  const bool absent = errno == ENOENT || errno == ENOTDIR;
  return Fail(absent ? ErrorKind::kInvalid : ErrorKind::kUnavailable, "{}",
              os::Refused("use the folder", root.native()).value().message);
}

// The error is `kind` unless it only says that something is absent.
template <class T>
Result<T> As(ErrorKind kind, Result<T> result) {
  if (!result && result.error().kind != ErrorKind::kNotFound) result.error().kind = kind;
  return result;
}

Result<> CreateFolderOf(const fs::path& root, const fs::path& name) {
  NEAP_TRY(CheckRoot(root));
  fs::path folder = root;
  for (const fs::path& segment : name.parent_path()) {
    folder /= segment;
    NEAP_TRY(As(ErrorKind::kUnavailable, os::CreatePrivateFolder(folder)));
  }
  return {};
}

Result<> PutNow(const fs::path& root, const fs::path& name, const Bytes& bytes) {
  NEAP_TRY(CreateFolderOf(root, name));
  return As(ErrorKind::kUnknown, os::WritePrivateFile(root / name, bytes.view()));
}

Result<std::optional<std::string>> ReserveNow(const fs::path& root, const fs::path& name) {
  NEAP_TRY(CreateFolderOf(root, name));
  if (access((root / name).c_str(), F_OK) == 0) return std::nullopt;
  std::string draft = (root / name).native() + ".XXXXXX";
  if (const os::Descriptor file(mkostemp(draft.data(), O_CLOEXEC)); file) return draft;
  return Fail(ErrorKind::kUnavailable, "{}", os::Refused("write", draft).value().message);
}

// A draft that has been deleted can't be opened, or else can't be renamed.
Result<> FillNow(const fs::path& path, const std::string& draft, const Bytes& bytes) {
  const os::Descriptor file(open(draft.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file) return os::Refused("write", path.native());
  Result<> written = os::WriteAt(file, 0, bytes.view(), path.native());
  if (written && (fsync(file.get()) != 0 || rename(draft.c_str(), path.c_str()) != 0))
    written = os::Refused("write", path.native());
  if (written) return os::SyncFolder(path.parent_path());
  unlink(draft.c_str());
  return written;
}

Result<Bytes> GetNow(const fs::path& root, const fs::path& name) {
  Result<std::string> bytes = As(ErrorKind::kUnavailable, os::ReadFile(root / name));
  if (!bytes) NEAP_TRY(CheckRoot(root));
  return std::move(bytes).map([](std::string text) { return Bytes(std::move(text)); });
}

Result<Listing> ListNow(const fs::path& root, const fs::path& folder) {
  Listing listing;
  std::error_code error;
  for (fs::directory_iterator entry(root / folder, error), end; !error && entry != end;) {
    const bool is_folder = entry->is_directory(error);
    const std::uint64_t size_bytes = error || is_folder ? 0 : entry->file_size(error);
    if (error && error != std::errc::no_such_file_or_directory) break;
    if (is_folder) {
      listing.folders.push_back(entry->path().filename());
    } else if (!error) {  // Or else it has just been deleted.
      listing.objects.push_back({entry->path().filename(), size_bytes});
    }
    entry.increment(error);
  }
  NEAP_TRY(CheckRoot(root));
  if (error && error != std::errc::no_such_file_or_directory) {
    return Fail(ErrorKind::kUnavailable, "cannot list {}: {}", (root / folder).native(),
                error.message());
  }
  std::ranges::sort(listing.objects, {}, &io::ObjectStore::Object::name);
  std::ranges::sort(listing.folders);
  return listing;
}

Result<> DeleteNow(const fs::path& root, const fs::path& name) {
  const fs::path path = root / name;
  if (unlink(path.c_str()) != 0 && errno != ENOENT)
    return As<void>(ErrorKind::kUnknown, os::Refused("remove", path.native()));
  // Even if it was absent: whoever removed it may have died before syncing.
  Result<> synced = As(ErrorKind::kUnknown, os::SyncFolder(path.parent_path()));
  return synced || synced.error().kind != ErrorKind::kNotFound ? synced : CheckRoot(root);
}

class FolderStore final : public io::ObjectStore {
 public:
  FolderStore(os::Runtime& runtime, fs::path root)
      : threads_(runtime.AddPool("objects", kThreads, os::Urgency::kBackground)),
        root_(std::move(root)) {}

  Task<Result<>> Put(std::string name, Bytes bytes) override {
    NEAP_CHECK(io::IsObjectName(name) && bytes.size() <= kMostObjectBytes);
    return threads_.Await([root = root_, name, bytes] { return PutNow(root, name, bytes); });
  }
  Task<Result<std::optional<std::string>>> Reserve(std::string name) override {
    NEAP_CHECK(io::IsObjectName(name));
    return threads_.Await([root = root_, name] { return ReserveNow(root, name); });
  }
  Task<Result<>> Fill(std::string name, std::string reservation, Bytes bytes) override {
    NEAP_CHECK(bytes.size() > kReservationBytes && bytes.size() <= kMostObjectBytes);
    return threads_.Await([path = root_ / name, reservation, bytes] {
      return As(ErrorKind::kUnknown, FillNow(path, reservation, bytes));
    });
  }
  Task<Result<Bytes>> Get(std::string name) override {
    NEAP_CHECK(io::IsObjectName(name));
    return threads_.Await([root = root_, name] { return GetNow(root, name); });
  }
  Task<Result<Listing>> List(std::string folder) override {
    NEAP_CHECK(folder.empty() || io::IsObjectName(folder));
    return threads_.Await([root = root_, folder] { return ListNow(root, folder); });
  }
  Task<Result<>> Delete(std::string name) override {
    NEAP_CHECK(io::IsObjectName(name));
    return threads_.Await([root = root_, name] { return DeleteNow(root, name); });
  }
  Task<Result<bool>> KeepsVersions() override {
    return threads_.Await([root = root_] { return CheckRoot(root).map([] { return false; }); });
  }

 private:
  os::ThreadPool& threads_;
  const fs::path root_;
};

}  // namespace

std::unique_ptr<io::ObjectStore> OpenFolderStore(os::Runtime& runtime, fs::path root) {
  return std::make_unique<FolderStore>(runtime, std::move(root));
}

}  // namespace neap::objects
