// io/disk.h: one node's folder. Paths are relative to it, whatever is later mounted, moved or
// linked into its place.
//
// Nothing is durable until it is synced: a file's bytes by Sync, its name or its removal by
// SyncFolder. An operation whose task is cancelled may still happen. Operations that overlap in
// time may happen in any order. A missing path is kNotFound, and any other refusal is kSystem.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/task.h"
#include "base/time.h"

namespace neap::io {

// Commits have threads of their own, so they never queue behind bulk work.
// kCold is for bulk bytes that nobody will read soon, which are kept out of the page cache. Nothing
// else may use the file during such a write.
// kDevice is for reads that look for damage, which a good copy in the page cache would hide.
enum class Lane : std::uint8_t { kCommit, kRead, kBulk, kCold, kDevice };

class Runtime;

// Closed when it is destroyed and its last operation has ended.
class File {
 public:
  virtual ~File() = default;

  // Returns fewer bytes only at the end of the file.
  virtual Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, Lane lane) = 0;
  // All the bytes, if they can be had without waiting for the device. An annex may call it.
  virtual std::optional<Bytes> ReadCached(std::uint64_t offset, std::size_t size) = 0;

  // All the bytes, if the calling thread can read them by itself, and nothing goes wrong. An annex
  // may call it too, and may be the last to let go of the file. `loop` is that thread's.
  virtual Task<std::optional<Bytes>> TryRead(Runtime& /*loop*/, std::uint64_t /*offset*/,
                                             std::size_t /*size*/) {
    co_return std::nullopt;
  }

  virtual Task<Result<>> Write(std::uint64_t offset, Bytes bytes, Lane lane) = 0;
  // Write, then make all of the file's bytes durable. After a failure, bytes written since the last
  // sync may be lost even though reads return them and a later sync succeeds.
  virtual Task<Result<>> WriteAndSync(std::uint64_t offset, Bytes bytes, Lane lane) = 0;

  // Frees up to so many bytes at the end of a removed file, and returns how many are left to free.
  // It frees none, and returns zero, if the file has a name or may be open elsewhere.
  virtual Task<std::uint64_t> Cut(std::uint64_t bytes) = 0;

  // Whether the path that it was opened by is known to lead to another file now, or to none.
  virtual Task<bool> Displaced() = 0;
};

struct FolderEntry {
  std::string name;
  std::uint64_t size_bytes = 0;
};

struct DiskSpace {
  static constexpr bool kAdvisory = true;

  // The last few are kept for the files that flushes and rewrites need in order to remove others.
  // Those come and go, so a disk that is refusing writes `already` needs twice as many to recover.
  [[nodiscard]] bool short_of_inodes(bool already) const {
    const auto kept = std::clamp<std::uint64_t>(total_inodes / 16, 16, 4096);
    return total_inodes > 0 && free_inodes <= (already ? 2 * kept : kept);
  }

  std::uint64_t free_bytes = 0;
  std::uint64_t total_bytes = 0;
  std::uint64_t free_inodes = 0;
  std::uint64_t total_inodes = 0;  // Zero if the file system has no such limit.
};

class Disk {
 public:
  virtual ~Disk() = default;

  // An empty file, in place of any with that name.
  virtual Task<Result<std::shared_ptr<File>>> Create(std::string path) = 0;
  // For reading.
  virtual Task<Result<std::shared_ptr<File>>> Open(std::string path) = 0;
  // For reading, and for writing over what it has.
  virtual Task<Result<std::shared_ptr<File>>> Edit(std::string path) = 0;
  // The whole of each, in one go. For small files, which cost more to hand over than to read.
  virtual Task<std::vector<Result<std::string>>> ReadFiles(std::vector<std::string> paths) = 0;
  virtual Task<Result<>> Rename(std::string from, std::string to) = 0;
  // Gives the file a second name, which must be free.
  virtual Task<Result<>> Link(std::string from, std::string to) = 0;
  virtual Task<Result<>> Remove(std::string path) = 0;

  // Succeeds if the folder exists. Durable on return.
  virtual Task<Result<>> CreateFolder(std::string path) = 0;
  virtual Task<Result<>> SyncFolder(std::string path) = 0;
  // Its files, sorted by name.
  virtual Task<Result<std::vector<FolderEntry>>> List(std::string path) = 0;

  virtual Task<Result<DiskSpace>> Space() = 0;

  // Fails with kNotFound if the next start would find another folder in this one's place, or none.
  // One that has been removed is made anew, unless something has taken its place.
  virtual Task<Result<>> CheckInPlace() = 0;

  // The age of the oldest call that has yet to return, even if its caller has given up.
  struct Oldest {
    Duration prompt{};  // Of those that tenants wait for: commits, reads and openings.
    Duration bulk{};
  };
  [[nodiscard]] virtual Oldest OldestCalls() const = 0;
};

}  // namespace neap::io
