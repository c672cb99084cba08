// tools/check/torture/operator.h: runs operators' commands while the faults go on, and checks what
// they claim. A command may fail, or be cut off and run again, but may not be wrong.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "audit/workload.h"
#include "torture/desk.h"
#include "torture/markers.h"

namespace neap::torture {

class Operator {
 public:
  Operator(Cluster& cluster, audit::Workload& workload, Markers& markers);

  void Start();
  void Stop() { scope_.Cancel(); }
  // Backs a database up to a folder that crawls, again and again until Stop.
  void BackUpSlowly();
  // After Stop. Undoes or finishes what the commands and the faults left: a lost catalog, drained
  // and destroyed hosts, a paused pool, half-made copies, other numbers of replicas.
  Task<Result<>> TidyUp();
  // Overrides for any database that waits because one of its two in-sync replicas was the victim's.
  // The other has every write, so nothing is lost.
  void AcceptLossIfStuck(Node& victim);
  Task<Result<>> SetPoolPaused(bool paused);
  [[nodiscard]] bool may_have_paused_pool() const { return pausing_; }
  [[nodiscard]] bool may_have_left_two_replicas() const { return asked_for_two_; }

  // The first wrong thing that a command did or said.
  [[nodiscard]] const Result<>& verdict() const { return verdict_; }
  // No rebuild may accept the loss of a database that is kept.
  void Keep(const std::string& name, bool kept) {
    kept ? void(kept_.insert(name)) : void(kept_.erase(name));
    if (kept) doomed_.erase(name);  // That was an earlier, unfinished one of the same name.
  }
  [[nodiscard]] sim::Disk& NewFolder() { return machine_.disk(folders_++); }

 private:
  using Chore = Task<Result<>> (Operator::*)(const Tenant&);

  Task<> Work();
  Task<> WatchCatalog();

  Task<Result<>> Move(const Tenant& tenant);
  Task<Result<>> Drain(const Tenant& tenant);
  Task<Result<>> Purge(const Tenant& tenant);
  Task<Result<>> PurgeAgainAndAgain(const Tenant& tenant);
  Task<Result<>> PassTheRoleRound(const Tenant& tenant);
  Task<Result<>> Show(const Tenant& tenant);
  Task<Result<>> Bill(const Tenant& tenant);
  Task<Result<>> ChangeSettings(const Tenant& tenant);
  Task<Result<>> ChangeReplicas(const Tenant& tenant);
  Task<Result<>> AddFamily(const Tenant& tenant);
  Task<Result<>> Salvage(const Tenant& tenant);
  Task<Result<>> PausePool(const Tenant& tenant);
  Task<Result<>> Clone(const Tenant& tenant);
  Task<Result<>> BackUpAndRestore(const Tenant& tenant);
  Task<Result<>> ExportAndImport(const Tenant& tenant);

  Task<Result<>> Examine(const Tenant& source, catalog::Database copy, Uptime from, Uptime to);
  Task<Result<>> PutReplicasBack(DbId id);
  Task<Result<>> RebuildCatalog();
  Task<Result<>> DropSetAside(std::string name);
  void Note(Result<> result);

  Cluster& cluster_;
  audit::Workload& workload_;
  Markers& markers_;
  sim::Machine& machine_;
  Random& random_;
  Desk desk_{cluster_};
  std::vector<Chore> repertoire_;
  int copies_ = 0;
  bool pausing_ = false;  // And it has not been resumed since the commands stopped.
  bool asked_for_two_ = false;
  std::set<std::string> kept_;    // Copies that were finished, and not dropped.
  std::set<std::string> doomed_;  // Copies that were put back in the catalog by an override.
  Result<> verdict_;
  // Each backup has a disk of the machine's. One of the process's would be gone before its calls.
  std::size_t folders_ = 0;
  Scope scope_;
};

}  // namespace neap::torture
