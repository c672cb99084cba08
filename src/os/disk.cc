#include "os/disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <mutex>

#include "base/ids.h"
#include "base/pages.h"
#include "os/call_ages.h"
#include "os/files.h"
#include "os/ring.h"

namespace neap::os {
namespace {

namespace fs = std::filesystem;

// Of the files that are open only for reading, on all disks.
std::atomic<std::uint64_t> open_bytes;  // NOLINT(*-avoid-non-const-global-variables)

// In a ring, a read through the page cache copies on the loop's thread.
constexpr std::size_t kMostRingBytes = 512 * kKiB;

struct Threads {
  Threads(Runtime& runtime, std::uint64_t memory)
      : loop(runtime),
        memory_bytes(memory),
        commit(runtime.AddPool("commit", 4, Urgency::kCritical)),
        read(runtime.AddPool("read", std::clamp<std::size_t>(4 * CoreCount(), 4, 32))),
        bulk(runtime.AddPool("bulk", std::clamp<std::size_t>(2 * CoreCount(), 4, 16),
                             Urgency::kBackground)),
        names(runtime.AddPool("names", 16, Urgency::kBackground)),
        removals(runtime.AddPool("removals", 16, Urgency::kBackground)) {}

  [[nodiscard]] ThreadPool& For(io::Lane lane) const {
    if (lane == io::Lane::kCommit) return commit;
    return lane == io::Lane::kRead ? read : bulk;
  }

  Runtime& loop;
  std::uint64_t memory_bytes;
  std::shared_ptr<CallAges> in_rings = std::make_shared<CallAges>();
  ThreadPool& commit;
  ThreadPool& read;
  ThreadPool& bulk;
  // Creating, renaming and syncing folders. Commits need these too, so they don't share `bulk`.
  ThreadPool& names;
  // Callers remove few files at a time. Behind a backlog in `bulk`, old files would go far more
  // slowly than new ones come, and the deleted data in them would outstay its deadline.
  ThreadPool& removals;
};

// Work on the disk's threads may outlast the disk.
using Root = std::shared_ptr<Custody>;

class File final : public io::File, public std::enable_shared_from_this<File> {
 public:
  File(Threads threads, Custody::Opened opened, Root root, std::string name, bool read_only)
      : threads_(std::move(threads)),
        read_only_(read_only),
        opened_(std::move(opened)),
        root_(std::move(root)),
        name_(std::move(name)) {
    struct stat status{};
    if (!read_only_ || fstat(descriptor_.get(), &status) != 0) return;
    counted_bytes_ = status.st_size;
    open_bytes += counted_bytes_;
    if (outgrown()) OpenDirect();
  }

  // Closing a removed file frees its blocks, which takes too long for the loop.
  ~File() override {
    open_bytes -= counted_bytes_;
    direct_ = {};
    struct stat status{};
    if (fstat(descriptor_.get(), &status) != 0 || status.st_nlink > 0) return;
    auto last = std::make_shared<Descriptor>(std::move(descriptor_));
    threads_.removals.Submit([last] { *last = {}; }, [] {});
  }

  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane lane) override {
    return lane == io::Lane::kRead && size <= kMostRingBytes
               ? ReadPromptly(shared_from_this(), offset, size)
               : ReadOnThread(offset, size, lane);
  }

  Task<std::optional<Bytes>> TryRead(io::Runtime& loop, std::uint64_t offset,
                                     std::size_t size) override {
    const Tried tried = co_await ReadInRing(dynamic_cast<Runtime&>(loop), offset, size);
    co_return tried && *tried ? std::optional(**tried) : std::nullopt;
  }

