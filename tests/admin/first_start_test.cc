// Commands that are given just after a cluster's first start.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "admin/creating.h"
#include "host/host.h"
#include "sim/world.h"

namespace neap::admin {
namespace {

class FirstStart : public testing::Test {
 protected:
  FirstStart() {
    spdlog::set_level(spdlog::level::off);
    for (const std::string name : {"host-0", "host-1", "host-2"}) {
      seeds.push_back(
          {.name = name, .role = catalog::Role::kHost, .peer = name + ":2", .client = name + ":1"});
    }
  }

  void Start(const catalog::Node& node) {
    sim::Machine& machine = world.AddMachine(node.name);
    machine.Spawn([](sim::Machine& on, catalog::Node self) -> Task<> {
      const std::vector<host::DataFolder> folders{{on.disk(), "disk", 1}};
      host::Host host(on.runtime(), folders, on.network(), on.consensus(),
                      {.self = std::move(self), .memory_bytes = kMiB, .cache_bytes = kMiB});
      (void)co_await host.Run();
    }(machine, node));
  }

  Result<> Create() {
    Cluster session(desk.runtime(), desk.network(), desk.consensus(), {.seeds = seeds});
    EXPECT_TRUE(world.Run(session.Connect()));
    std::vector<Created> created;
    return world.Run(CreateDatabases(session, {.names = {"new"}}, created));
  }

  sim::World world;
  sim::Machine& desk = world.AddMachine("desk");
  std::vector<catalog::Node> seeds;
};

// Bug 17.63.
TEST_F(FirstStart, CreatingWaitsForHostsToRegister) {
  for (const catalog::Node& node : seeds) {
    Start(node);
    world.machines().back().consensus().conditions().latency = {200ms, 300ms};
  }
  world.RunFor(100ms);
  const Result<> created = Create();
  EXPECT_TRUE(created) << created.error().message;
}

TEST_F(FirstStart, ButNotForLongIfOneNeverDoes) {
  Start(seeds[0]);
  Start(seeds[1]);
  world.RunFor(5s);
  EXPECT_FALSE(Create());
  EXPECT_LT(world.elapsed(), 20s);
}

}  // namespace
}  // namespace neap::admin
