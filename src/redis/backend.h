// redis/backend.h: what a tenant's connection needs from the host that accepted it.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/task.h"
#include "engine/transaction.h"
#include "redis/client_list.h"
#include "redis/slot_map.h"

namespace neap::redis {

// Which password a connection gave. All zero if that is not known.
struct Login {
  std::uint64_t password = 0;  // It tells the database's passwords apart, and gives none away.
  std::uint64_t version = 0;   // Of the database's record that accepted it.

  bool operator==(const Login&) const = default;
};

// Data commands that run as one transaction: a stretch of a pipeline, or a MULTI block.
struct Batch {
  static constexpr bool kAdvisory = true;

  Bytes commands;  // In a form private to this folder. It crosses the wire when forwarded.
  std::uint32_t operations = 0;  // None for a batch that has been counted already.
  bool writes = false;           // If not, running it twice is harmless.
  bool grows = false;  // It may store more, so quotas and full disks refuse it. Deletes don't.
  Login login;
  std::uint64_t room_bytes = 0;  // The most that its replies may take.
};

namespace script {
class Sandboxes;
}  // namespace script

class Cursors;

// Keeps one step's failure from being that of its whole pipeline.
struct Culprit {
  std::optional<std::uint64_t> step;  // Execute sets it while a step of a pipeline is under way.
  std::optional<Error> error;  // Once this is set, Execute gives it as that step's reply, and ends.
};

class SlotCounts;
struct UsedKeys;

struct Venue {
  // Where a batch's scripts find what was compiled before. Without it, each starts afresh.
  script::Sandboxes* sandboxes = nullptr;
  DbId db{};
  Culprit* culprit = nullptr;
  bool importing = false;  // The database follows another server, so tenants may only read.
  // Where SCAN leaves its cursors for other hosts, under the id of the whole database.
  Cursors* cursors = nullptr;
  DbId whole{};
  SlotCounts* slot_counts = nullptr;
  std::optional<Instant> stayed;  // It stands for Header::resumed: see engine::Fence::OnStay.
  UsedKeys* used = nullptr;       // Execute adds to it.
};

// Runs on the primary, and appends the batch's result to `out`. A command's own error is part of
// that result. A failure means that the transaction must be discarded.
Task<Result<>> Execute(const Batch& batch, engine::Transaction& transaction, std::string& out,
                       Venue venue = {});

// Whether any of its steps runs a tenant's own code.
[[nodiscard]] bool HasScript(const Batch& batch);

// Of a pipeline whose first step names a key.
[[nodiscard]] HashSlot FirstSlot(const Batch& batch);

// The keys that a batch may write, by hashes of their names, in whichever family. A blocked
// client's later tries have none, since its first has fixed its place in the order.
struct WrittenKeys {
  std::vector<std::uint64_t> hashes;
  bool any = false;     // It doesn't name them, or has too many.
  bool script = false;  // It may also use keys that it has not declared.
};
[[nodiscard]] WrittenKeys KeysOf(const Batch& batch);

class EndWatcher : public internal::Linked {
 public:
  virtual void OnClientsEnd() = 0;

 protected:
  ~EndWatcher() = default;
};

// The client that a batch is run for. See redis/attendance.h.
class Caller {
 public:
  // No other connection to the cluster has it. Never zero.
  [[nodiscard]] virtual std::uint64_t id() const = 0;
  // It may have been waiting since then. The batch is *late* from kHeldUp after that.
  [[nodiscard]] virtual Uptime waiting_since() = 0;
  [[nodiscard]] virtual bool late() = 0;
  // Its input may have waited for longer than this machine's clocks show.
  virtual void OnLostTime() = 0;
  // If not, it is late, and may have waited since any time.
  [[nodiscard]] virtual bool dated() = 0;
  // Fails, and ever after, if the batch is late, the client has ended, and no primary need be asked
  // whether it could still run.
  [[nodiscard]] virtual Result<> CheckPresent() = 0;
  // A write has been dropped for its end, so none that follows may run. Returns the error.
  [[nodiscard]] virtual Failure Dismiss() = 0;
  // The batch is a try of a command that may block.
  [[nodiscard]] virtual bool blocking() const = 0;
  // Either side has closed its connection, or it has stopped sending. It costs a system call.
  [[nodiscard]] virtual bool ended() const = 0;
  // The watcher is told as that is noticed, if it still exists, or at once if it has been. A client
  // has one for each partition that its pipeline is at.
  virtual void WatchEnd(EndWatcher& watcher) = 0;
  // Its input is not being read, so its end might not show.
  [[nodiscard]] virtual bool backlogged() const = 0;
  // It has waited for one of Celery's or RQ's queues.
  [[nodiscard]] virtual bool is_worker() const = 0;

