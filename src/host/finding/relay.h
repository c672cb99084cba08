// host/finding/relay.h: reads the catalog for logins, which anyone can send at any rate.
//
// One host of a large fleet sees too few of a flood's logins to gather them. So once reads are
// proving fruitless, each group of hosts sends them to the catalog::Gatherer of one of its number.
#pragma once

#include <string>
#include <vector>

#include "catalog/gatherer.h"
#include "io/consensus.h"
#include "replication/context.h"

namespace neap::host {

struct ReadKey {
  static constexpr rpc::Type kType = 75;
  using Reply = io::Consensus::Value;
  std::string key;
};

class Relay final : public io::Consensus {
 public:
  Relay(replication::Context& context, io::Consensus& store) : context_(context), store_(store) {}

  void Serve(rpc::Handlers& handlers);
  // A read found nothing, or repeats one of a moment ago. Only these make others wait.
  void NoteFruitless();

  Task<Result<Value>> Get(std::string key) override;
  Task<Result<Listing>> List(std::string prefix) override { return store_.List(std::move(prefix)); }
  Task<Result<std::string>> FirstKey(std::string prefix) override {
    return store_.FirstKey(std::move(prefix));
  }
  Task<Result<Swapped>> SwapIf(std::vector<Item> conditions, Item guard,
                               std::vector<Item> changes) override {
    return store_.SwapIf(std::move(conditions), std::move(guard), std::move(changes));
  }
  Task<Error> Watch(std::string prefix, Moment after,
                    std::function<void(const Item&)> changed) override {
    return store_.Watch(std::move(prefix), after, std::move(changed));
  }

 private:
  void ChooseGatherer(std::size_t skipped);

  replication::Context& context_;
  io::Consensus& store_;
  catalog::Gatherer own_{context_.runtime, store_};

  Uptime forgiven_at_{};  // When the fruitless reads so far will have been forgotten.
  NodeName gatherer_;
  std::size_t skipped_ = 0;
  Uptime choose_at_{};
  Uptime relay_after_{};
};

}  // namespace neap::host
