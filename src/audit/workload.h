// audit/workload.h: Redis clients that record a history, in simulation or on real sockets.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "audit/history.h"
#include "audit/plan.h"
#include "io/network.h"
#include "io/runtime.h"

namespace neap::audit {

// No client ever resends. It moves to another host when one fails it, and now and then anyway.
class Workload {
 public:
  struct Options {
    std::vector<Address> hosts;
    std::vector<Tenant> tenants;  // Empty at first. The earlier get more of the load.
    std::size_t clients = 16;
    std::size_t keys = 1000;  // For each tenant.
    std::size_t value_bytes = 100;
    Duration think{};  // The most that a client waits between requests.
    Duration patience = 3s;
  };

  Workload(io::Runtime& runtime, io::Network& network, Options options);

  void Start();
  // Operations in flight stay unknown.
  void Stop() { clients_.Cancel(); }
  // Reads every key, so that a lost write shows. Fails if that takes longer than `limit`.
  Task<Result<>> ReadBack(Duration limit);

  // Its times count from the workload's creation.
  [[nodiscard]] const History& history() const { return history_; }

 private:
  class Connection;

  Task<> RunClient();
  Task<Result<>> ReadBack(const Tenant& tenant, Uptime deadline);

  io::Runtime& runtime_;
  io::Network& network_;
  Options options_;
  Planner planner_;
  Uptime began_;
  std::uint64_t connections_ = 0;
  History history_;
  Scope clients_;
};

}  // namespace neap::audit
