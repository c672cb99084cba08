// A log on a simulated machine, with an owner whose state is each database's list of records.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/codec.h"
#include "log/log.h"
#include "sim/world.h"

namespace neap::log {

using Records = std::vector<std::string>;

class LoggedHost final : Owner {
 public:
  explicit LoggedHost(std::uint64_t seed = 1, Log::Options options = {})
      : world(seed), options_(options) {}

  // After machine.Kill() or machine.LosePower().
  void Start() {
    records.clear();
    lost.clear();
    lost_any = failed = false;
    errands = &machine.Start<files::Errands>(machine.runtime(), disk);
    log = &machine.Start<Log>(machine.runtime(), *errands, static_cast<Owner&>(*this), options_);
  }
  Result<> Open() {
    Start();
    return world.Run(log->Open());
  }
  Result<> Reboot() {
    machine.LosePower();
    return Open();
  }

  Lsn Append(DbId db, const std::string& text, Duration keep_at_most = 24h) {
    records[db].push_back(text);
    data_from.emplace(db, world.WallTime());
    return log->Append(db, Encode(Records{text}), world.WallTime(), keep_at_most, compress);
  }
  void Commit(DbId db, const std::string& text, Duration keep_at_most = 24h) {
    world.Run(log->WaitDurable(Append(db, text, keep_at_most)));
  }
  // As a flush does: later summaries leave out what the database holds now.
  void Flush(DbId db, Duration keep_at_most) {
    records[db].clear();
    data_from.erase(db);
    world.Run(
        log->WaitDurable(log->Append(db, Encode(Records{}), std::nullopt, keep_at_most, false)));
  }

  sim::World world;
  sim::Machine& machine = world.AddMachine("host");
  sim::Disk& disk = machine.disk();
  files::Errands* errands = nullptr;
  Log* log = nullptr;

  bool compress = false;
  std::map<DbId, Records> records;
  std::map<DbId, Instant> data_from;
  std::map<DbId, int> durable_calls;
  std::set<DbId> flushes_wanted;
  std::set<DbId> lost;
  bool lost_any = false;
  bool failed = false;

 private:
  Result<> Replay(DbId db, Bytes record) override {
    const Records more = Decode<Records>(record).value();
    if (more.empty()) records[db].clear();
    records[db].insert(records[db].end(), more.begin(), more.end());
    return {};
  }
  void OnLost(std::optional<DbId> db) override {
    if (db) lost.insert(*db);
    lost_any |= !db;
  }
  Task<Summary> Summarize(DbId db) override {
    Summary summary{[encoded = Encode(records[db])] { return encoded; }};
    if (data_from.contains(db)) summary.data_from = data_from[db];
    co_return summary;
  }
  [[nodiscard]] std::uint64_t UnflushedBytes(DbId db) const override {
    return records.contains(db) ? Encode(records.at(db)).size() : 0;
  }
  void WantFlush(DbId db) override { flushes_wanted.insert(db); }
  void OnDurable(DbId db) override { ++durable_calls[db]; }
  void OnFailure(const Error&) override { failed = true; }

  Log::Options options_;
};

}  // namespace neap::log
