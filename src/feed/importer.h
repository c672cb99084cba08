// feed/importer.h: keeps one database in step with its source, whenever this host is its primary.
#pragma once

#include "feed/replay.h"
#include "replication/replicas.h"
#include "tenancy/shares.h"

namespace neap::feed {

class SourceLink;

class Importer {
 public:
  Importer(replication::Replicas& replicas, tenancy::Shares& shares, DbId id);

  // Null once the import is over, or the database has left this host. It lasts until the next wait.
  [[nodiscard]] const catalog::LiveImport* wish() const;

  Task<Result<Standing>> Answer(Relay request);
  Task<Result<Standing>> Answer(Inquire request);
  Task<Result<Standing>> Answer(Seal request);

 private:
  using Step = std::function<Task<Result<>>(engine::Transaction&, Replayed&)>;

  // Runs `step` on the stored position, and stores what it makes of that along with its writes.
  // With no step it only reads.
  Task<Result<Position>> Transact(Step step);
  Task<Result<Position>> Apply(Piece piece);
  Task<Result<>> AddFamilies(std::size_t count);
  [[nodiscard]] Standing StandingAt(Position position) const;
  [[nodiscard]] bool active() const;
  void Stop(std::string why);

  Task<> Run();
  // Lifts a seal that the command which set it has not made use of.
  Task<Result<>> Reopen();
  // Until the connection fails, or this host is no longer to follow.
  Task<Result<>> Follow();
  Task<Result<>> Pump(SourceLink& link, Position from, bool before_redis_7);
  // Apart from the rest, so that commands go on being applied while the catalog is away.
  Task<> PublishTrouble();

  replication::Replicas& replicas_;
  replication::Context& context_;
  tenancy::Shares& shares_;
  DbId id_;
  Uptime relay_due_;                    // Until then an operator's command may bring more.
  std::optional<std::string> trouble_;  // Absent until it has tried, as the primary.
  std::optional<std::string> stop_;
  std::optional<Uptime> sealed_since_;
  bool reopening_ = false;
  // A command there was too much for a transaction that had others. Those go first, by themselves.
  std::optional<std::uint64_t> cut_at_;
  Scope scope_;
};

// Those of all of a host's replicas.
class Importers {
 public:
  Importers(replication::Replicas& replicas, tenancy::Shares& shares)
      : replicas_(replicas), shares_(shares) {}

  // It must outlive the handlers' channels.
  void Start(rpc::Handlers& handlers);

 private:
  Task<> Run();
  // Null unless the database is here, and is being imported.
  std::shared_ptr<Importer> Of(DbId id);
  template <class Message>
  Task<Result<Standing>> Answer(Message request);

  replication::Replicas& replicas_;
  tenancy::Shares& shares_;
  std::map<DbId, std::shared_ptr<Importer>> all_;
  Scope scope_;
};

}  // namespace neap::feed
