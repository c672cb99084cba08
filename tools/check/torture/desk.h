// tools/check/torture/desk.h: runs an operator's command as a process of its own would.
#pragma once

#include <spdlog/spdlog.h>

#include <string>

#include "admin/cluster.h"
#include "torture/cluster.h"

namespace neap::torture {

using Session = admin::Cluster;

// One command's way to etcd. Like the real client, it writes nothing to an etcd that was replaced
// under it, until that has been rebuilt. Nodes go without this guard, which is harsher.
class WaryConsensus final : public io::Consensus {
 public:
  // With `stall_chance` it dawdles between deciding on a change and sending it.
  WaryConsensus(Cluster& cluster, double stall_chance);

  Task<Result<Value>> Get(std::string key) override { return inner_.Get(std::move(key)); }
  Task<Result<Listing>> List(std::string prefix) override { return inner_.List(std::move(prefix)); }
  Task<Result<std::string>> FirstKey(std::string prefix) override {
    return inner_.FirstKey(std::move(prefix));
  }
  Task<Result<Swapped>> SwapIf(std::vector<Item> conditions, Item guard,
                               std::vector<Item> changes) override;
  Task<Error> Watch(std::string prefix, Moment after,
                    std::function<void(const Item&)> changed) override {
    return inner_.Watch(std::move(prefix), after, std::move(changed));
  }

 private:
  io::Runtime& runtime_;
  io::Consensus& inner_;
  const sim::ConsensusStore& store_;
  std::uint64_t wipes_;
  double stall_chance_;
};

class Desk {
 public:
  static constexpr Duration kPatience = 15s;
  static constexpr int kTries = 5;

  explicit Desk(Cluster& cluster, double stall_chance = 0)
      : cluster_(cluster), runtime_(cluster.outside().runtime()), stall_chance_(stall_chance) {}

  // Runs `command(Session&)` once.
  template <class Command>
  std::invoke_result_t<Command&, Session&> Run(std::string what, Command command) {
    spdlog::info("OPERATOR {}", what);
    WaryConsensus consensus(cluster_, stall_chance_);
    Session session(runtime_, cluster_.outside().network(), consensus, Options());
    NEAP_CO_TRY(co_await session.Connect());
    auto result = co_await command(session);
    spdlog::info("OPERATOR {}: {}", what, result ? "done" : result.error().message);
    co_return result;
  }

  // Until it succeeds. The first run may be killed.
  template <class Command>
  std::invoke_result_t<Command&, Session&> Insist(std::string what, Command command) {
    Random& random = runtime_.random();
    for (int tries = 1;; ++tries) {
      const Duration limit = tries == 1 && random.Chance(0.3) ? random.Between(0s, 100ms) : 1h;
      auto result = co_await io::WithTimeout(runtime_, limit, Run(what, command));
      if (result || tries == kTries) co_return result;
      co_await io::Sleep(runtime_, random.Between(0s, 1s));
    }
  }

 private:
  [[nodiscard]] Session::Options Options() const;

  Cluster& cluster_;
  io::Runtime& runtime_;
  double stall_chance_;
};

}  // namespace neap::torture
