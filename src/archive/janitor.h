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
  Task<Result<>> SweepStrays(const Vault& vault, std::set<DbId> strays);
  Task<std::set<DbId>> FindTended();
  Task<Result<>> Tend(const Vault& vault, catalog::Database record, Instant now);

  replication::Context& context_;
  TellTime tell_time_;
  std::map<DbId, Charge> charges_;
  std::map<DbId, Uptime> strays_;  // Those that the catalog lacks, and since when.
  std::string trouble_;
  Uptime next_round_;
  Scope round_;
};

}  // namespace neap::archive
