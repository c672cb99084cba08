// tools/check/torture/bystanders.h: clients whose answers the linearizability checker can't judge.
//
// They subscribe, give up on their commands, count together, keep queues under a family's TTL, and
// meet a quota.
#pragma once

#include <set>

#include "redis/client.h"
#include "torture/cluster.h"

namespace neap::torture {

class Bystanders {
 public:
  explicit Bystanders(Cluster& cluster) : cluster_(cluster) {}

  void Start();
  void Stop() { scope_.Cancel(); }
  // After Stop, once the catalog is whole. It lifts any quota.
  Task<Result<>> TidyUp();
  [[nodiscard]] Result<> verdict() const { return verdict_; }

 private:
  // Each gives up, with no verdict, if a host fails it.
  using Story = Task<Result<>> (Bystanders::*)(const Tenant&);

  Task<> Repeat(Story story);
  Task<Result<std::unique_ptr<redis::Client>>> Connect(const Tenant& tenant);
  // A subscriber hears every confirmed message, once and in order, until its connection ends.
  Task<Result<>> Listen(const Tenant& tenant);
  // A write whose client has long gone does not undo a later one.
  Task<Result<>> GiveUp(const Tenant& tenant);
  // In a family that was added, a queue lasts for the family's TTL from its last push.
  Task<Result<>> KeepAQueue(const Tenant& tenant);
  // A string and a sorted set that only it changes, a little at a time, hold what it has made them.
  Task<Result<>> Tinker(const Tenant& tenant);
  // Connections that send at the same moment, and so share rounds, each count exactly once.
  Task<Result<>> CountTogether(const Tenant& tenant);
  // For a moment, so that all other clients have some of their commands refused.
  Task<Result<>> Squeeze(const Tenant& tenant);
  Task<Result<>> SetQuota(const Tenant& tenant, std::uint64_t bytes);

  Cluster& cluster_;
  io::Runtime& runtime_ = cluster_.outside().runtime();
  std::uint64_t names_ = 0;
  std::set<DbId> squeezed_;  // Since the last TidyUp.
  Result<> verdict_;
  Scope scope_;
};

}  // namespace neap::torture
