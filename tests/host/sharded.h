// A simulated cluster whose hosts have two shards: "acme" is on the first, and "zeta" on the last.
#pragma once

#include <gtest/gtest.h>

#include "tests/host/cluster.h"

namespace neap::host {

class Sharded : public testing::Test {
 protected:
  static constexpr DbId kZeta{0xf000'0000'0000'0000};
  static constexpr sim::LoopNumber kAcmesLoop = 1;
  static constexpr sim::LoopNumber kZetasLoop = 2;

  Sharded() { Create("zeta", kZeta); }

  // Host 0 leads it.
  void Create(const std::string& name, DbId id) {
    const catalog::Database like = cluster.Record();
    ASSERT_TRUE(world.Run(catalog.Create({.id = id,
                                          .name = name,
                                          .created = world.WallTime(),
                                          .settings = like.settings,
                                          .passwords = like.passwords,
                                          .wanted = like.wanted,
                                          .pinned = true})));
    ASSERT_TRUE(Settle(id));
  }
  [[nodiscard]] catalog::Database Record(DbId id) { return world.Run(catalog.Get(id)).value(); }
  [[nodiscard]] bool Settle(DbId id) {
    for (int tries = 0; tries < 600; ++tries) {
      world.RunFor(100ms);
      if (catalog::Settled(Record(id))) return true;
    }
    return false;
  }
  void Restart(std::size_t host, std::uint32_t shards) {
    cluster.machine(host).LosePower();
    Options options = cluster.OptionsOf(host);
    options.shards = shards;
    cluster.Start(host, std::move(options));
  }
  std::string Do(const std::string& database, std::size_t host, std::vector<std::string> command) {
    cluster.Use(database);
    return cluster.Do(host, std::move(command));
  }

  // To a host's peer address, as an operator's command would.
  [[nodiscard]] std::shared_ptr<rpc::Channel> Dial(std::size_t host,
                                                   const rpc::Handlers* handlers = nullptr) {
    return rpc::Channel::Dial(outside.runtime(), outside.network(),
                              {cluster.OptionsOf(host).self.peer}, handlers);
  }

  Cluster cluster{4, 1, 2};
  sim::World& world = cluster.world();
  sim::Machine& outside = world.AddMachine("outside");
  catalog::Catalog catalog{outside.runtime(), outside.consensus()};
};

}  // namespace neap::host