  std::optional<Bytes> ReadCached(std::uint64_t offset, std::size_t size) override {
    // To ask is to have the kernel find pages for them, and start reading.
    if (outgrown() && direct_unit_ != 0) return std::nullopt;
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

  Task<bool> Displaced() override {
    return threads_.read.Await([self = shared_from_this()] {
      return !self->root_->folder().Names(self->name_, self->descriptor_).value_or(true);
    });
  }

 private:
  // Absent if the read has to be made in another way.
  using Tried = std::optional<Result<Bytes>>;

  // Whole units of a file, which cover the bytes that are wanted.
  struct Span {
    Span(std::uint64_t from, std::size_t size, std::size_t unit)
        : lead(from % unit), offset(from - lead), whole((lead + size + unit - 1) / unit * unit) {}

    std::size_t lead;
    std::uint64_t offset;
    std::size_t whole;
  };

  [[nodiscard]] bool outgrown() const { return open_bytes / 2 > threads_.memory_bytes; }

  static Task<Result<Bytes>> ReadPromptly(std::shared_ptr<File> self, std::uint64_t offset,
                                          std::size_t size) {
    if (Tried tried = co_await self->ReadInRing(self->threads_.loop.OfCaller(), offset, size)) {
      co_return *std::move(tried);
    }
    co_return co_await self->ReadOnThread(offset, size, io::Lane::kRead);
  }

  Task<Tried> ReadInRing(Runtime& loop, std::uint64_t offset, std::size_t size) {
    Ring* const ring = loop.ring();
    const bool direct = outgrown() && !never_direct_;
    // Opening may wait for the disk, so a thread does that.
    if (ring == nullptr || (direct && direct_unit_ == 0)) co_return std::nullopt;
    const Span span(offset, size, direct ? direct_unit_.load() : 1);
    const std::shared_ptr<char> buffer = AllocatePages(span.whole);
    const Promise<int> outcome;
    ring->Add({(direct ? direct_ : descriptor_).get(),
               span.offset,
               {buffer.get(), span.whole},
               [self = shared_from_this(), buffer, outcome,
                call = threads_.in_rings->Begin()](int count) {
                 self->threads_.in_rings->End(call);
                 outcome.Set(count);
               }});
    const int count = co_await outcome.Get();
    if (std::cmp_greater_equal(count, span.lead + size)) {
      co_return Bytes(buffer, {buffer.get() + span.lead, size});
    }
    // Any other error may be the ring's own, and must not condemn the file.
    if (count != -EIO) co_return std::nullopt;
    errno = EIO;
    co_return Refused("read", path_);
  }

  Task<Result<Bytes>> ReadOnThread(std::uint64_t offset, std::size_t size, io::Lane lane) {
    const bool direct = lane == io::Lane::kCold || lane == io::Lane::kDevice ||
                        (lane == io::Lane::kRead && outgrown());
    return threads_.For(lane).Await([self = shared_from_this(), offset, size, lane, direct] {
      Tried tried = direct ? self->ReadDirect(offset, size) : std::nullopt;
      if (tried && (*tried || lane == io::Lane::kDevice)) return *std::move(tried);
      return self->ReadNow(offset, size);
    });
  }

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

  // Others may be reading through `descriptor_`, so its flags must stay as they are.
  [[nodiscard]] Descriptor Reopen() const {
    return Descriptor(open(fmt::format("/proc/self/fd/{}", descriptor_.get()).c_str(),
                           O_RDONLY | O_DIRECT | O_CLOEXEC));
  }

  void OpenDirect() {
    if (direct_unit_ != 0 || never_direct_) return;
    const std::lock_guard lock(opening_);
    if (direct_) return;
    direct_ = Reopen();
    never_direct_ = !direct_ && errno != EMFILE && errno != ENFILE;
    if (!direct_) return;
    std::size_t unit = kPageBytes;
#ifdef STATX_DIOALIGN
    struct statx status{};
    if (statx(direct_.get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &status) == 0 &&
        status.stx_dio_offset_align != 0) {
      unit = status.stx_dio_offset_align;
    }
#endif
    direct_unit_ = unit;
  }

  // Absent if the file system can't bypass the page cache.
  [[nodiscard]] Tried ReadDirect(std::uint64_t offset, std::size_t size) {
    OpenDirect();
    // A second descriptor that stayed open would keep Cut from freeing anything.
    const Descriptor passing = read_only_ ? Descriptor() : Reopen();
    const Descriptor& direct = direct_unit_ != 0 ? direct_ : passing;
    struct stat status{};
    if (!direct || fstat(direct.get(), &status) != 0) return std::nullopt;
    if (std::cmp_greater_equal(offset, status.st_size)) return Bytes();
    size = std::min<std::uint64_t>(size, status.st_size - offset);
    const auto [lead, start, whole] = Span(offset, size, kPageBytes);
    std::shared_ptr<char> pages = AllocatePages(whole);
    const ssize_t count = pread(direct.get(), pages.get(), whole, start);
    if (count < 0 && errno != EINVAL) return Refused("read", path_);
    if (std::cmp_less(count, lead + size)) return std::nullopt;
    const std::string_view bytes(pages.get() + lead, size);
    return Bytes(std::move(pages), bytes);
  }

  [[nodiscard]] Result<> WriteNow(std::uint64_t offset, std::string_view bytes,
                                  io::Lane lane) const {
    NEAP_TRY(root_->CheckMayWrite(name_, opened_));
    NEAP_TRY(WriteUnchecked(offset, bytes, lane));
    if (offset == 0) root_->NoteHead(opened_, bytes);
    return {};
  }

  [[nodiscard]] Result<> WriteUnchecked(std::uint64_t offset, std::string_view bytes,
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
    if (errno == ENOSYS) return {};  // Some sandboxes lack it, and it only sets the pace.
    return Refused("write", path_);
  }

  const Threads threads_;
  const bool read_only_;
  Custody::Opened opened_;
  Descriptor& descriptor_ = opened_.descriptor;
  const Root root_;
  const std::string name_;
  const std::string path_ = root_->folder().Full(name_);
  std::uint64_t counted_bytes_ = 0;  // In `open_bytes`.

  // The same file, past the page cache. It may be used once its unit is set.
  std::mutex opening_;
  Descriptor direct_;
  std::atomic<std::size_t> direct_unit_ = 0;  // What its reads must be multiples of.
  std::atomic<bool> never_direct_ = !read_only_;
};

struct Locked {
  Descriptor lock;
  Root root;
};

Result<Locked> Lock(const fs::path& folder, const Signing& signing) {
  NEAP_TRY(CreatePrivateFolder(folder));
  NEAP_LET(Descriptor lock, LockFolder(folder));
  NEAP_LET(HeldFolder root, HeldFolder::Like(lock, fs::absolute(folder)));
  auto custody = std::make_shared<Custody>(std::move(root), signing);
  NEAP_TRY(custody->CheckNoNote());
  return Locked{std::move(lock), std::move(custody)};
}

// Returns the folder to go on in, if that is a new one.
Result<std::optional<Locked>> Relocate(const Custody& custody) {
  if (const Result<> unmixed = custody.CheckUnmixed(); !unmixed) {
    return Fail(ErrorKind::kNotFound, "{}", unmixed.error().message);
  }
  const HeldFolder& root = custody.folder();
  NEAP_LET(const bool in_place, root.InPlace());
  if (in_place) return std::nullopt;
  std::error_code error;
  const bool vacant =
      fs::is_empty(root.path(), error) || error == std::errc::no_such_file_or_directory;
  if (root.Removed() && vacant) {
    Result<Locked> remade = Lock(root.path(), custody.signing());
    if (!remade) return Fail(ErrorKind::kSystem, "{}", remade.error().message);
    return *std::move(remade);
  }
  return Fail(ErrorKind::kNotFound,
              "{} is no longer the folder that was opened: something has been mounted, unmounted, "
              "moved or linked there. Restart to use what is there now",
              root.path().native());
}

class Disk final : public io::Disk {
 public:
  Disk(Runtime& runtime, Locked locked, std::vector<Subfolder> watched, std::uint64_t memory_bytes)
      : threads_(runtime, memory_bytes), locked_(std::move(locked)), watched_(std::move(watched)) {}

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
    return threads_.read.Await([root = this->root(), paths = std::move(paths)] {
      std::vector<Result<std::string>> contents;
      contents.reserve(paths.size());
      for (const std::string& path : paths) contents.push_back(root->Read(path));
      return contents;
    });
  }

