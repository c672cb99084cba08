// tools/check/torture/watchers.h: clients that WATCH a key, wait through whatever happens, and
// EXEC. Meanwhile another client leaves the key as it was, having written it or not.
#pragma once

#include "redis/client.h"
#include "torture/cluster.h"

namespace neap::torture {

class Watchers {
 public:
  explicit Watchers(Cluster& cluster) : cluster_(cluster), runtime_(cluster.outside().runtime()) {}

  void Start(const Tenant& tenant) { scope_.Spawn(KeepWatching(tenant)); }
  void Stop() { scope_.Cancel(); }
  // The first wrong answer.
  [[nodiscard]] const Result<>& verdict() const { return verdict_; }

 private:
  Task<> KeepWatching(Tenant tenant);
  Task<Result<>> WatchOne(const Tenant& tenant);
  // Of the primary that would answer a read now, if any would.
  [[nodiscard]] std::optional<std::uint64_t> ServingEpoch(DbId database) const;

  Cluster& cluster_;
  io::Runtime& runtime_;
  std::uint64_t keys_ = 0;
  Result<> verdict_;
  Scope scope_;
};

}  // namespace neap::torture
