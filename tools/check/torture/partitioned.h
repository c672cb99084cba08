// tools/check/torture/partitioned.h: a database with partitions, its tenant and its operator.
//
// The tenant takes a counter round the partitions, and raises each only once the one before it has
// answered. So at any one moment they differ by one at most, and none is ahead of an earlier one.
#pragma once

#include "redis/client.h"
#include "torture/desk.h"
#include "torture/markers.h"
#include "torture/operator.h"
#include "torture/pipeliners.h"

namespace neap::torture {

class Partitioned {
 public:
  Partitioned(Cluster& cluster, Operator& colleague, Markers& markers)
      : cluster_(cluster), colleague_(colleague), markers_(markers) {}

  void Start();
  void Stop() {
    scope_.Cancel();
    pipeliners_.Stop();
  }
  // Once the cluster has settled. It checks that the records agree, and drops what it has made.
  Task<Result<>> TidyUp();
  [[nodiscard]] Result<> verdict() const { return verdict_; }

 private:
  static constexpr const char* kName = "wide";
  static constexpr const char* kPassword = "secret";

  Task<> Live();
  Task<Result<>> Create();
  Task<> Count();
  Task<Result<>> Read();
  Task<Result<>> Clone();
  Task<Result<>> BackUpAndRestore();
  // Checks that the copy is one moment, from after `least` steps, and drops it.
  Task<Result<>> Examine(std::string name, std::int64_t least);
  Task<Result<>> Change();
  Task<Result<>> Purge();
  Task<Result<>> Drop(std::string name);
  [[nodiscard]] Result<> CheckRecordsAgree() const;

  // A key of that partition.
  [[nodiscard]] std::string KeyIn(std::uint32_t number) const;
  Task<Result<redis::Reply>> Send(std::string database, std::vector<std::string> command);
  Task<Result<std::int64_t>> ReadCounter(std::string database, std::uint32_t number);
  void Note(Result<> result);

  Cluster& cluster_;
  Operator& colleague_;
  Markers& markers_;
  io::Runtime& runtime_ = cluster_.outside().runtime();
  Desk desk_{cluster_};
  Pipeliners pipeliners_{cluster_, kName, kPassword};
  std::uint32_t partitions_ = 0;
  DbId id_{};
  bool created_ = false;
  std::int64_t steps_ = 0;  // How often a counter has been raised, and that was acknowledged.
  int clones_ = 0;
  int restores_ = 0;
  io::Disk* folder_ = nullptr;
  Result<> verdict_;
  Scope scope_;
};

}  // namespace neap::torture
