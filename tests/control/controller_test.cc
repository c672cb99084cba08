// The controller against stand-in hosts, whose replicas follow `wanted` when the test says so.
#include "control/controller.h"

#include <gmock/gmock.h>

#include "rpc/server.h"
#include "sim/world.h"

namespace neap::control {
namespace {

using catalog::Database;

class StandInHost {
 public:
  StandInHost(sim::Machine& machine, std::function<std::vector<ReplicaUsage>()> replicas)
      : catalog_(machine.runtime(), machine.consensus()),
        directory_(machine.runtime(), machine.consensus()),
        controller_(machine.runtime(), machine.network(), catalog_, directory_, machine.name()),
        server_(machine.runtime(), handlers_) {
    Controller::Serve(handlers_,
                      [replicas]() -> Task<Usage> { co_return Usage{.replicas = replicas()}; });
    controller_.Attend(handlers_);
    NEAP_CHECK(server_.Listen(machine.network(), machine.name() + ":1"));
  }

 private:
  catalog::Catalog catalog_;
  catalog::Directory directory_;
  Controller controller_;
  rpc::Handlers handlers_;
  rpc::Server server_;
};

class ControllerTest : public testing::Test {
 protected:
  void AddHosts(std::size_t count) {
    for (std::size_t i = 0; i < count; ++i) {
      const NodeName name = fmt::format("h{}", hosts.size());
      hosts.push_back(&world.AddMachine(name));
      hosts.back()->Start<StandInHost>(*hosts.back(), [this, host = hosts.back()] {
        return host == deaf ? std::vector<ReplicaUsage>() : usage;
      });
      ASSERT_TRUE(world.Run(catalog.Register({.name = name, .peer = name + ":1"})));
    }
    world.RunFor(10s);
  }

  void AddDatabases(std::size_t count, const std::vector<NodeName>& on, bool pinned = true) {
    for (std::size_t i = 0; i < count; ++i) {
      const DbId id{world.random().Next()};
      usage.push_back({id, bytes_each, stayed_up});
      ASSERT_TRUE(world.Run(catalog.Create({.id = id,
                                            .name = fmt::format("db{}", usage.size()),
                                            .wanted = on,
                                            .config = {1, on.front(), on},
                                            .pinned = pinned})));
    }
  }

  std::vector<Database> Databases() { return world.Run(catalog.List()).value(); }

  std::size_t WantedOn(const NodeName& host) {
    return std::ranges::count_if(Databases(), [&](const Database& database) {
      return std::ranges::count(database.wanted, host) > 0;
    });
  }

  void RunWithReplicasFollowing(Duration duration) {
    for (const Duration end = world.elapsed() + duration; world.elapsed() < end; world.RunFor(1s)) {
      for (const Database& database : Databases()) {
        if (Settled(database)) continue;
        Database next = database;
        next.config = {database.config.epoch + 1, database.wanted.front(), database.wanted};
        ASSERT_TRUE(world.Run(catalog.Swap(database, next)));
      }
    }
  }

