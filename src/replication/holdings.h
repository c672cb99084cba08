// replication/holdings.h: the files that one replica needs. It keeps those that it has, and
// fetches from the other members those that are absent or damaged.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "replication/context.h"
#include "replication/history.h"

namespace neap::replication {

// The room that a rewrite of it may need.
[[nodiscard]] std::uint64_t LargestSliceBytes(const engine::Manifest& manifest);

class Holdings {
 public:
  // Keeps the references. `fetched` is called whenever an absent or a spare file has arrived.
  Holdings(Context& context, const catalog::Database& record, const History& history,
           std::function<void()> fetched)
      : context_(context),
        record_(record),
        history_(history),
        fetched_(std::move(fetched)),
        expiry_(context.runtime) {}

  void Need(const std::vector<FileInfo>& files);
  // These return the last references, which the caller keeps until its log no longer needs them.
  // `floor` is a time before which nothing deleted is in those files.
  [[nodiscard]] std::vector<files::FileRef> Release(const std::vector<FileId>& ids, Instant floor);
  [[nodiscard]] std::vector<files::FileRef> NeedOnly(const std::vector<FileInfo>& files,
                                                     Instant floor);

  // The floor of every file that it needs, and so of any part of one that it has fetched.
  [[nodiscard]] Instant ManifestFloor() const;

  [[nodiscard]] bool complete() const { return absent_.empty(); }
  [[nodiscard]] bool needs(FileId id) const { return needed_.contains(id); }
  [[nodiscard]] bool absent(FileId id) const { return absent_.contains(id); }
  // Absent or damaged, and so being fetched.
  [[nodiscard]] bool missing(FileId id) const { return absent(id) || damaged_.contains(id); }
  // Absent, or known to be wrong. A read error, which may strike every host at once, is neither.
  [[nodiscard]] bool gone(FileId id) const {
    return absent(id) || (damaged_.contains(id) && needed_.at(id).file->ruined());
  }
  [[nodiscard]] std::size_t missing_files() const { return absent_.size() + damaged_.size(); }
  [[nodiscard]] std::uint64_t absent_bytes() const;
  // Every file that it has a copy of, sound or not, and named by its log or not.
  [[nodiscard]] std::vector<FileId> OnDisk() const;
  // Why its files could not be fetched, if the disk has no room for them.
  [[nodiscard]] const std::string& lack_of_room() const { return lack_of_room_; }
  void OnDamage(FileId id);

  // Fetches files that an edit may soon need, and keeps them for a while.
  Task<Result<>> Stock(replication::Stock stock);
  [[nodiscard]] bool has_spares() const { return !spares_.empty(); }
  // For an erasure request, which must not wait for the output of a job that was overtaken.
  void DropSpares() { spares_ = {}; }
  // Files found on disk. They may belong to entries that this replica lost and will get back.
  void KeepFound(std::vector<files::FileRef> files);
  // Its log has every committed entry, so it needs no file that the log does not name.
  void DropFound() { found_ = {}; }
  void OnSound();
  // Whether it keeps any such file that no manifest has named since.
  [[nodiscard]] bool has_leftovers() const;

  void Clear();

  // Whom to mend a file from: the other members, and then the former ones. Those keep their files
  // for as long as no member has a sound copy of each.
  [[nodiscard]] std::vector<Address> Keepers() const;

 private:
  struct Needed {
    FileInfo info;
    files::FileRef file;
    std::unique_ptr<table::Cache::Charge> charge;
    Uptime remains_after{};
  };
  struct Spares {
    Uptime until;
    Uptime at_least_until;       // Even if other files need their room.
    std::uint64_t refusals = 0;  // Of files::Space, when they came.
    std::vector<files::FileRef> files;
  };

  // The other members, the primary first.
  [[nodiscard]] std::vector<Address> Peers() const;
  // The same, beginning with the in-sync one that has been asked for least.
  [[nodiscard]] std::vector<Address> NextSources();
  void Adopt(Needed& needed, files::FileRef file);
  [[nodiscard]] bool Committed(FileId id) const;
  void StartMending();
  Task<> Mend();
  Task<> LinkFromParent(DbId parent);
  [[nodiscard]] bool Awaited() const;
  [[nodiscard]] files::Priority FetchPriority() const;
  Task<Result<>> HurryOnceAwaited(files::ErrandRef errand);
  Task<Result<>> FetchAll(std::vector<FileId> ids, files::ErrandRef errand);
  Task<Result<>> AwaitRelease(FileId id);
  Task<Result<>> Fetch(FileInfo info, files::ErrandRef errand);
  Task<Result<>> FetchRemains(FileInfo info, files::ErrandRef errand);
  void ExpireSpares();

  Context& context_;
  const catalog::Database& record_;
  const History& history_;
  std::function<void()> fetched_;

  std::map<FileId, Needed> needed_;
  std::set<FileId> absent_;
  std::set<FileId> damaged_;
  std::map<Address, std::uint64_t> asked_bytes_;  // Since it last had all of its files.
  Signal released_;
  bool new_here_ = true;  // The reserve was not sized for it.
  std::string lack_of_room_;

  std::vector<files::FileRef> found_;
  std::vector<Spares> spares_;
  io::Timer expiry_;
  Scope mending_;
};

}  // namespace neap::replication
