#include "sim/disk.h"

#include <algorithm>
#include <utility>

#include "base/rare.h"

namespace neap::sim {
namespace {

// The root is "", and no folder ends in a slash.
std::string AsFolder(std::string path) {
  if (path.ends_with('/')) path.pop_back();
  return path == "." ? "" : path;
}

Failure Missing(const std::string& path) {
  return Fail(ErrorKind::kNotFound, "{}: No such file or directory", path);
}

Failure Broken(const std::string& path) {
  return Fail(ErrorKind::kSystem, "{}: Input/output error", path);
}

}  // namespace

// The work is done even if the caller is cancelled, but not if its process ends.
template <class Work>
Task<std::invoke_result_t<Work>> Disk::Later(Latency latency, Work work) {
  const Promise<std::invoke_result_t<Work>> outcome;
  const Duration now = runtime_.timeline().now();
  const Duration stall = std::max(stalled_until_ - now, 0us);
  if (now >= stuck_until_) stuck_since_ = now;
  stuck_until_ = std::max(stuck_until_, now + stall);
  runtime_.AfterOn(runtime_.calling_loop(), stall + latency.Draw(random_),
                   [outcome, work = std::move(work)] { outcome.Set(work()); });
  co_return co_await outcome.Get();
}

class Disk::File final : public io::File, public std::enable_shared_from_this<File> {
 public:
  File(Disk& disk, std::string path, std::shared_ptr<Inode> inode, bool writable)
      : disk_(disk), path_(std::move(path)), inode_(std::move(inode)), writable_(writable) {
    ++disk_.open_files_;
    ++inode_->openings;
  }
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() override {
    --disk_.open_files_;
    --inode_->openings;
  }

  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane lane) override {
    return Later(disk_.conditions_.latency, [=, this]() -> Result<Bytes> {
      if (disk_.Fails(disk_.conditions_.read_error_chance, path_)) {
        Rare<"sim: read failed">();
        return Broken(path_);
      }
      return Copy(lane == io::Lane::kDevice ? inode_->uncached() : inode_->cached(), offset, size);
    });
  }

  std::optional<Bytes> ReadCached(std::uint64_t offset, std::size_t size) override {
    if (offset + size > inode_->cached().size()) return std::nullopt;
    if (disk_.Fails(disk_.conditions_.read_error_chance, path_)) return std::nullopt;
    if (!disk_.random_.Chance(disk_.conditions_.cache_hit_chance)) return std::nullopt;
    disk_.cached_read_bytes_ += size;
    return Copy(inode_->cached(), offset, size);
  }

  Task<std::optional<Bytes>> TryRead(io::Runtime& /*loop*/, std::uint64_t offset,
                                     std::size_t size) override {
    const Result<Bytes> bytes = co_await Read(offset, size, io::Lane::kRead);
    co_return bytes && bytes->size() == size ? std::optional(*bytes) : std::nullopt;
  }

  Task<Result<>> Write(std::uint64_t offset, Bytes bytes, io::Lane) override {
    return Later(disk_.conditions_.latency, [=, this] { return WriteNow(offset, bytes.view()); });
  }

  Task<Result<>> WriteAndSync(std::uint64_t offset, Bytes bytes, io::Lane lane) override {
    return ThenSync(shared_from_this(), Write(offset, std::move(bytes), lane));
  }

  Task<std::uint64_t> Cut(std::uint64_t bytes) override {
    return Later(disk_.conditions_.latency, [=, this]() -> std::uint64_t {
      const auto& names = disk_.files_.names();
      const bool named = std::ranges::count(names, inode_, &FileSystem::Names::value_type::second);
      if (named || inode_->openings > 1 || !writable_) return 0;
      const std::uint64_t size = inode_->cached().size();
      disk_.files_.Truncate(*inode_, size - std::min(size, bytes));
      return inode_->cached().size();
    });
  }

  Task<bool> Displaced() override {
    return Later(disk_.conditions_.latency, [this] {
      const auto found = disk_.files_.names().find(path_);
      return found == disk_.files_.names().end() || found->second != inode_;
    });
  }

 private:
  // Keeps the file open until the work is done.
  template <class Work>
  Task<std::invoke_result_t<Work>> Later(Latency latency, Work work) {
    return disk_.Later(latency,
                       [open = shared_from_this(), work = std::move(work)] { return work(); });
  }