  sim::World world;
  sim::Machine& outside = world.AddMachine("operator");
  catalog::Catalog catalog{outside.runtime(), outside.consensus()};
  catalog::Directory directory{outside.runtime(), outside.consensus()};
  std::vector<sim::Machine*> hosts;
  std::vector<ReplicaUsage> usage;
  const sim::Machine* deaf = nullptr;  // It has heard of no database.
  std::uint64_t bytes_each = 0;
  bool stayed_up = true;
};

TEST_F(ControllerTest, AnIdleClusterWritesNothing) {
  AddHosts(3);
  AddDatabases(10, {"h0", "h1", "h2"});
  const auto revision = world.consensus().revision();
  world.RunFor(30min);
  EXPECT_EQ(directory.controller(), "h0");
  EXPECT_EQ(world.consensus().revision(), revision);
}

TEST_F(ControllerTest, ALostHostIsReplacedAfterTheDelayEvenIfItWasTheController) {
  AddDatabases(20, {"h0", "h1", "h2"});
  AddHosts(3);
  hosts[0]->LosePower();
  AddHosts(1);
  RunWithReplicasFollowing(9min);
  EXPECT_EQ(WantedOn("h0"), 20);
  RunWithReplicasFollowing(2min);
  EXPECT_EQ(WantedOn("h0"), 0);
  EXPECT_EQ(WantedOn("h3"), 20);
}

TEST_F(ControllerTest, SoIsOneThatKeepsDyingButNotOneThatIsRestartedNowAndThen) {
  AddDatabases(1, {"h0", "h1", "h2"});
  AddHosts(4);
  const auto restart_every = [&](Duration period, Duration length) {
    for (const Duration end = world.elapsed() + length; world.elapsed() < end;) {
      hosts[2]->Kill();
      world.RunFor(3s);
      hosts[2]->Start<StandInHost>(*hosts[2], [this] { return usage; });
      RunWithReplicasFollowing(period);
    }
  };
  restart_every(2min, 30min);
  restart_every(10s, 9min);
  EXPECT_EQ(WantedOn("h2"), 1);
  restart_every(10s, 2min);
  EXPECT_EQ(WantedOn("h2"), 0);
}

TEST_F(ControllerTest, InALargeFleetABusyControllerKeepsItsOfficeAndADeadOneDoesNot) {
  AddHosts(400);
  const NodeName first = directory.controller();
  sim::Machine& holder = **std::ranges::find(hosts, first, &sim::Machine::name);
  holder.runtime().Pause();
  world.RunFor(8s);
  EXPECT_EQ(directory.controller(), first);
  world.RunFor(10s);
  EXPECT_NE(directory.controller(), first);
}

TEST_F(ControllerTest, BlockedWritesGetOneReplacementAtOnce) {
  AddDatabases(1, {"h0", "h1", "h2"});
  AddHosts(5);
  hosts[1]->Kill();
  hosts[2]->Kill();
  world.RunFor(10s);
  EXPECT_EQ(WantedOn("h1") + WantedOn("h2"), 1);
}

TEST_F(ControllerTest, NothingMovesWhileMostHostsAreSilentHoweverManyWereRemoved) {
  AddDatabases(1, {"h0", "h1", "h2"});
  AddHosts(8);
  for (const char* removed : {"h5", "h6", "h7"})
    ASSERT_TRUE(world.Run(catalog.Unregister(removed)));
  for (const std::size_t silent : {1, 2, 3}) hosts[silent]->Kill();
  world.RunFor(20min);
  EXPECT_EQ(WantedOn("h1") + WantedOn("h2"), 2);
}

TEST_F(ControllerTest, AHostThatIsRemovedDuringAPingDoesNotCountAsSilent) {
  AddDatabases(1, {"h0", "h1"});
  AddHosts(4);
  hosts[3]->LosePower();
  world.RunFor(1500ms);
  ASSERT_TRUE(world.Run(catalog.Unregister("h3")));
  hosts[1]->Kill();
  world.RunFor(20s);
  EXPECT_EQ(WantedOn("h2"), 1);
}

TEST_F(ControllerTest, ALoneRestartedReplicaWaitsForTheOthers) {
  stayed_up = false;
  AddDatabases(1, {"h0", "h1", "h2"});
  AddHosts(5);
  hosts[1]->Kill();
  hosts[2]->Kill();
  world.RunFor(20min);
  EXPECT_EQ(WantedOn("h1") + WantedOn("h2"), 2);
}

TEST_F(ControllerTest, AHostCutOffFromTheOthersNeitherTakesOfficeNorEvictsThem) {
  AddDatabases(1, {"h1", "h2", "h3"});
  AddHosts(5);
  for (std::size_t i = 1; i < hosts.size(); ++i) sim::World::Cut(*hosts[0], *hosts[i]);
  world.RunFor(1min);
  const auto revision = world.consensus().revision();
  world.RunFor(20min);
  EXPECT_NE(directory.controller(), "h0");
  EXPECT_EQ(world.consensus().revision(), revision);
}

TEST_F(ControllerTest, OneThatAnswersButCanCallNobodyLosesItsOffice) {
  AddDatabases(1, {"h1", "h2", "h3"});
  AddHosts(7);
  ASSERT_EQ(directory.controller(), "h0");
  for (std::size_t i = 1; i < hosts.size(); ++i) hosts[0]->network().Bar(hosts[i]->network());
  hosts[0]->network().ResetConnections(1);
  hosts[3]->LosePower();
  RunWithReplicasFollowing(12min);
  EXPECT_EQ(WantedOn("h3"), 0);
  const auto revision = world.consensus().revision();
  world.RunFor(5min);
  EXPECT_EQ(world.consensus().revision(), revision);
}

TEST_F(ControllerTest, SoDoesOneThatAloneCannotReachTheCatalog) {
  AddDatabases(1, {"h1", "h2", "h3"});
  AddHosts(7);
  ASSERT_EQ(directory.controller(), "h0");
  hosts[0]->consensus().conditions().reachable = false;
  hosts[3]->LosePower();
  RunWithReplicasFollowing(12min);
  EXPECT_EQ(WantedOn("h3"), 0);
}

TEST_F(ControllerTest, AHostThatCannotHearOfItsNewReplicasIsPassedOverUntilItCan) {
  AddDatabases(4, {"h0", "h1", "h2"});
  AddHosts(5);
  deaf = hosts[3];
  hosts[3]->consensus().conditions().reachable = false;
  hosts[2]->LosePower();
  world.RunFor(directory.settings().replace_after + 1min);
  EXPECT_EQ(WantedOn("h4"), 4);
  EXPECT_EQ(WantedOn("h3"), 0);

  RunWithReplicasFollowing(5s);
  deaf = nullptr;
  hosts[3]->consensus().conditions().reachable = true;
  world.RunFor(15s);
  hosts[1]->LosePower();
  RunWithReplicasFollowing(directory.settings().replace_after + 15s);
  EXPECT_EQ(WantedOn("h3"), 4);
}

TEST_F(ControllerTest, NorDoesBalancingKeepGivingItEmptyOnes) {
  AddDatabases(12, {"h0", "h1", "h2"}, /*pinned=*/false);
  AddHosts(3);
  AddHosts(2);
  deaf = hosts[3];
  hosts[3]->consensus().conditions().reachable = false;
  world.RunFor(2min);
  for (int i = 0; i < 700; ++i) {
    ASSERT_EQ(WantedOn("h3"), 0) << i;
    RunWithReplicasFollowing(1s);
  }
}

TEST_F(ControllerTest, TheHalvesOfASplitGoApartAsSoonAsItHasEnded) {
  AddHosts(6);
  const std::vector<NodeName> on{"h0", "h1", "h2"};
  for (const std::uint32_t number : {0, 1}) {
    const catalog::Partition partition{.first = DbId{1},
                                       .number = number,
                                       .parent = number == 1 ? std::optional(0U) : std::nullopt};
    ASSERT_TRUE(world.Run(catalog.Create({.id = DbId{1 + number},
                                          .version = 1,
                                          .name = number == 0 ? "big" : "big:1",
                                          .wanted = on,
                                          .config = {1, on.front(), on},
                                          .partition = partition})));
  }
  RunWithReplicasFollowing(30s);
  EXPECT_THAT(Databases(), testing::Each(testing::Field(&Database::wanted, on)));
  ASSERT_TRUE(world.Run(catalog.Update(DbId{2}, [](Database& child) {
    child.partition = {DbId{1}, 1};
    return Result<>();
  })));
  RunWithReplicasFollowing(10s);
  for (const sim::Machine* host : hosts) EXPECT_EQ(WantedOn(host->name()), 1);
}

TEST_F(ControllerTest, OutagesOfTheCatalogForAllChangeNothing) {
  AddHosts(7);
  const auto revision = world.consensus().revision();
  for (Duration outage = 1s; outage < 30s; outage += 700ms) {
    for (const bool reachable : {false, true}) {
      for (sim::Machine* host : hosts) host->consensus().conditions().reachable = reachable;
      world.RunFor(reachable ? 20s : outage);
    }
  }
  EXPECT_EQ(world.consensus().revision(), revision);
}

TEST_F(ControllerTest, OneThatRightlyFindsMostHostsSilentKeepsItAlsoAsTheyReturn) {
  AddHosts(7);
  const auto revision = world.consensus().revision();
  for (std::size_t i = 3; i < hosts.size(); ++i) hosts[i]->LosePower();
  world.RunFor(5min);
  for (std::size_t i = 3; i < hosts.size(); ++i) {
    hosts[i]->Start<StandInHost>(*hosts[i], [this] { return usage; });
  }
  world.RunFor(1min);
  EXPECT_EQ(world.consensus().revision(), revision);
}

TEST_F(ControllerTest, TwoHostsThatMissOnlyEachOtherDoNotTakeTurnsInOfficeForEver) {
  AddDatabases(1, {"h2", "h3", "h4"});
  AddHosts(6);
  sim::World::Cut(*hosts[0], *hosts[1]);
  hosts[4]->LosePower();
  RunWithReplicasFollowing(12min);
  EXPECT_EQ(WantedOn("h4"), 0);
}

TEST_F(ControllerTest, ADrainGoesAFewAtATimeAndOutlivesItsController) {
  AddDatabases(60, {"h2", "h1", "h0"});
  AddHosts(3);
  ASSERT_TRUE(world.Run(catalog.SetDraining("h2", true)));
  AddHosts(1);
  EXPECT_EQ(WantedOn("h3"), 4);
  hosts[0]->Kill();
  RunWithReplicasFollowing(1min);
  EXPECT_EQ(WantedOn("h2"), 0);
}

TEST_F(ControllerTest, ADrainGoesAsFastAsItsCopiesDo) {
  bytes_each = 100 * kGiB;
  AddDatabases(20, {"h2", "h1", "h0"});
  AddHosts(3);
  RunWithReplicasFollowing(1min);
  ASSERT_TRUE(world.Run(catalog.SetDraining("h2", true)));
  AddHosts(1);
  RunWithReplicasFollowing(1min);
  EXPECT_EQ(WantedOn("h2"), 0);
}

TEST_F(ControllerTest, AnAddedHostGetsItsShareAtAPacedRate) {
  bytes_each = kGiB;
  AddDatabases(40, {"h0", "h1", "h2"}, false);
  AddHosts(3);
  RunWithReplicasFollowing(1min);
  AddHosts(1);
  RunWithReplicasFollowing(1min);
  EXPECT_THAT(WantedOn("h3"), testing::AllOf(testing::Ge(4), testing::Le(12)));
  RunWithReplicasFollowing(10min);
  EXPECT_THAT(WantedOn("h3"), testing::AllOf(testing::Ge(28), testing::Le(30)));
}

// Bug 16.75.
TEST_F(ControllerTest, ACatalogThatIsHalfRebuiltIsNotTakenForAnUnevenFleet) {
  AddHosts(3);
  const std::vector<NodeName> names{"h0", "h1", "h2", "h0", "h1"};
  std::map<std::string, std::vector<NodeName>> before;
  for (std::ptrdiff_t i = 0; i < 12; ++i) {
    const std::vector on(names.begin() + i / 4, names.begin() + i / 4 + 3);
    const Database record{.id = DbId{world.random().Next()},
                          .version = catalog::kLeap + 1,
                          .name = fmt::format("db{}", i),
                          .wanted = on,
                          .config = {1, on.front(), on}};
    before[record.name] = on;
    ASSERT_TRUE(world.Run(catalog.Create(record)));
    // A rebuild puts back the nodes too, which begins a round.
    if (i == 2)
      ASSERT_TRUE(world.Run(catalog.Register({.name = "w", .role = catalog::Role::kWorker})));
    world.RunFor(1s);
  }
  RunWithReplicasFollowing(1min);
  for (const Database& record : Databases()) EXPECT_EQ(record.wanted, before[record.name]);
}

}  // namespace
}  // namespace neap::control
