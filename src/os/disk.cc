#include "os/disk.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "base/pages.h"
#include "os/files.h"

namespace neap::os {
namespace {

namespace fs = std::filesystem;

struct Threads {
  explicit Threads(Runtime& runtime)
      : commit(runtime.AddPool("commit", 4)),
        read(runtime.AddPool("read", std::clamp<std::size_t>(4 * CoreCount(), 4, 32))),
        bulk(runtime.AddPool("bulk", std::clamp<std::size_t>(2 * CoreCount(), 4, 16),
                             Urgency::kBackground)),
        names(runtime.AddPool("names", 4, Urgency::kBackground)),
        removals(runtime.AddPool("removals", 4, Urgency::kBackground)) {}

  [[nodiscard]] ThreadPool& For(io::Lane lane) const {
    if (lane == io::Lane::kCommit) return commit;
    return lane == io::Lane::kRead ? read : bulk;
  }

  ThreadPool& commit;
  ThreadPool& read;
  ThreadPool& bulk;
  // Creating, renaming and syncing folders. Commits need these too, so they don't share `bulk`.
  ThreadPool& names;
  // Callers remove few files at a time. Behind a backlog in `bulk`, old files would go far more
  // slowly than new ones come, and the deleted data in them would outstay its deadline.
  ThreadPool& removals;
};

class File final : public io::File, public std::enable_shared_from_this<File> {
 public:
  File(Threads threads, Descriptor descriptor, std::string path)
      : threads_(threads), descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  // Closing a removed file frees its blocks, which takes too long for the loop.
  ~File() override {
    struct stat status{};
    if (fstat(descriptor_.get(), &status) != 0 || status.st_nlink > 0) return;
    auto last = std::make_shared<Descriptor>(std::move(descriptor_));
    threads_.removals.Submit([last] { *last = {}; }, [] {});
  }

  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane lane) override {
    return threads_.For(lane).Await([self = shared_from_this(), offset, size, lane] {
      std::optional<Bytes> direct;
      if (lane == io::Lane::kCold) direct = self->ReadDirect(offset, size);
      return direct ? Result<Bytes>(*std::move(direct)) : self->ReadNow(offset, size);
    });
  }

  std::optional<Bytes> ReadCached(std::uint64_t offset, std::size_t size) override {
    auto buffer = Allocate(size);
    const iovec target{buffer.get(), size};
    const ssize_t count = preadv2(descriptor_.get(), &target, 1, offset, RWF_NOWAIT);
    if (std::cmp_not_equal(count, size)) return std::nullopt;
    const std::string_view bytes(buffer.get(), size);
    return Bytes(std::move(buffer), bytes);
  }

  Task<Result<>> Write(std::uint64_t offset, Bytes bytes, io::Lane lane) override {
    return threads_.For(lane).Await(
        [self = shared_from_this(), offset, lane, bytes = std::move(bytes)] {
          return self->WriteThrough(offset, bytes.view(), lane);
        });
  }

  Task<Result<>> WriteAndSync(std::uint64_t offset, Bytes bytes, io::Lane lane) override {
    return threads_.For(lane).Await(
        [self = shared_from_this(), offset, lane, bytes = std::move(bytes)]() -> Result<> {
          NEAP_TRY(self->WriteNow(offset, bytes.view(), lane));
          if (fdatasync(self->descriptor_.get()) != 0) return Refused("sync", self->path_);
          return {};
        });
  }

  Task<std::uint64_t> Cut(std::uint64_t bytes) override {
    return threads_.removals.Await([self = shared_from_this(), bytes]() -> std::uint64_t {
      const int file = self->descriptor_.get();
      struct stat status{};
      if (fstat(file, &status) != 0 || status.st_nlink > 0 || !self->OpenOnlyHere()) return 0;
      const std::uint64_t size = status.st_size;
      // A cut inside a page would have the rest of that page written as zeros.
      const std::uint64_t left = (size - std::min(size, bytes)) / kPageBytes * kPageBytes;
      return ftruncate(file, left) == 0 ? left : 0;
    });
  }

