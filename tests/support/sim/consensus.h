// sim/consensus.h: a linearizable store in place of etcd, and each machine's unreliable way to it.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "io/consensus.h"
#include "sim/runtime.h"

namespace neap::sim {

class ConsensusStore {
 public:
  using Item = io::Consensus::Item;
  using Revision = io::Consensus::Revision;

  // These act at once, so a test can also use them from outside.
  [[nodiscard]] io::Consensus::Value Get(const std::string& key) const;
  [[nodiscard]] io::Consensus::Listing List(const std::string& prefix) const;
  io::Consensus::Swapped Swap(const Item& guard, const std::vector<Item>& changes);
  [[nodiscard]] Revision revision() const { return revision_; }
  // The keys that listings have returned, to all machines together.
  [[nodiscard]] std::uint64_t keys_listed() const { return keys_listed_; }
  [[nodiscard]] std::uint64_t wipes() const { return wipes_; }

  // While it is down no machine reaches it.
  void SetDown(bool down) { down_ = down; }
  [[nodiscard]] bool down() const { return down_; }
  // It is on a machine of its own, whose clock is right. Without that it is no third clock, like
  // one that runs beside the hosts.
  void SetOwnClock(bool has_one) { own_clock_ = has_one; }
  // Swaps then wait their turns, and each takes this long.
  void SetSwapCost(Duration cost) { swap_cost_ = cost; }
  // Forgets past changes, which ends the watches that are behind.
  void Compact();
  // Forgets everything, even the swaps that are on their way, and ends all watches.
  void Wipe();

 private:
  friend class Consensus;

  std::map<std::string, std::string> values_;
  Revision revision_ = 1;
  std::uint64_t wipes_ = 0;
  std::uint64_t keys_listed_ = 0;
  std::deque<std::vector<Item>> history_;  // The changes of the last revisions.
  Signal changed_;
  bool down_ = false;
  bool own_clock_ = true;
  Duration swap_cost_{};
  Duration busy_until_{};
};

class Consensus final : public io::Consensus {
 public:
  // May be changed at any time. A chance applies to each call.
  struct Conditions {
    bool reachable = true;
    Latency latency{200us, 2ms};  // Each way.
    Latency watch_lag{200us, 2ms};
    double lost_request_chance = 0;
    double lost_reply_chance = 0;
    double late_swap_chance = 0;  // It fails with kUnknown, and reaches the store up to 10 s later.
  };

  Consensus(Runtime& runtime, ConsensusStore& store)
      : runtime_(runtime), random_(runtime.timeline().random()), store_(store) {}

  Task<Result<Value>> Get(std::string key) override;
  Task<Result<Listing>> List(std::string prefix) override;
  Task<Result<std::string>> FirstKey(std::string prefix) override;
  Task<Result<Swapped>> SwapIf(std::vector<Item> conditions, Item guard,
                               std::vector<Item> changes) override;
  Task<Error> Watch(std::string prefix, Moment after,
                    std::function<void(const Item&)> changed) override;
  [[nodiscard]] std::vector<std::string> Addresses() const override;
  Task<std::vector<MemberClock>> ReadClocks(Duration limit) override;

  [[nodiscard]] Conditions& conditions() { return conditions_; }
  [[nodiscard]] std::uint64_t calls() const { return calls_; }

 private:
  template <class Serve>
  Task<Result<std::invoke_result_t<Serve>>> Call(Serve serve);
  Task<Failure> TimeOut();
  [[nodiscard]] bool Connected() const { return conditions_.reachable && !store_.down_; }

  Runtime& runtime_;
  Random& random_;
  ConsensusStore& store_;
  Conditions conditions_;
  std::uint64_t calls_ = 0;
};

}  // namespace neap::sim
