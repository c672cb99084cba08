// A host with one copy of each database, and real workers, in a simulated world.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "engine/engine.h"
#include "pool/worker.h"
#include "sim/world.h"

namespace neap::engine {

// What a database's log holds. It outlives its engines.
struct Stored {
  struct Entry {
    LogIndex index = 0;
    Instant time{};
    Bytes writes;
    std::optional<Edit> edit;
  };

  DbId id{};
  Settings settings;
  Manifest manifest;
  std::deque<Entry> entries;  // Those after the last flush.
  Mark last;
  LogIndex committed = 0;
  Instant time{};
  std::function<void()> on_edit;  // After each is applied.
};

// Commits entries in order, a moment after they are logged.
class OneCopy final : public Journal {
 public:
  OneCopy(Shared& shared, Stored& stored);

  [[nodiscard]] Engine& engine() { return engine_; }
  Task<> Committed(LogIndex index);

  [[nodiscard]] Instant Now() override;
  [[nodiscard]] Duration Lag() override { return lag; }
  [[nodiscard]] Instant logged_time() const override { return stored_.time; }
  [[nodiscard]] Mark last() const override { return stored_.last; }
  [[nodiscard]] LogIndex committed() const override { return stored_.committed; }
  LogIndex Append(Bytes writes) override { return Log({.writes = std::move(writes)}); }
  Task<> Ship(std::vector<FileInfo> files) override;
  Task<Result<>> Commit(Edit edit) override;

  // No edit is logged while the permit lives.
  Task<Semaphore::Permit> HoldEdits() { return lock_.Acquire(); }

  Duration lag{};
  double commit_failure_chance = 0;
  Duration next_shipping_time{};  // More than is usual.

 private:
  LogIndex Log(Stored::Entry entry);
  void CommitThrough(LogIndex index);
  void Hold(const std::vector<FileInfo>& files);

  Shared& shared_;
  Stored& stored_;
  Instant now_;
  std::map<FileId, files::FileRef> files_;
  Signal committed_;
  Semaphore lock_{1};
  io::Timer sync_;
  Engine engine_;
};

class Rig {
 public:
  struct Options {
    std::uint64_t seed = 1;
    MemoryBudget::Limits memory;
    std::size_t cache_bytes = 8 * kMiB;
    std::size_t workers = 2;
    schedule::Admission::Limits worker_limits;
  };

  explicit Rig(const Options& options);
  Rig(const Rig&) = delete;
  Rig& operator=(const Rig&) = delete;
  ~Rig() { host_.Kill(); }

  Stored& Create(Settings settings);
  [[nodiscard]] OneCopy& copy(const Stored& db) { return *process_->copies.at(db.id); }
  [[nodiscard]] Engine& engine(const Stored& db) { return copy(db).engine(); }
  [[nodiscard]] Shared& shared() { return process_->shared; }
  [[nodiscard]] sim::Machine& host() { return host_; }

  // The host loses power, with the tasks spawned on it and some of what had not committed.
  void StopHost();
  void StartHost();
  void StopWorker(std::size_t worker) { worker_machines_[worker]->Kill(); }
  pool::Worker& StartWorker(std::size_t worker, std::uint64_t rate_bytes_per_s = 0);
  void StopPool();
  void StartPool();

  // Runs a transaction and waits until it may be told.
  Task<Result<>> Serve(const Stored& db, Intent intent, Engine::Body body);
  Task<Result<>> Put(const Stored& db, std::string key, std::string value);
  // These run the world. They use the first family.
  Result<> Write(const Stored& db, const std::function<void(Transaction&)>& write);
  Result<std::optional<std::string>> Get(const Stored& db, const std::string& key);
  void Flush(const Stored& db) { NEAP_CHECK(world.Run(engine(db).Flush())); }

  [[nodiscard]] std::string PathOf(FileId file);

  sim::World world;
  std::vector<schedule::Rewrite> rewrites;

 private:
  struct Process {
    Process(Rig& rig, sim::Machine& machine);

    files::FileStore store;
    table::Cache cache;
    pool::Client pool;
    Shared shared;
    std::map<DbId, std::unique_ptr<OneCopy>> copies;
  };

  Options options_;
  sim::Machine& host_ = world.AddMachine("host");
  std::vector<Address> addresses_;
  std::vector<sim::Machine*> worker_machines_;
  std::deque<Stored> databases_;
  Process* process_ = nullptr;
};

// Bytes that do not compress.
[[nodiscard]] std::string Noise(Random& random, std::size_t size);

}  // namespace neap::engine