 private:
  // The kernel grants a write lease only on a file that nobody else has open or mapped.
  [[nodiscard]] bool OpenOnlyHere() const {
    // If the lease is broken in its short life the signal would be SIGIO, which kills.
    if (fcntl(descriptor_.get(), F_SETSIG, SIGURG) != 0) return false;
    if (fcntl(descriptor_.get(), F_SETLEASE, F_WRLCK) != 0) return false;
    return fcntl(descriptor_.get(), F_SETLEASE, F_UNLCK) == 0;
  }

  static std::shared_ptr<char[]> Allocate(std::size_t size) {
    return std::make_shared_for_overwrite<char[]>(std::max<std::size_t>(size, 1));
  }

  [[nodiscard]] Result<Bytes> ReadNow(std::uint64_t offset, std::size_t size) const {
    auto buffer = Allocate(size);
    std::size_t filled = 0;
    while (filled < size) {
      const ssize_t count =
          pread(descriptor_.get(), buffer.get() + filled, size - filled, offset + filled);
      if (count < 0) return Refused("read", path_);
      if (count == 0) break;
      filled += count;
    }
    const std::string_view bytes(buffer.get(), filled);
    return Bytes(std::move(buffer), bytes);
  }

  // Only a saving, so a failure is left for an ordinary read to explain. Others may be reading
  // through `descriptor_`, so its flags must stay as they are.
  [[nodiscard]] std::optional<Bytes> ReadDirect(std::uint64_t offset, std::size_t size) const {
    const Descriptor direct(open(fmt::format("/proc/self/fd/{}", descriptor_.get()).c_str(),
                                 O_RDONLY | O_DIRECT | O_CLOEXEC));
    const std::size_t lead = offset % kPageBytes;
    const std::size_t whole = (lead + size + kPageBytes - 1) / kPageBytes * kPageBytes;
    std::shared_ptr<char> pages = AllocatePages(whole);
    if (std::cmp_less(pread(direct.get(), pages.get(), whole, offset - lead), lead + size)) {
      return std::nullopt;
    }
    const std::string_view bytes(pages.get() + lead, size);
    return Bytes(std::move(pages), bytes);
  }

  [[nodiscard]] Result<> WriteNow(std::uint64_t offset, std::string_view bytes,
                                  io::Lane lane) const {
    if (lane != io::Lane::kCold || offset % kPageBytes != 0 || bytes.size() % kPageBytes != 0) {
      return WriteAt(descriptor_, offset, bytes, path_);
    }
    // Filling the page cache, and emptying it later, costs several times what this copy does.
    std::shared_ptr<char> aligned;
    if (reinterpret_cast<std::uintptr_t>(bytes.data()) % kPageBytes != 0) {
      aligned = AllocatePages(bytes.size());
      bytes = {aligned.get(), bytes.copy(aligned.get(), bytes.size())};
    }
    fcntl(descriptor_.get(), F_SETFL, O_DIRECT);  // Only a saving, if the file system has it.
    Result<> written = WriteAt(descriptor_, offset, bytes, path_);
    fcntl(descriptor_.get(), F_SETFL, 0);
    return written;
  }

  // Dirty pages would reach the device later, all at once and out of turn.
  [[nodiscard]] Result<> WriteThrough(std::uint64_t offset, std::string_view bytes,
                                      io::Lane lane) const {
    constexpr unsigned kWriteAndWait =
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    NEAP_TRY(WriteNow(offset, bytes, lane));
    // An error that this reports, no later sync will.
    if (sync_file_range(descriptor_.get(), offset, bytes.size(), kWriteAndWait) == 0) return {};
    return Refused("write", path_);
  }

  const Threads threads_;
  Descriptor descriptor_;
  const std::string path_;
};

Result<std::vector<io::FolderEntry>> ListFiles(const std::string& path) {
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(opendir(path.c_str()), closedir);
  if (!folder) return Refused("list", path);
  std::vector<io::FolderEntry> files;
  while (true) {
    errno = 0;
    const dirent* entry = readdir(folder.get());
    if (entry == nullptr) break;
    struct stat status{};
    if (fstatat(dirfd(folder.get()), entry->d_name, &status, 0) != 0 && errno != ENOENT) break;
    if (S_ISREG(status.st_mode)) files.push_back({entry->d_name, std::uint64_t(status.st_size)});
  }
  if (errno != 0) return Refused("list", path);
  std::ranges::sort(files, {}, &io::FolderEntry::name);
  return files;
}

class Disk final : public io::Disk {
 public:
  Disk(Runtime& runtime, fs::path root, Descriptor lock)
      : threads_(runtime), root_(std::move(root)), lock_(std::move(lock)) {}

