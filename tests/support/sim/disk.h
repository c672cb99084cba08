// sim/disk.h: one machine's disk, which takes time, fills up, stalls and fails.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "io/disk.h"
#include "sim/file_system.h"
#include "sim/runtime.h"

namespace neap::sim {

class Disk final : public io::Disk {
 public:
  // May be changed at any time. A chance applies to each operation.
  struct Conditions {
    Latency latency{20us, 200us};
    Latency sync_latency{200us, 2ms};
    std::uint64_t capacity_bytes = 1024 * std::uint64_t{kGiB};
    std::uint64_t strangers_bytes = 0;  // Of that, what other programs have taken.
    std::uint64_t inodes = 1 << 20;
    double cache_hit_chance = 0.5;  // For ReadCached.
    double read_error_chance = 0;
    double write_error_chance = 0;  // Part of the bytes may be written. Create fails too.
    double sync_error_chance = 0;   // Of files and of folders.
    double name_error_chance = 0;   // Of every other call.
    // A change takes effect, and is reported to have failed.
    double late_error_chance = 0;
    std::string failing_paths;  // Only paths that start with this meet any of those errors.
    bool covered = false;       // Another folder has been mounted or moved into its place.
  };
  using Image = FileSystem::Image;

  explicit Disk(Runtime& runtime) : runtime_(runtime), random_(runtime.timeline().random()) {}

  Task<Result<std::shared_ptr<io::File>>> Create(std::string path) override;
  Task<Result<std::shared_ptr<io::File>>> Open(std::string path) override;
  Task<Result<std::shared_ptr<io::File>>> Edit(std::string path) override;
  Task<std::vector<Result<std::string>>> ReadFiles(std::vector<std::string> paths) override;
  Task<Result<>> Rename(std::string from, std::string to) override;
  Task<Result<>> Link(std::string from, std::string to) override;
  Task<Result<>> Remove(std::string path) override;
  Task<Result<>> CreateFolder(std::string path) override;
  Task<Result<>> SyncFolder(std::string path) override;
  Task<Result<std::vector<io::FolderEntry>>> List(std::string path) override;
  Task<Result<io::DiskSpace>> Space() override;
  Task<Result<>> CheckInPlace() override;
  // Of those that Stall holds up. All count as prompt.
  [[nodiscard]] Oldest OldestCalls() const override;

  [[nodiscard]] Conditions& conditions() { return conditions_; }
  // Operations that start from now on end no sooner than `duration` from now.
  void Stall(Duration duration);
  [[nodiscard]] bool stalled() const { return runtime_.timeline().now() < stalled_until_; }
  void FlipBit(const std::string& path, std::size_t offset, unsigned bit = 0);
  // The same, but only reads that pass the page cache by show it, until power is lost.
  void RotOnDevice(const std::string& path, std::size_t offset);
  // As `rm -r` does, and perhaps under a running process, whose open files go on working.
  void RemoveAll(const std::string& prefix = "") { files_.RemoveAll(prefix); }
  // For Machine::LosePower.
  void LosePower() { files_.LosePower(random_); }

  // What is durable now. Restore it, perhaps edited, while no process runs. `{}` is an empty disk.
  [[nodiscard]] Image TakeImage() const { return files_.TakeImage(); }
  void Restore(const Image& image) { files_ = FileSystem(image); }

  // These look at the disk from outside, and take no time.
  [[nodiscard]] std::vector<std::string> Paths() const;
  [[nodiscard]] const std::string& Contents(const std::string& path) const;
  // The files that hold `bytes`, even if removed but still open, or removed but not durably.
  [[nodiscard]] std::vector<std::string> Search(std::string_view bytes) const {
    return files_.Search(bytes);
  }
  [[nodiscard]] std::uint64_t UsedBytes() const { return files_.UsedBytes(); }
  // Counts writes, syncs and changes of names. To crash after each step in turn, run until it
  // grows.
  [[nodiscard]] ChangeNumber changes() const { return files_.changes(); }
  [[nodiscard]] std::uint64_t file_syncs() const { return file_syncs_; }
  // No time passes for these, so it shows how long a loop was held.
  [[nodiscard]] std::uint64_t cached_read_bytes() const { return cached_read_bytes_; }
  [[nodiscard]] std::size_t open_files() const { return open_files_; }

 private:
  class File;

  template <class Work>
  Task<std::invoke_result_t<Work>> Later(Latency latency, Work work);
  Task<Result<std::shared_ptr<io::File>>> OpenFile(std::string path, bool writable);
  Task<Result<std::string>> ReadFile(std::string path);
  [[nodiscard]] std::uint64_t FreeBytes() const;
  [[nodiscard]] std::uint64_t FreeInodes() const;
  [[nodiscard]] bool Fails(double chance, const std::string& path);
  // The outcome of a change that has been made.
  [[nodiscard]] Result<> Report(const std::string& path);

  Runtime& runtime_;
  Random& random_;
  Conditions conditions_;
  FileSystem files_;
  Duration stalled_until_{};
  Duration stuck_since_{};
  Duration stuck_until_{};
  std::uint64_t file_syncs_ = 0;
  std::uint64_t cached_read_bytes_ = 0;
  std::size_t open_files_ = 0;
};

}  // namespace neap::sim
