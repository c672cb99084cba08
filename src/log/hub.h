// log/hub.h: owns a log on the main loop for shards that have loops of their own.
//
// It appends what their ports send, tells each how far that is durable, and passes what the log
// asks about a database to the shard that has it.
#pragma once

#include <deque>
#include <functional>
#include <set>
#include <unordered_map>
#include <vector>

#include "log/log.h"
#include "log/shard_port.h"

namespace neap::log {

class Hub final : public Owner {
 public:
  struct Shard {
    io::Loop* loop = nullptr;
    ShardPort* port = nullptr;  // Only that loop may use it.
  };

  // `log` has this as its owner, and may be made later.
  Hub(io::Loop& main, Log& log, std::function<void(const Error&)> failed)
      : main_(main), log_(log), failed_(std::move(failed)) {}

  // Before the log is opened, in the order of ShardOf.
  void Connect(const std::vector<Shard>& shards);
  // Once it has been. The ports know all that it found before they run anything posted later.
  void Start();
  // Tells the ports what has changed. Call it after changing what was set aside.
  void Publish();

 private:
  friend class ShardPort;

  struct Spoke : Shard {
    Lsn durable = 0;          // By the port's numbers.
    std::deque<Lsn> pending;  // The log's numbers of the records after that.

    [[nodiscard]] Lsn taken() const { return durable + pending.size(); }
  };

  Result<> Replay(DbId db, Bytes record) override;
  Task<Result<>> AwaitReplay() override;
  void OnLost(std::optional<DbId> db) override;
  Task<Summary> Summarize(DbId db) override;
  [[nodiscard]] std::uint64_t UnflushedBytes(DbId db) const override;
  void WantFlush(DbId db) override;
  void OnDurable(DbId /*db*/) override {}
  void OnFailure(const Error& error) override { failed_(error); }
  void OnOldestData(std::optional<DbId> db) override;

  void Append(const Record& record, Duration keep_at_most, std::uint64_t unflushed_bytes);
  Task<> TellProgress();
  void PublishWithin(Duration delay);
  [[nodiscard]] std::size_t IndexOf(DbId db) const;
  template <class Action>
  void Tell(const Spoke& spoke, Action action);

  io::Loop& main_;
  Log& log_;
  std::function<void(const Error&)> failed_;
  std::vector<Spoke> spokes_;
  std::unordered_map<DbId, std::uint64_t> unflushed_;  // As of each one's last record.
  std::set<DbId> aged_;                                // Their ports have yet to hear.
  std::set<DbId> summarizing_;
  io::Timer publishing_{main_.runtime()};
  Scope scope_;
};

}  // namespace neap::log
