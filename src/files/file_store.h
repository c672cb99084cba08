// files/file_store.h: a host's immutable files, and their transfer between hosts.
//
// A file is removed from disk once no FileRef names it. Destroying the store removes nothing, and
// refs and writers may outlive it, though tasks that use them may not.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "files/fetcher.h"
#include "files/file_folder.h"
#include "files/file_writer.h"
#include "files/recipe.h"
#include "files/stored_file.h"
#include "io/disk.h"
#include "io/network.h"
#include "io/runtime.h"
#include "rpc/channel.h"

namespace neap::files {

class FileStore {
 public:
  struct Options {
    std::string folder = "files";
    std::size_t max_open_files = 512;
    std::size_t piece_bytes = kPieceBytes;  // See Pace.
    std::size_t recipe_bytes = 512 * kMiB;
  };

  FileStore(io::Runtime& runtime, io::Disk& disk, io::Network& network, Options options);

  // Comes first. Returns what is on disk, with the floor Instant{}. Half-written files go.
  using Found = std::map<DbId, std::vector<FileRef>>;
  Task<Result<Found>> Open();
  // The same in two steps, for the stores of several shards that share a folder. One lists it, and
  // then each adopts the files of its `own` databases. It never touches or speaks for any other's.
  Task<Result<std::vector<Listed>>> List() { return folder_.List(); }
  [[nodiscard]] Found Adopt(const std::vector<Listed>& files, Stretch own);
  // Lets peers fetch.
  void Serve(rpc::Handlers& handlers) {
    Serve(handlers, [this](DbId) -> FileStore& { return *this; });
  }
  // The same for a host with several.
  static void Serve(rpc::Handlers& handlers, const std::function<FileStore&(DbId)>& store_of);
  Task<Result<Bytes>> ServeChunk(ReadChunk request);
  // For peers that it can't dial.
  void set_detour(const rpc::Dialer::Detour& detour) { fetcher_.set_detour(detour); }

  // Null unless the file is complete, durable and not known to be damaged.
  [[nodiscard]] FileRef Find(DbId db, FileId id);
  // For a reader that checks each block, and so can use those that are still sound.
  [[nodiscard]] FileRef FindEvenIfDamaged(DbId db, FileId id) const {
    return folder_.FindEvenIfDamaged(db, id);
  }
  [[nodiscard]] std::size_t CountSound(DbId db) const { return folder_.CountSound(db); }
  // Whatever takes an errand is done as part of that. With none, it is a flush, and due now.
  [[nodiscard]] Errands& errands() { return errands_; }
  [[nodiscard]] Recipes& recipes() { return recipes_; }
  // With Lane::kCold the file is kept out of the page cache, for a host that will not read it.
  Task<Result<std::unique_ptr<FileWriter>>> Create(DbId db, Instant floor,
                                                   ErrandRef errand = nullptr,
                                                   io::Lane lane = io::Lane::kBulk);
  // Copies the file from the first of `peers` that can give it, unless it is here and sound. A
  // damaged copy is replaced in place, so its refs stay good. A file that was here keeps its floor.
  // Calls for one file share one transfer; if its caller is cancelled, the next starts again.
  Task<Result<FileRef>> Fetch(DbId db, FileInfo info, std::vector<Address> peers, Instant floor,
                              ErrandRef errand = nullptr);
  // The same, perhaps from another database, or over a channel that outlives the call.
  Task<Result<FileRef>> FetchFrom(DbId db, FileInfo info, Supply supply, Instant floor,
                                  ErrandRef errand = nullptr);
  // Gives `into` durable names of its own for these files, as far as the disk allows. Returns them.
  // Each name is removed by itself.
  Task<std::vector<FileRef>> Link(std::vector<LinkSource> sources, DbId into, Instant floor);
  // For a file that no peer has a sound copy of. Returns this host's copy, which may still be
  // damaged, or null if it has none. With Mending::kWhole it rests between tries.
  Task<Result<FileRef>> Mend(DbId db, FileInfo info, std::vector<Address> peers, Mending mending,
                             Mender mender, ErrandRef errand = nullptr);

  // Reads all of the file, unless it is retired meanwhile. Fails with kNotFound, or with kDamaged,
  // which it also reports.
  Task<Result<>> Verify(DbId db, FileInfo info, ErrandRef errand = nullptr);
  [[nodiscard]] std::uint64_t verified_bytes() const { return verified_bytes_; }

  [[nodiscard]] std::uint64_t mishaps() const { return folder_.mishaps(); }
  // Hides the file until Fetch has repaired it, and calls back, later, from the loop.
  void ReportDamage(DbId db, FileId id);
  void OnDamage(std::function<void(DbId, FileId)> callback);
  // Waits until Find has the file. Fails with kUnavailable after `limit`.
  Task<Result<FileRef>> WaitRepaired(DbId db, FileId id, Duration limit);

  // The least floor of the database's files that are on disk in any state, from before their
  // first byte is written until their removal is durable.
  [[nodiscard]] std::optional<Instant> Floor(DbId db) const;
  // The same, but for those of unknown age.
  [[nodiscard]] std::optional<Instant> KnownFloor(DbId db) const { return folder_.KnownFloor(db); }
  // For a file that may still be on its way here. See StoredFile::RaiseFloor.
  void RaiseFloor(DbId db, FileId id, Instant floor) { folder_.RaiseFloor(db, id, floor); }
  // Makes all of the database's errands and removals due `within` that time, or sooner.
  void Hasten(DbId db, Duration within) { folder_.Hasten(db, within); }
  // Waits until the database's files that nothing refers to are durably gone.
  Task<> WaitRemoved(DbId db);

 private:
  Task<> Recheck(DbId db, FileInfo info);
  Task<bool> ReadAgain(FileRef file, FileInfo info, ErrandRef errand);
  Task<Result<>> ReadUntilSound(FileRef file, FileInfo info, ErrandRef errand);
  Task<Result<>> Check(FileRef file, FileInfo info, ErrandRef errand);

  io::Runtime& runtime_;
  Errands errands_;
  FileFolder folder_;
  Fetcher fetcher_;
  Recipes recipes_;
  std::uint64_t verified_bytes_ = 0;
  std::set<std::pair<DbId, FileId>> rechecking_;
  Scope scope_;
};

}  // namespace neap::files
