// host/routing/limit_shares.h: lets a database's limits follow the demand among its partitions.
//
// Each partition enforces its own share. Its primary asks the first partition's for a better one,
// and a request waits for that answer only if it would otherwise be refused. With no answer, the
// shares in the records hold. See journal/bugs/25.32-limits-divided-by-slots.md.
#pragma once

#include <map>
#include <memory>

#include "host/finding/locator.h"
#include "replication/replicas.h"
#include "tenancy/rations.h"

namespace neap::host {

class LimitShares {
 public:
  // Both go to the first partition's primary, which answers with the asker's share.
  struct AskForRate {
    static constexpr rpc::Type kType = 201;
    using Reply = std::uint64_t;
    DbId partition{};
    std::uint64_t limit_per_s = 0;
    std::uint64_t wanted_per_s = 0;
    DbId first{};
  };

  struct AskForRoom {
    static constexpr rpc::Type kType = 202;
    using Reply = std::uint64_t;
    DbId partition{};
    DbId first{};
  };

  LimitShares(replication::Replicas& replicas, Locator& locator, tenancy::Rations& rations)
      : replicas_(replicas), context_(replicas.context()), locator_(locator), rations_(rations) {}

  void Serve(rpc::Handlers& handlers);

  // These three are for a partition that this host leads, and that has such a limit.
  // As Rations::Spend. It reads the record only before it waits.
  Task<Result<Duration>> Spend(const catalog::Database& record, std::uint32_t operations);
  // Counts operations that turned out to be worth more than were spent.
  void NoteDemand(DbId id, std::uint64_t operations);
  // Gets it more of the limit on bytes, if its share is used up. Call it before any write: one that
  // can't grow a key, such as PUBLISH or LMOVE, may be refused too.
  Task<> MakeRoom(DbId id);

 private:
  struct Rate;
  struct Room;
  struct Whole;

  Task<> KeepRate(DbId id, std::shared_ptr<Rate> rate);
  Task<> GetRoom(DbId id, std::shared_ptr<Room> room);
  [[nodiscard]] bool IsOutOfRoom(DbId id, Room& room) const;
  template <class Question>
  Task<Result<std::uint64_t>> AskFirst(Question question);

  [[nodiscard]] Result<std::shared_ptr<Whole>> WholeOf(DbId first);
  Task<Result<std::uint64_t>> Answer(AskForRate asked);
  Task<Result<std::uint64_t>> Answer(AskForRoom asked);
  Task<Result<>> ShareRoom(DbId first, Whole& whole);
  // Forgets the databases that this host no longer leads.
  void Sweep();

  replication::Replicas& replicas_;
  replication::Context& context_;
  Locator& locator_;
  tenancy::Rations& rations_;
  std::map<DbId, std::shared_ptr<Rate>> rates_;
  std::map<DbId, std::shared_ptr<Room>> rooms_;
  std::map<DbId, std::shared_ptr<Whole>> wholes_;  // By the id of the first partition.
  Scope scope_;
};

}  // namespace neap::host