 protected:
  ~Caller() = default;
};

struct ClusterHost {
  NodeName name;
  Address address;  // For clients.
};

// A partition's primary.
struct Leader {
  NodeName host;
  Address address;  // For clients.
  bool here = false;
  bool confirmed = false;              // It said so itself, a moment ago.
  std::vector<ClusterHost> followers;  // Those that are in sync.
  ClusterHost asked;                   // The host that gave this answer.
};

// One connection's way to its database.
class Tenant {
 public:
  virtual ~Tenant() = default;

  [[nodiscard]] virtual DbId id() const = 0;
  [[nodiscard]] virtual const std::string& name() const = 0;
  [[nodiscard]] virtual std::size_t families() const = 0;
  // Its quota, or zero.
  [[nodiscard]] virtual std::uint64_t max_bytes() const = 0;
  // Asks each partition's primary how many bytes it stores.
  virtual Task<Result<std::uint64_t>> Measure() = 0;
  // Asks the primary, which fails it if the password has been changed. Then families() counts every
  // one that was added before this call, and Backend::Locate names that primary or a later one.
  virtual Task<Result<>> Refresh() = 0;
  [[nodiscard]] virtual Login login() const = 0;
  // The password that it gave has been changed, and any overlap is over. Or its database was
  // dropped a while ago.
  [[nodiscard]] virtual bool revoked() const = 0;
  // As far as this host has heard, which takes a few seconds at most.
  [[nodiscard]] virtual bool dropped() const = 0;

  // Executes the batch on the primary, and appends its result to `out` once that is safe to tell.
  // kUnknown: its writes may take effect. kNotFound: the database was dropped. After any failure
  // but kUnknown its writes never take effect.
  // `caller` is null for a batch that the host makes up.
  virtual Task<Result<>> Run(const Batch& batch, std::string& out, Caller* caller) = 0;
  // The same, in any partition, where Run is for the first.
  virtual Task<Result<>> RunIn(PartitionIndex /*partition*/, const Batch& batch, std::string& out,
                               Caller* caller) {
    return Run(batch, out, caller);
  }

  // Both are as far as this host has heard. An ordinary database may become partitioned.
  [[nodiscard]] virtual bool partitioned() const { return false; }
  [[nodiscard]] virtual std::shared_ptr<const SlotMap> map() { return SlotMap::OfOnePartition(); }
  // Asks for a newer map. It may get none.
  virtual Task<> RefreshMap() { co_return; }
  // By the record of this host's own replica.
  [[nodiscard]] virtual bool LeadsHere(PartitionIndex partition) const = 0;
  virtual Task<Result<Leader>> FindLeader(PartitionIndex partition) = 0;
};

// For SENTINEL. These are client addresses.
struct Whereabouts {
  Address primary;
  std::vector<Address> followers;
};

struct Glanced {
  // What Confirm must be given. Absent if the result is safe to tell already.
  std::optional<std::uint64_t> mark;
  DbId db{};                             // That too. It is the partition that was read.
  Instant right_until = Instant::max();  // It is right if it was asked for by this time of day.
};

class Backend {
 public:
  // kInvalid if there is no such database or the password is wrong; they look alike.
  virtual Task<Result<std::unique_ptr<Tenant>>> LogIn(std::string database,
                                                      std::string password) = 0;
  // kNotFound if the name has gone to another database than `id`.
  virtual Task<Result<Whereabouts>> Locate(std::string database, DbId id) = 0;
  // What Server::ListClients gives on all other hosts. It fails rather than leave one out.
  virtual Task<Result<std::string>> ListClientsElsewhere(DbId id, ClientQuery query) = 0;
  // Those of this host's clients, and of the databases that it leads.
  [[nodiscard]] virtual Cursors& cursors() = 0;
  // Copies one there from the host that drew it, if that still has it.
  virtual Task<> FetchCursor(DbId /*id*/, FamilyIndex /*family*/, std::uint64_t /*cursor*/) {
    co_return;
  }

  // As Tenant::Run, for a batch that only reads, during an annex's visit. Absent if it can't be run
  // here and at once, and `out` is then of no use.
  [[nodiscard]] virtual std::optional<Glanced> Glance(DbId db, const Batch& batch,
                                                      engine::GlanceDepth depth,
                                                      std::string& out) const = 0;
  // Finds out whether what was glanced at with that mark is safe to tell. `told` is called
  // once and soon, perhaps from inside, or as the backend is destroyed.
  virtual void Confirm(DbId db, std::uint64_t mark, Instant right_until,
                       std::function<void(bool confirmed)> told) = 0;
  // Glances leave no trace, so the loop is told of them afterwards, many at a time.
  virtual void OnGlanced(DbId db) = 0;

 protected:
  ~Backend() = default;
};

}  // namespace neap::redis
