// archive/janitor.h: the controller sweeps the databases that no primary archives: those that were
// dropped or left out, those that are down, and those that a rebuilt catalog lacks.
#pragma once

#include <functional>
#include <map>

#include "archive/lag.h"
#include "archive/sweep.h"
#include "replication/context.h"

namespace neap::archive {

class Janitor {
 public:
  Janitor(replication::Context& context, TellTime tell_time)
      : context_(context), tell_time_(std::move(tell_time)) {}

  // Begins a round if one is due.
  void Review(const Vault& vault);
  // The next round may be an hour away, and the note of its end, or its erasure, must not wait.
  void OnDropped(const catalog::Database& record) { dropped_[record.id] = record; }
  void AddTo(Lag& lag) const;

 private:
  // What the last sweep of one database found.
  struct Charge {
    Terms terms;
    Holding holding;
    std::optional<Uptime> sweep_again;
    bool late = false;
  };

  Task<> GoRound(Vault vault);
  Task<Result<>> SweepUntended(const Vault& vault);
  Task<> TendDropped(Vault vault);
  Task<Result<>> SweepStrays(const Vault& vault, std::set<DbId> strays, Instant rebuilt);
  Task<std::set<DbId>> FindTended();
  Task<Result<>> Tend(const Vault& vault, catalog::Database record, Instant now);

  replication::Context& context_;
  TellTime tell_time_;
  std::map<DbId, Charge> charges_;
  std::map<DbId, catalog::Database> dropped_;  // Not swept since their records changed.
  Duration rest_{};                            // After a failure at those.
  Uptime rest_until_;
  std::string trouble_;
  Uptime next_round_;
  Scope round_;
};

}  // namespace neap::archive
