// replication/replicas.h: all the replicas on one shard. It recovers them from the disk, follows
// the host's part of the catalog, and passes each message to the replica that it is for.
//
// A replica is created only on the catalog's word, never on a peer's: a primary that was deposed
// long ago must not find new followers.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <set>

#include "replication/replica.h"
#include "replication/sessions.h"
#include "replication/shelf.h"

namespace neap::replication {

// Cancel the tasks that use it or its replicas before destroying it.
class Replicas {
 public:
  using Map = std::map<DbId, std::shared_ptr<Replica>>;
  // By database and folder. See doubles.cc.
  using Doubles = std::map<std::pair<DbId, std::uint32_t>, std::shared_ptr<Replica>>;
  struct Limits {
    std::uint64_t log_bytes = 0;  // In each folder.
    // Of unflushed entries. Past it, primaries elsewhere are asked to flush.
    std::size_t memory_bytes = 0;
    // Past this their writers are slowed. See pushback.h.
    std::size_t pressing_bytes = SIZE_MAX;
    // Of flushed entries that are kept for the archive.
    std::size_t kept_bytes = 0;
  };

  Replicas(Services services, const std::vector<Storage>& folders, Limits limits);

  // On each loop of a host that has several shards, before Open. See Shards::Join.
  void Join(std::vector<Shards::Member> members, std::uint32_t own);
  // On the main loop, for all shards. Opens each folder's files and log. Of several folders, it
  // does without one whose disk fails.
  Task<Result<>> Open();
  // On the main loop, once this start is in the catalog. It may fetch its part while the log is
  // still being opened.
  void FollowCatalog();
  // Takes part in replication, until every folder has failed.
  Task<Error> Run(rpc::Handlers& handlers);

  [[nodiscard]] const Map& all() const { return replicas_; }
  [[nodiscard]] const Doubles& doubles() const { return doubles_; }
  [[nodiscard]] std::vector<DbId> ids() const;
  // For use across a wait. The plain pointers below last only until the next.
  [[nodiscard]] Result<std::shared_ptr<Replica>> Require(DbId id) const;
  [[nodiscard]] Replica* Find(DbId id) const;
  [[nodiscard]] Primary* PrimaryOf(DbId id) const;
  // The one that this host is a member of.
  [[nodiscard]] Replica* Find(const std::string& name) const;
  // The same one's record, on whichever shard.
  Task<std::optional<catalog::Database>> FindOnHost(std::string name);
  // On the main loop: the database of that name that the catalog has given this host.
  [[nodiscard]] std::optional<DbId> IdOf(const std::string& name) const;
  // Whether the record of the partition's replica, on whichever shard, names this host as primary.
  [[nodiscard]] bool HostLeads(DbId partition) const;
  // Whether a request for the database, if it is for that host, is for this very shard.
  [[nodiscard]] bool IsHere(const NodeName& host, DbId id) const {
    return host == context_.self && shards().Owns(id);
  }
  [[nodiscard]] std::optional<DbId> AnyMember() const;
  // The replicas that the latest listing of the catalog has not shown.
  [[nodiscard]] const std::set<DbId>& unseen() const { return unseen_; }
  // Whether it has read its part of the catalog.
  [[nodiscard]] bool listed() const { return listed_; }
  // Whether, besides, no record is waiting to be corrected for what the disks have.
  [[nodiscard]] bool Accounted() const;
  [[nodiscard]] const Limits& limits() const { return limits_; }
  // It keeps to this part of its limits on unflushed entries.
  void set_memory_share(double share) { memory_share_ = share; }
  [[nodiscard]] const Shards& shards() const { return commons_.shards; }
  [[nodiscard]] const Sessions& sessions() const { return sessions_; }
  // The first folder's, which will do for whatever concerns the whole host.
  [[nodiscard]] Context& context() { return shelves_.front().context(); }
  [[nodiscard]] auto contexts() {
    return shelves_ | std::views::transform([](Shelf& shelf) -> auto& { return shelf.context(); });
  }
  // The part of all() that lies in one folder.
  [[nodiscard]] auto In(const Context& folder) const {
    return replicas_ | std::views::filter([&folder](const Map::value_type& entry) {
             return &entry.second->context() == &folder;
           });
  }
  // If not, nobody knows which replicas the others have. Any that is not found is taken to be
  // there.
  [[nodiscard]] bool all_opened() const { return std::ranges::all_of(shelves_, &Shelf::opened); }
  // Nor may any lie in a folder that the host had before, unless its record says so.
  [[nodiscard]] bool all_known() const { return all_opened() && commons_.roll_called; }
  [[nodiscard]] catalog::Load load() const;

  // For the folder, or else for all. The main loop sets it for every shard.
  void SetCondition(bool Condition::* flag, bool value, Context* folder = nullptr);
  // The main loop tells its shards what it has found out about the folders.
  void ShareFolders();
  // On the main loop, for all shards. The folder's replicas take no more part, and are never said
  // to be purged.
  void GiveUp(Context& folder, const Error& why);
  // Has every primary look again at the host's condition and the engines' shared settings.
  void Reconsider();

 private:
  friend class Shelf;

  [[nodiscard]] bool AllStalled() const;
  [[nodiscard]] std::size_t MemoryBytes() const;
  Task<Result<>> Open(Shelf& shelf);
  void Abandon(Shelf& shelf);
  void ShareFailure(const Context& folder);
  void OnOpened();
  Task<> WatchForStalls();
  Task<> PrepareForListing();
  Task<> PrepareShardsForListing();
  void Deal(DbId id, const catalog::Database* record);
  Task<> AwaitComparison(std::uint64_t listing);
  Context& ChooseFolder(const catalog::Database& record);
  // It is made in `folder` if there is none.
  Replica& Ensure(DbId id, Context& folder);
  // These three count doubles too.
  [[nodiscard]] Replica* FindIn(const Context& folder, DbId id) const;
  Replica& EnsureIn(Context& folder, DbId id);
  [[nodiscard]] std::vector<Replica*> AllIn(const Context& folder) const;
  void SettleDoubles();
  Task<> EraseDouble(Doubles::key_type key);
  void OnRecord(DbId id, const catalog::Database* record);
  void OnListed();
  Task<> Trace(DbId id);

  void HandleAsFollower(rpc::Handlers& handlers);
  void HandleAsPrimary(rpc::Handlers& handlers);
  // These two are in relief.cc.
  void WatchMemory();
  void RelieveMemory();

  Limits limits_;
  Commons commons_;
  std::deque<Shelf> shelves_;
  Context& context_;  // See context().
  Sessions sessions_;
  Map replicas_;
  Doubles doubles_;
  std::map<std::string, DbId> by_name_;

  bool running_ = false;
  Signal began_running_;
  bool listed_ = false;
  std::uint64_t listings_ = 0;
  std::set<DbId> unlisted_;  // Not in this host's part of the catalog, as far as it has heard.
  std::set<DbId> unseen_;
  std::set<DbId> unrecorded_;  // The catalog has been found to lack them altogether.
  Promise<Error> failure_;
  double memory_share_ = 1;
  std::size_t beside_entries_bytes_ = 0;  // What memtables add to them, when last counted.
  std::size_t told_steps_ = 0;            // How far past its limit it last said that it was.
  io::Timer relief_;
  Scope scope_;
};

}  // namespace neap::replication
