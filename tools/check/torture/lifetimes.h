// tools/check/torture/lifetimes.h: watches times to live run down, against the true time.
#pragma once

#include "torture/cluster.h"

namespace neap::torture {

class Lifetimes {
 public:
  explicit Lifetimes(Cluster& cluster) : cluster_(cluster) {}

  void Start() { scope_.Spawn(Run()); }
  void Stop() { scope_.Cancel(); }
  // Fails once a time to live has been cut short or outlived, or has stood still under one primary.
  [[nodiscard]] Result<> verdict() const { return verdict_; }

 private:
  Task<> Run();
  Task<Result<>> WatchOne(Tenant tenant);
  [[nodiscard]] std::optional<std::uint64_t> Epoch(DbId id) const;

  Cluster& cluster_;
  std::uint64_t keys_ = 0;
  Result<> verdict_;
  Scope scope_;
};

}  // namespace neap::torture
