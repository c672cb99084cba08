// audit/workload.h: Redis clients that record a history, in simulation or on real sockets.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "audit/history.h"
#include "audit/plan.h"
#include "audit/queues.h"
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
    // Each adds to a counter through one host and then reads it through another, about once a
    // second. By the time that a primary is deposed, the busy clients are all stuck in writes to
    // it. These are free to catch it in a stale read.
    std::size_t chasers = 16;
    // These work on collections and with scripts, and the first tenant has queues.
    std::size_t collectors = 3;
    std::size_t keys = 1000;  // For each tenant.
    std::size_t value_bytes = 100;
    Duration think{};  // The most that a client waits between requests.
    // Longer than a host takes to refuse a request, or no refusal would ever be recorded.
    Duration patience = 5s;
  };

  // Another database, which started as a tenant was at some moment from `from` to `to`.
  struct Copy {
    std::string name;
    Uptime from;
    Uptime to;
  };

  Workload(io::Runtime& runtime, io::Network& network, Options options);

  void Start();
  // For the next Start.
  void SetPace(Duration think, std::size_t chasers) {
    options_.think = think;
    options_.chasers = chasers;
  }
  // Operations in flight stay unknown.
  void Stop() { clients_.Cancel(); }
  // Reads every key, so that a lost write shows. Fails if that takes longer than `limit`.
  Task<Result<>> ReadBack(Duration limit);
  // Likewise, and records each read as one of the source at that time. Nobody may write the copy.
  Task<Result<>> ReadCopy(const Tenant& source, Copy copy, Duration limit) {
    return ReadBack(source, std::move(copy), limit);
  }

  // Its times count from the workload's creation.
  [[nodiscard]] const History& history() const { return history_; }

 private:
  class Connection;

  Task<> RunClient(Planner& planner);
  Task<> RunChaser();
  Task<Result<>> ReadBack(const Tenant& tenant, std::optional<Copy> copy, Duration limit);
  Task<Result<>> CheckQueues(Duration limit);

  io::Runtime& runtime_;
  io::Network& network_;
  Options options_;
  Planner planner_;
  Planner collected_;
  std::optional<Queues> queues_;
  Uptime began_;
  std::uint64_t connections_ = 0;
  History history_;
  Scope clients_;
};

}  // namespace neap::audit