  static Task<Result<>> ThenSync(std::shared_ptr<File> file, Task<Result<>> write) {
    NEAP_CO_TRY(co_await write);
    const Disk& disk = file->disk_;
    auto sync = [self = file.get(), through = disk.changes()] { return self->SyncNow(through); };
    co_return co_await file->Later(disk.conditions_.sync_latency, sync);
  }

  static Bytes Copy(const std::string& bytes, std::uint64_t offset, std::size_t size) {
    return Bytes(bytes.substr(std::min(offset, bytes.size()), size));
  }

  Result<> WriteNow(std::uint64_t offset, std::string_view bytes) {
    if (!writable_) return Fail(ErrorKind::kSystem, "{}: Bad file descriptor", path_);
    if (disk_.Fails(disk_.conditions_.write_error_chance, path_)) {
      Rare<"sim: write failed">();
      disk_.files_.Write(*inode_, offset, bytes.substr(0, disk_.random_.Below(bytes.size())));
      return Broken(path_);
    }
    const std::uint64_t size_limit = inode_->cached().size() + disk_.FreeBytes();
    const std::uint64_t room = size_limit - std::min(offset, size_limit);
    disk_.files_.Write(*inode_, offset, bytes.substr(0, room));
    if (bytes.size() <= room) return disk_.Report(path_);
    Rare<"sim: disk full">();
    return Fail(ErrorKind::kSystem, "{}: No space left on device", path_);
  }

  Result<> SyncNow(ChangeNumber through) {
    ++disk_.file_syncs_;
    if (disk_.Fails(disk_.conditions_.sync_error_chance, path_)) {
      Rare<"sim: sync failed">();
      inode_->AbandonUnsynced(disk_.random_);
      return Broken(path_);
    }
    disk_.files_.Sync(*inode_, through);
    return disk_.Report(path_);
  }

  Disk& disk_;
  std::string path_;
  std::shared_ptr<Inode> inode_;
  bool writable_;
};

Task<Result<std::shared_ptr<io::File>>> Disk::Create(std::string path) {
  return Later(conditions_.latency, [=, this]() -> Result<std::shared_ptr<io::File>> {
    if (!files_.HasFolder(FileSystem::FolderOf(path))) return Missing(path);
    if (Fails(conditions_.write_error_chance, path)) return Broken(path);
    if (FreeInodes() == 0) return Fail(ErrorKind::kSystem, "{}: No space left on device", path);
    std::shared_ptr<io::File> file = std::make_shared<File>(*this, path, files_.Create(path), true);
    NEAP_TRY(Report(path));
    return file;
  });
}

Task<Result<std::shared_ptr<io::File>>> Disk::Open(std::string path) {
  return OpenFile(std::move(path), false);
}

Task<Result<std::shared_ptr<io::File>>> Disk::Edit(std::string path) {
  return OpenFile(std::move(path), true);
}

Task<Result<std::shared_ptr<io::File>>> Disk::OpenFile(std::string path, bool writable) {
  return Later(conditions_.latency, [=, this]() -> Result<std::shared_ptr<io::File>> {
    if (!files_.names().contains(path)) return Missing(path);
    if (Fails(conditions_.name_error_chance, path)) return Broken(path);
    return std::make_shared<File>(*this, path, files_.names().at(path), writable);
  });
}

Task<std::vector<Result<std::string>>> Disk::ReadFiles(std::vector<std::string> paths) {
  std::vector<Result<std::string>> contents;
  contents.reserve(paths.size());
  for (std::string& path : paths) contents.push_back(co_await ReadFile(std::move(path)));
  co_return contents;
}

Task<Result<std::string>> Disk::ReadFile(std::string path) {
  NEAP_CO_LET(const auto file, co_await Open(std::move(path)));
  NEAP_CO_LET(const Bytes bytes, co_await file->Read(0, SIZE_MAX, io::Lane::kRead));
  co_return std::string(bytes.view());
}

Task<Result<>> Disk::Rename(std::string from, std::string to) {
  return Later(conditions_.latency, [=, this]() -> Result<> {
    if (!files_.names().contains(from)) return Missing(from);
    if (!files_.HasFolder(FileSystem::FolderOf(to))) return Missing(to);
    if (Fails(conditions_.name_error_chance, from)) return Broken(from);
    files_.Rename(from, to);
    return Report(from);
  });
}

