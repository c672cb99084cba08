// tools/check/torture/splits.h: a database that is split again and again, just as faults strike.
//
// It begins as an ordinary one. Its clients' history must be linearizable, its collections whole,
// each key listed and counted once, and whatever it deletes gone from both halves in time.
#pragma once

#include "audit/workload.h"
#include "redis/client.h"
#include "torture/desk.h"
#include "torture/markers.h"
#include "torture/operator.h"
#include "torture/pipeliners.h"

namespace neap::torture {

class Splits {
 public:
  static constexpr const char* kName = "growing";

  Splits(Cluster& cluster, Operator& colleague, Markers& markers);

  void Start();
  // Often asks for a split, and runs the world until that is under way. A fault should follow.
  void BeginOne();
  void Stop();
  // Once the cluster has settled. Every split that was asked for must come to an end.
  Task<Result<>> CheckFinished();
  // Once its purges have had their time.
  Task<Result<>> Drop();
  [[nodiscard]] Result<> verdict() const { return verdict_; }
  [[nodiscard]] const audit::History& history() const { return workload_.history(); }

 private:
  Task<> Live();
  Task<Result<>> Create();
  Task<Result<>> Fill();
  Task<> Split();
  Task<Result<>> SplitBesideWaiters();
  Task<Result<>> Purge();
  Task<Result<>> MakeCopy();
  Task<Result<>> Copy();
  Task<Result<>> Inspect() { return Inspect(kName); }
  Task<Result<>> Inspect(std::string name);
  Task<Result<>> Drop(std::string name);
  [[nodiscard]] Result<> CheckRecords() const;
  Task<Result<>> AwaitRecords();
  [[nodiscard]] bool IsCeding() const;
  [[nodiscard]] std::size_t Count() const;

  // It has selected the family that only Fill writes to.
  Task<Result<>> LogIn(redis::Client& client, std::string name) const;
  [[nodiscard]] Address AnyHost() const;
  void Note(Result<> result);

  Cluster& cluster_;
  Operator& colleague_;
  Markers& markers_;
  io::Runtime& runtime_ = cluster_.outside().runtime();
  Desk desk_{cluster_};
  Tenant tenant_{{.name = kName, .password = "secret", .families = 2, .tagged = true}};
  audit::Workload workload_;
  Pipeliners pipeliners_{cluster_, kName, tenant_.password};
  bool chosen_ = false;
  bool filled_ = false;
  bool cloned_ = false;
  Result<> verdict_;
  Scope scope_;
};

}  // namespace neap::torture