  Task<Result<std::shared_ptr<io::File>>> Create(std::string path) override {
    return OpenFile(threads_.names, std::move(path), O_RDWR | O_CREAT | O_EXCL);
  }

  Task<Result<std::shared_ptr<io::File>>> Open(std::string path) override {
    return OpenFile(threads_.read, std::move(path), O_RDONLY);
  }

  Task<Result<std::shared_ptr<io::File>>> Edit(std::string path) override {
    return OpenFile(threads_.read, std::move(path), O_RDWR);
  }

  Task<std::vector<Result<std::string>>> ReadFiles(std::vector<std::string> paths) override {
    for (std::string& path : paths) path = Full(path);
    return threads_.read.Await([paths = std::move(paths)] {
      std::vector<Result<std::string>> contents;
      std::ranges::transform(paths, std::back_inserter(contents), ReadFile);
      return contents;
    });
  }

  Task<Result<>> Rename(std::string from, std::string to) override {
    return threads_.names.Await([from = Full(from), to = Full(to)]() -> Result<> {
      if (rename(from.c_str(), to.c_str()) != 0) return Refused("rename", from);
      return {};
    });
  }

  Task<Result<>> Remove(std::string path) override {
    return threads_.removals.Await([path = Full(path)]() -> Result<> {
      if (unlink(path.c_str()) != 0) return Refused("remove", path);
      return {};
    });
  }

  Task<Result<>> CreateFolder(std::string path) override {
    return threads_.names.Await([path = Full(path)] { return CreatePrivateFolder(path); });
  }

  Task<Result<>> SyncFolder(std::string path) override {
    return threads_.names.Await([path = Full(path)] { return os::SyncFolder(path); });
  }

  Task<Result<std::vector<io::FolderEntry>>> List(std::string path) override {
    return threads_.bulk.Await([path = Full(path)] { return ListFiles(path); });
  }

  Task<Result<io::DiskSpace>> Space() override {
    return threads_.names.Await([root = root_.native()]() -> Result<io::DiskSpace> {
      struct statvfs status{};
      if (statvfs(root.c_str(), &status) != 0) return Refused("measure", root);
      return io::DiskSpace{status.f_bavail * status.f_frsize, status.f_blocks * status.f_frsize,
                           status.f_favail, status.f_files};
    });
  }

  [[nodiscard]] Oldest OldestCalls() const override {
    return {std::max(threads_.commit.OldestWork(), threads_.read.OldestWork()),
            std::max({threads_.bulk.OldestWork(), threads_.names.OldestWork(),
                      threads_.removals.OldestWork()})};
  }

 private:
  [[nodiscard]] std::string Full(std::string_view path) const {
    return fmt::format("{}/{}", root_.native(), path);
  }

  Task<Result<std::shared_ptr<io::File>>> OpenFile(ThreadPool& pool, std::string path, int flags) {
    return pool.Await(
        [threads = threads_, path = Full(path), flags]() -> Result<std::shared_ptr<io::File>> {
          const auto attempt = [&] { return open(path.c_str(), flags | O_CLOEXEC, 0600); };
          int number = attempt();
          // Not O_TRUNC, which would empty the old file under those who are reading it.
          if (number < 0 && errno == EEXIST && unlink(path.c_str()) == 0) number = attempt();
          if (number < 0) return Refused("open", path);
          return std::make_shared<File>(threads, Descriptor(number), path);
        });
  }

  const Threads threads_;
  const fs::path root_;
  const Descriptor lock_;
};

}  // namespace

Result<std::unique_ptr<io::Disk>> OpenDisk(Runtime& runtime, const fs::path& folder) {
  NEAP_TRY(CreatePrivateFolder(folder));
  NEAP_LET(Descriptor lock, LockFolder(folder));
  return std::make_unique<Disk>(runtime, fs::absolute(folder), std::move(lock));
}

}  // namespace neap::os
