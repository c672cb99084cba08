// tools/check/torture/rewinds.h: a database, with partitions or none, that may be split, is
// restored to random moments and then rewound, while its tenant writes.
//
// Each step appends its number to one of a few keys, and is sent only once the last has ended. So a
// copy shows exactly which steps it has.
#pragma once

#include <functional>
#include <set>

#include "torture/desk.h"
#include "torture/operator.h"

namespace neap::torture {

class Rewinds {
 public:
  static constexpr const char* kName = "undone";

  Rewinds(Cluster& cluster, Operator& colleague) : cluster_(cluster), colleague_(colleague) {}

  // Once the archive is on.
  void Start(std::function<void()> before_rewind) {
    before_rewind_ = std::move(before_rewind);
    scope_.Spawn(Live());
  }
  void Stop() { scope_.Cancel(); }
  [[nodiscard]] bool rewinding() const { return rewinding_; }
  // Once the cluster has settled. The database must serve, and all that was made is dropped.
  Task<Result<>> TidyUp();
  [[nodiscard]] const Result<>& verdict() const { return verdict_; }

 private:
  struct Step {
    Instant sent{};
    Instant acknowledged = Instant::max();
  };
  using Numbers = std::set<std::size_t>;

  Task<> Live();
  Task<Result<>> Create();
  Task<> Write();
  Task<Result<>> Rewind();
  Task<Result<Numbers>> Restore(Instant at);
  Task<Result<Numbers>> Read(std::string database);
  Task<Result<std::string>> Send(std::string database, std::vector<std::string> command);
  Task<Result<>> Drop(std::string name);
  // Steps that were sent from `unless_after` on don't count.
  void CheckMoment(Numbers found, Instant moment, Instant unless_after = Instant::max());
  void Note(Result<> result);

  Cluster& cluster_;
  Operator& colleague_;
  io::Runtime& runtime_ = cluster_.outside().runtime();
  Desk desk_{cluster_};
  std::function<void()> before_rewind_;
  bool partitioned_ = false;
  bool created_ = false;
  bool rewinding_ = false;
  int copies_ = 0;
  std::vector<Step> steps_;
  Instant kept_until_ = Instant::max();  // No rewind has gone further back.
  Result<> verdict_;
  Scope scope_;
};

}  // namespace neap::torture
