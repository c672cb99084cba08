// tools/check/torture/newcomer.h: a tenant who moves in from a server that is being written, and
// then copies its keys about with DUMP and RESTORE.
#pragma once

#include "audit/source.h"
#include "torture/desk.h"
#include "torture/operator.h"

namespace neap::torture {

class Newcomer {
 public:
  Newcomer(Cluster& cluster, Operator& colleague) : cluster_(cluster), colleague_(colleague) {}

  void Start();
  void Stop() { scope_.Cancel(); }
  // Once the cluster has settled. It finishes the import, compares the two, and drops its own.
  Task<Result<>> TidyUp();
  [[nodiscard]] Result<> verdict() const { return verdict_; }

 private:
  enum class Stage : std::uint8_t { kAbsent, kFollowing, kFinishing, kFinished };

  Task<> Live();
  Task<Result<>> Import();
  Task<Result<>> Finish();
  // It fails with kDamaged if it gets a wrong answer.
  Task<Result<>> Visit();

  Cluster& cluster_;
  Operator& colleague_;
  io::Runtime& runtime_ = cluster_.outside().runtime();
  Desk desk_{cluster_};
  std::optional<audit::Source> source_;
  Stage stage_ = Stage::kAbsent;
  std::int64_t seen_ = 0;  // The most that the source's counters have shown here.
  Result<> verdict_;
  Scope scope_;
};

}  // namespace neap::torture
