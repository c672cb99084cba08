// tools/check/torture/expiring_fields.h: changes hashes whose fields expire, and compares each with
// a model, by the true time.
#pragma once

#include "torture/cluster.h"

namespace neap::torture {

class ExpiringFields {
 public:
  explicit ExpiringFields(Cluster& cluster) : cluster_(cluster) {}

  void Start() { scope_.Spawn(Run()); }
  void Stop() { scope_.Cancel(); }
  [[nodiscard]] Result<> verdict() const { return verdict_; }

 private:
  Task<> Run();

  Cluster& cluster_;
  std::uint64_t keys_ = 0;
  Result<> verdict_;
  Scope scope_;
};

}  // namespace neap::torture
