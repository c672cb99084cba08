// storage/file_store.h: a host's immutable files, and their transfer between hosts.
//
// A file is removed from disk once no FileRef names it. Destroying the store removes nothing, and
// refs and writers may outlive it, though tasks that use them may not.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "io/disk.h"
#include "io/network.h"
#include "io/runtime.h"
#include "rpc/channel.h"

namespace neap::storage {

class StoredFile {
 public:
  [[nodiscard]] DbId db() const;
  [[nodiscard]] FileId id() const;
  [[nodiscard]] std::uint64_t size_bytes() const;

  // Returns fewer bytes only at size_bytes(). If the file is missing, short or unreadable, this
  // reports the damage and fails with kDamaged. Keep a ref until it returns.
  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane lane);
  // All the bytes, if the file is open and they can be had without waiting.
  std::optional<Bytes> ReadCached(std::uint64_t offset, std::size_t size);

  // Says that nothing deleted before this time is in the file. See FileStore::Floor.
  void set_floor(std::optional<Instant> floor);
};

using FileRef = std::shared_ptr<StoredFile>;

struct WrittenFile {
  FileRef file;
  FileInfo info;
};

// Writes one file, one call at a time. Destroying it unfinished removes the file, which is all
// that may be done after a call fails or is cancelled.
class FileWriter {
 public:
  Task<Result<>> Append(Bytes bytes);
  // The file and its name are durable on return.
  Task<Result<WrittenFile>> Finish();
};

class FileStore {
 public:
  struct Options {
    std::string folder = "files";
    std::size_t max_open_files = 512;
  };

  FileStore(io::Runtime& runtime, io::Disk& disk, io::Network& network, Options options);
  ~FileStore();

  // Comes first. Returns what is on disk, with the floor Instant{}. Half-written files go.
  Task<Result<std::map<DbId, std::vector<FileRef>>>> Open();
  // Lets peers fetch.
  void Serve(rpc::Handlers& handlers);

  // Null unless the file is complete, durable and not known to be damaged.
  [[nodiscard]] FileRef Find(DbId db, FileId id);
  Task<Result<std::unique_ptr<FileWriter>>> Create(DbId db, Instant floor);
  // Copies the file from the first of `peers` that can give it, unless it is here and sound. A
  // damaged copy is replaced in place, so its refs stay good. A file that was here keeps its floor.
  Task<Result<FileRef>> Fetch(DbId db, FileInfo info, std::vector<Address> peers, Instant floor);
  // Reads all of the file, at a pace that tenants do not feel. Fails with kNotFound, or with
  // kDamaged, which it also reports.
  Task<Result<>> Verify(DbId db, FileInfo info);

  // Hides the file until Fetch has repaired it, and calls back, later, from the loop.
  void ReportDamage(DbId db, FileId id);
  void OnDamage(std::function<void(DbId, FileId)> callback);
  // Waits until Find has the file. Fails with kUnavailable after `limit`.
  Task<Result<FileRef>> WaitRepaired(DbId db, FileId id, Duration limit);

  // The least floor of the database's files that are on disk in any state, from before their
  // first byte is written until their removal is durable.
  [[nodiscard]] std::optional<Instant> Floor(DbId db) const;
  // Waits until the database's files that nothing refers to are durably gone.
  Task<> WaitRemoved(DbId db);
};

}  // namespace neap::storage