  Task<Result<>> Rename(std::string from, std::string to) override {
    return threads_.names.Await([root = this->root(), from, to] { return root->Rename(from, to); });
  }

  Task<Result<>> Link(std::string from, std::string to) override {
    return threads_.names.Await([root = this->root(), from, to] { return root->Link(from, to); });
  }

  Task<Result<>> Remove(std::string path) override {
    return threads_.removals.Await([root = this->root(), path] { return root->Remove(path); });
  }

  Task<Result<>> CreateFolder(std::string path) override {
    return threads_.names.Await(
        [root = this->root(), path] { return root->folder().Create(path); });
  }

  Task<Result<>> SyncFolder(std::string path) override {
    return threads_.names.Await([root = this->root(), path] { return root->folder().Sync(path); });
  }

  Task<Result<std::vector<io::FolderEntry>>> List(std::string path) override {
    return threads_.bulk.Await([root = this->root(), path] { return root->List(path); });
  }

  Task<Result<io::DiskSpace>> Space() override {
    return threads_.names.Await(
        [root = this->root()->folder().path().native()]() -> Result<io::DiskSpace> {
          struct statvfs status{};
          if (statvfs(root.c_str(), &status) != 0) return Refused("measure", root);
          return io::DiskSpace{status.f_bavail * status.f_frsize, status.f_blocks * status.f_frsize,
                               status.f_favail, status.f_files};
        });
  }

