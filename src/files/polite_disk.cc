#include "files/polite_disk.h"

#include <utility>

#include "files/errands_port.h"

namespace neap::files {

template <class Start>
std::invoke_result_t<Start&, io::Disk&> PoliteDisk::InLine(Start start) {
  if (!defers()) return line_.Run(start(disk_));
  return port_->OnMainDisk([start = std::move(start)](PoliteDisk& main) mutable {
    return main.line_.Run(start(main.disk_));
  });
}

// A write outlasts a caller that is cancelled, and holds this as it does the file inside. So
// whoever waits for the last user of a file to let go waits for the write too.
class PoliteDisk::File final : public io::File, public std::enable_shared_from_this<File> {
 public:
  File(PoliteDisk& disk, std::shared_ptr<io::File> file, std::uint64_t size_bytes = 0)
      : disk_(disk), file_(std::move(file)), size_bytes_(size_bytes) {}

  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane lane) override {
    return file_->Read(offset, size, lane);
  }
  std::optional<Bytes> ReadCached(std::uint64_t offset, std::size_t size) override {
    return file_->ReadCached(offset, size);
  }
  Task<Result<>> Write(std::uint64_t offset, Bytes bytes, io::Lane lane) override {
    Count(offset + bytes.size());
    return Queue(&io::File::Write, offset, std::move(bytes), lane);
  }
  Task<Result<>> WriteAndSync(std::uint64_t offset, Bytes bytes, io::Lane lane) override {
    Count(offset + bytes.size());
    return Queue(&io::File::WriteAndSync, offset, std::move(bytes), lane);
  }
  Task<std::uint64_t> Cut(std::uint64_t bytes) override {
    return disk_.InLine([file = file_, bytes](io::Disk&) { return file->Cut(bytes); });
  }
  Task<bool> Displaced() override { return file_->Displaced(); }

 private:
  void Count(std::uint64_t end) {
    if (end > size_bytes_) disk_.space_.OnWrite(end - std::exchange(size_bytes_, end));
  }
  Task<Result<>> Queue(decltype(&io::File::Write) write, std::uint64_t offset, Bytes bytes,
                       io::Lane lane) {
    auto start = [=, file = file_, bytes = std::move(bytes)](io::Disk&) {
      return (*file.*write)(offset, bytes, lane);
    };
    if (lane == io::Lane::kCommit) return start(disk_.disk_);
    // Only the main loop's answer shows that it has not begun the write, and will not.
    if (disk_.defers()) return Outlast(shared_from_this(), disk_.InLine(std::move(start)));
    return disk_.line_.Run(Outlast(shared_from_this(), start(disk_.disk_)));
  }
  static Task<Result<>> Outlast(std::shared_ptr<File> file, Task<Result<>> write) {
    const auto hold = [](std::shared_ptr<File> /*held*/, Task<> task) -> Task<> { co_await task; };
    const Promise<Result<>> written;
    file->disk_.scope_.Spawn(hold(file, Fulfil(std::move(write), written)));
    co_return co_await written.Get();
  }

  PoliteDisk& disk_;
  std::shared_ptr<io::File> file_;
  std::uint64_t size_bytes_;  // Writes below this take no more space.
};

Task<Result<std::shared_ptr<io::File>>> PoliteDisk::Create(std::string path) {
  NEAP_CO_LET(std::shared_ptr<io::File> file,
              co_await InLine([path](io::Disk& disk) { return disk.Create(path); }));
  co_return std::make_shared<File>(*this, std::move(file));
}

Task<Result<std::shared_ptr<io::File>>> PoliteDisk::Edit(std::string path) {
  NEAP_CO_LET(std::shared_ptr<io::File> file, co_await disk_.Edit(std::move(path)));
  co_return std::make_shared<File>(*this, std::move(file), UINT64_MAX);
}

Task<Result<>> PoliteDisk::Rename(std::string from, std::string to) {
  return InLine([from, to](io::Disk& disk) { return disk.Rename(from, to); });
}

Task<Result<>> PoliteDisk::Link(std::string from, std::string to) {
  return InLine([from, to](io::Disk& disk) { return disk.Link(from, to); });
}

Task<Result<>> PoliteDisk::Remove(std::string path) {
  return InLine([path](io::Disk& disk) { return disk.Remove(path); });
}

// A sync that is under way may have missed the caller's change, so callers share the next one.
Task<Result<>> PoliteDisk::SyncFolder(std::string path) {
  if (port_ != nullptr)
    co_return co_await port_->OnMainDisk(
        [path](PoliteDisk& main) { return main.SyncFolder(path); });
  const Promise<Result<>> synced;
  const auto [folder, idle] = waiting_.try_emplace(path);
  folder->second.push_back(synced);
  if (idle) scope_.Spawn(SyncWhileWanted(std::move(path)));
  co_return co_await synced.Get();
}

Task<> PoliteDisk::SyncWhileWanted(std::string path) {
  while (!waiting_[path].empty()) {
    Callers callers;
    const Result<> synced = co_await line_.Run(SyncFor(path, callers));
    for (const auto& caller : callers) caller.Set(synced);
  }
  waiting_.erase(path);
}

// Those who came while it stood in line are served too.
Task<Result<>> PoliteDisk::SyncFor(const std::string& path, Callers& callers) {
  callers = std::exchange(waiting_[path], {});
  co_return co_await disk_.SyncFolder(path);
}

}  // namespace neap::files