Task<Result<>> Disk::Link(std::string from, std::string to) {
  return Later(conditions_.latency, [=, this]() -> Result<> {
    if (!files_.names().contains(from)) return Missing(from);
    if (!files_.HasFolder(FileSystem::FolderOf(to))) return Missing(to);
    if (files_.names().contains(to)) return Fail(ErrorKind::kSystem, "{}: File exists", to);
    if (Fails(conditions_.name_error_chance, from)) return Broken(from);
    files_.Link(from, to);
    return Report(from);
  });
}

Task<Result<>> Disk::Remove(std::string path) {
  return Later(conditions_.latency, [=, this]() -> Result<> {
    if (!files_.names().contains(path)) return Missing(path);
    if (Fails(conditions_.name_error_chance, path)) return Broken(path);
    files_.Remove(path);
    return Report(path);
  });
}

Task<Result<>> Disk::CreateFolder(std::string path) {
  return Later(conditions_.sync_latency, [this, folder = AsFolder(std::move(path))]() -> Result<> {
    if (Fails(conditions_.name_error_chance, folder)) return Broken(folder);
    files_.CreateFolder(folder);
    return Report(folder);
  });
}

Task<Result<>> Disk::SyncFolder(std::string path) {
  const std::string folder = AsFolder(std::move(path));
  auto sync = [this, folder, through = changes()]() -> Result<> {
    if (!files_.HasFolder(folder)) return Missing(folder);
    if (Fails(conditions_.sync_error_chance, folder)) return Broken(folder);
    files_.SyncFolder(folder, through);
    return Report(folder);
  };
  co_return co_await Later(conditions_.sync_latency, std::move(sync));
}

Task<Result<std::vector<io::FolderEntry>>> Disk::List(std::string path) {
  auto list = [this, folder = AsFolder(std::move(path))]() -> Result<std::vector<io::FolderEntry>> {
    if (!files_.HasFolder(folder)) return Missing(folder);
    if (Fails(conditions_.name_error_chance, folder)) return Broken(folder);
    std::vector<io::FolderEntry> entries;
    for (const auto& [name, inode] : files_.names()) {
      if (FileSystem::FolderOf(name) != folder) continue;
      entries.push_back({name.substr(name.rfind('/') + 1), inode->cached().size()});
    }
    return entries;
  };
  return Later(conditions_.latency, std::move(list));
}

Task<Result<io::DiskSpace>> Disk::Space() {
  return Later(conditions_.latency, [this]() -> Result<io::DiskSpace> {
    if (Fails(conditions_.name_error_chance, "")) return Broken(".");
    return io::DiskSpace{FreeBytes(), conditions_.capacity_bytes, FreeInodes(), conditions_.inodes};
  });
}

Task<Result<>> Disk::CheckInPlace() {
  return Later(conditions_.latency, [this]() -> Result<> {
    if (!conditions_.covered) return {};
    return Fail(ErrorKind::kNotFound, "another folder has taken its place");
  });
}

std::uint64_t Disk::FreeBytes() const {
  return conditions_.capacity_bytes -
         std::min(UsedBytes() + conditions_.strangers_bytes, conditions_.capacity_bytes);
}

std::uint64_t Disk::FreeInodes() const {
  return conditions_.inodes - std::min<std::uint64_t>(files_.names().size(), conditions_.inodes);
}

bool Disk::Fails(double chance, const std::string& path) {
  return chance > 0 && path.starts_with(conditions_.failing_paths) && random_.Chance(chance);
}

Result<> Disk::Report(const std::string& path) {
  if (!Fails(conditions_.late_error_chance, path)) return {};
  Rare<"sim: a change that failed took effect">();
  return Broken(path);
}

io::Disk::Oldest Disk::OldestCalls() const {
  const Duration now = runtime_.timeline().now();
  return {.prompt = now < stuck_until_ ? now - stuck_since_ : 0us};
}

void Disk::Stall(Duration duration) { stalled_until_ = runtime_.timeline().now() + duration; }

void Disk::FlipBit(const std::string& path, std::size_t offset, unsigned bit) {
  files_.names().at(path)->FlipBit(offset, bit);
}

void Disk::RotOnDevice(const std::string& path, std::size_t offset) {
  files_.names().at(path)->RotOnDevice(offset);
}

std::vector<std::string> Disk::Paths() const {
  std::vector<std::string> paths;
  for (const auto& [path, inode] : files_.names()) paths.push_back(path);
  return paths;
}

const std::string& Disk::Contents(const std::string& path) const {
  return files_.names().at(path)->cached();
}

}  // namespace neap::sim