  [[nodiscard]] Oldest OldestCalls() const override {
    return {std::max({threads_.commit.OldestWork(), threads_.read.OldestWork(),
                      threads_.in_rings->Oldest()}),
            std::max({threads_.bulk.OldestWork(), threads_.names.OldestWork(),
                      threads_.removals.OldestWork()})};
  }

  Task<Result<>> CheckInPlace() override {
    const Root root = this->root();
    auto remade = co_await threads_.read.Await([root, watched = watched_] {
      if (!watched.empty() && root->CheckUnmixed()) {
        for (const Subfolder& one : watched) std::ignore = NoteWhetherReplaced(root->folder(), one);
      }
      return Relocate(*root);
    });
    const std::lock_guard lock(mutex_);
    if (root != locked_.root) co_return {};  // Another call has made it anew meanwhile.
    if (!remade) co_return Failure(remade.error());
    if (*remade) locked_ = std::move(**remade);
    co_return {};
  }

 private:
  [[nodiscard]] Root root() const {
    const std::lock_guard lock(mutex_);
    return locked_.root;
  }

  Task<Result<std::shared_ptr<io::File>>> OpenFile(ThreadPool& pool, std::string path, int flags) {
    return pool.Await([threads = threads_, root = this->root(), path = std::move(path),
                       flags]() -> Result<std::shared_ptr<io::File>> {
      NEAP_LET(Custody::Opened file, root->Open(path, flags));
      return std::make_shared<File>(threads, std::move(file), root, path, flags == O_RDONLY);
    });
  }

  const Threads threads_;
  mutable std::mutex mutex_;
  Locked locked_;
  const std::vector<Subfolder> watched_;
};

}  // namespace

Result<std::unique_ptr<io::Disk>> OpenDisk(Runtime& runtime, const fs::path& folder,
                                           const Signing& signing, std::vector<Subfolder> watched,
                                           std::uint64_t memory_bytes) {
  NEAP_LET(Locked locked, Lock(folder, signing));
  // Before anyone reads the notes. The folder may yet turn out to be a stranger's.
  for (const Subfolder& one : watched)
    std::ignore = NoteWhetherReplaced(locked.root->folder(), one, /*may_write=*/false);
  return std::make_unique<Disk>(runtime, std::move(locked), std::move(watched), memory_bytes);
}

}  // namespace neap::os
