// replication/replicas.h: all the replicas on one host. It recovers them from the disk, follows the
// host's part of the catalog, and passes each message to the replica that it is for.
//
// A replica is created only on the catalog's word, never on a peer's: a primary that was deposed
// long ago must not find new backups.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "replication/replica.h"
#include "replication/sessions.h"

namespace neap::replication {

// Cancel the tasks that use it or its replicas before destroying it.
class Replicas final : log::Owner {
 public:
  using Map = std::map<DbId, std::shared_ptr<Replica>>;
  struct Limits {
    std::uint64_t log_bytes = 0;
    // Of unflushed entries. Past it, primaries elsewhere are asked to flush.
    std::size_t memory_bytes = 0;
  };

  Replicas(Services services, Limits limits);
  ~Replicas();

  // Opens the file store and the log.
  Task<Result<>> Open();
  // Once this start is in the catalog. It may fetch its part while the log is still being opened.
  void FollowCatalog();
  // Takes part in replication, until the log fails.
  Task<Error> Run(rpc::Handlers& handlers);

  [[nodiscard]] const Map& all() const { return replicas_; }
  [[nodiscard]] std::vector<DbId> ids() const;
  // For use across a wait. The plain pointers below last only until the next.
  [[nodiscard]] Result<std::shared_ptr<Replica>> Require(DbId id) const;
  [[nodiscard]] Replica* Find(DbId id) const;
  [[nodiscard]] Primary* PrimaryOf(DbId id) const;
  // The one that this host is a member of.
  [[nodiscard]] Replica* Find(const std::string& name) const;
  [[nodiscard]] std::optional<DbId> AnyMember() const;
  // The replicas that the latest listing of the catalog has not shown.
  [[nodiscard]] const std::set<DbId>& unseen() const { return unseen_; }
  // Whether it has read its part of the catalog.
  [[nodiscard]] bool listed() const { return listed_; }
  [[nodiscard]] const Sessions& sessions() const { return sessions_; }
  [[nodiscard]] Context& context() { return context_; }

  void SetCondition(Condition condition);
  // Has every primary look again at the host's condition and the engines' shared settings.
  void Reconsider();

 private:
  Result<> Replay(DbId db, Bytes record) override;
  void OnLost(std::optional<DbId> db) override;
  log::Summary Summarize(DbId db) override;
  [[nodiscard]] std::uint64_t UnflushedBytes(DbId db) const override;
  void WantFlush(DbId db) override;
  void OnDurable(DbId db) override;
  void OnFailure(const Error& error) override { failure_.Set(error); }

  Task<Result<>> FindFiles();
  Task<> PrepareForListing();
  Replica& Ensure(DbId id);
  void OnRecord(DbId id, const catalog::Database* record);
  void OnListed();
  Task<> Trace(DbId id);

  void HandleAsBackup(rpc::Handlers& handlers);
  void HandleAsPrimary(rpc::Handlers& handlers);
  void RelieveMemory();

  Limits limits_;
  log::Log log_;
  Context context_;
  Sessions sessions_;
  Map replicas_;
  std::map<std::string, DbId> by_name_;

  bool running_ = false;
  Signal began_running_;
  bool listed_ = false;
  std::set<DbId> unlisted_;  // Not in this host's part of the catalog, as far as it has heard.
  std::set<DbId> unseen_;
  // Until the log says which are needed. Letting go would remove them, even if Open fails or is
  // cancelled.
  std::map<DbId, std::vector<files::FileRef>> found_files_;
  Promise<Error> failure_;
  io::Timer relief_;
  Scope scope_;
};

}  // namespace neap::replication
