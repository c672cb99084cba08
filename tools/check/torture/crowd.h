// tools/check/torture/crowd.h: connections that send faster than they are answered.
//
// Each counts, with plain commands and with transactions. What is refused must not have counted,
// and every reply must be that of its own command.
#pragma once

#include "redis/client.h"
#include "torture/cluster.h"

namespace neap::torture {

class Crowd {
 public:
  explicit Crowd(Cluster& cluster) : cluster_(cluster) {}

  void Start();
  void Stop() { scope_.Cancel(); }
  [[nodiscard]] Result<> verdict() const { return verdict_; }

 private:
  Task<> Gather();
  Task<Result<>> Press(const Tenant& tenant, Address host, std::string key);
  Task<> Send(redis::Client& client, std::string key, Duration gap, std::size_t steps);
  Task<Result<>> Check(redis::Client& client, std::size_t steps);

  Cluster& cluster_;
  io::Runtime& runtime_ = cluster_.outside().runtime();
  Result<> verdict_;
  Scope scope_;
};

}  // namespace neap::torture
