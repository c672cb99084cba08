// Costs that must not grow faster than the fleet. Set NEAP_FLEET_HOSTS to try another size.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cstdlib>

#include "admin/survey.h"
#include "catalog/layout.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

std::size_t FleetHosts() {
  const char* const chosen = std::getenv("NEAP_FLEET_HOSTS");
  return chosen == nullptr ? 150 : std::stoul(chosen);
}

class FleetSize : public testing::Test {
 protected:
  FleetSize() { world.RunFor(15s); }

  // As a new command would.
  template <class Command>
  Duration Time(Command command) {
    const Duration began = world.elapsed();
    Cluster session(desk.runtime(), desk.network(), desk.consensus(), {});
    EXPECT_TRUE(world.Run(session.Connect()));
    command(session);
    return world.elapsed() - began;
  }

  // One host in five, by turns frozen and without power. The database's are spared.
  std::size_t LoseAFifth() {
    std::size_t lost = 0;
    for (std::size_t host = 4; host < hosts; host += 5, ++lost) {
      lost % 2 == 0 ? fleet.machine(host).runtime().Pause() : fleet.machine(host).LosePower();
    }
    return lost;
  }

  // Hosts and workers.
  std::size_t CountUp(Cluster& session) {
    const Survey survey = world.Run(SurveyFleet(session));
    EXPECT_TRUE(survey.databases.at(0).serving());
    return std::ranges::count_if(survey.hosts,
                                 [](const HostView& host) {
                                   return host.report && host.report->name == host.node.name;
                                 }) +
           std::ranges::count_if(survey.workers, [](auto& one) { return one.stats.has_value(); });
  }

  host::Host& MakeController(std::size_t host) {
    catalog::Directory directory(desk.runtime(), desk.consensus());
    world.Run(directory.WaitReady());
    EXPECT_TRUE(
        world.Run(catalog.ReplaceController(directory.controller(), fleet.machine(host).name())));
    return fleet.host(host);
  }

  const std::size_t hosts = FleetHosts();
  host::Cluster fleet{hosts};
  sim::World& world = fleet.world();
  sim::Machine& desk = world.AddMachine("desk");
  catalog::Catalog catalog{desk.runtime(), desk.consensus()};
};

TEST_F(FleetSize, ARestartListsTheNodesOnlyWhereTheyHaveChanged) {
  const auto restart = [&] {
    for (std::size_t host = 0; host < hosts; ++host) fleet.machine(host).LosePower();
    const std::uint64_t before = world.consensus().keys_listed();
    for (std::size_t host = 0; host < hosts; ++host) fleet.Start(host);
    EXPECT_TRUE(fleet.Settle());
    return world.consensus().keys_listed() - before;
  };
  const std::uint64_t keys = restart();
  RecordProperty("keys_listed", std::to_string(keys));
  EXPECT_LT(keys, 2 * hosts);

  fleet.machine(1).LosePower();
  ASSERT_TRUE(world.Run(catalog.SetDraining("host-7", true)));
  world.RunFor(10s);
  EXPECT_LT(restart(), 4 * hosts);
  for (const std::size_t host : {0, 1}) {
    EXPECT_TRUE(fleet.host(host).replicas().context().directory.Find("host-7")->draining);
  }
}

TEST_F(FleetSize, TheControllerNoticesALossWithinTwoSeconds) {
  MakeController(7);
  world.RunFor(2s);
  for (std::size_t host = 0; host < 3; ++host) fleet.machine(host).runtime().Pause();
  const Duration lost = world.elapsed();
  const auto noticed = [&] { return fleet.Report(7).unreachable_databases == 1; };
  while (!noticed() && world.elapsed() - lost < 1min) world.RunFor(50ms);
  RecordProperty("seconds", std::to_string(ToSeconds(world.elapsed() - lost)));
  EXPECT_LE(world.elapsed() - lost, 2s);
}

TEST_F(FleetSize, CommandsDoNotWaitForHostsThatAreKnownToBeSilent) {
  const std::size_t lost = LoseAFifth();
  fleet.worker().runtime().Pause();
  world.RunFor(10s);

  const Duration status = Time([&](Cluster& session) {
    const Survey survey = world.Run(SurveyFleet(session));
    const auto silent = [](const HostView& host) { return !host.report; };
    EXPECT_EQ(std::ranges::count_if(survey.hosts, silent), lost);
  });
  const Duration create = Time([&](Cluster& session) {
    std::vector<Created> created;
    EXPECT_TRUE(world.Run(CreateDatabases(session, {.names = {"new"}}, created)));
  });
  RecordProperty("status_seconds", std::to_string(ToSeconds(status)));
  RecordProperty("create_seconds", std::to_string(ToSeconds(create)));
  EXPECT_LT(status, 1s);
  EXPECT_LT(create, 1s);
}

TEST_F(FleetSize, AHostThatIsSlowOrIsLostOnlyToItsLookoutsStillAnswers) {
  fleet.CutOff(9);
  world.RunFor(10s);
  fleet.machine(10).network().conditions().latency = {400ms, 450ms};
  Time([&](Cluster& session) {
    for (const char* host : {"host-9", "host-10"}) {
      EXPECT_TRUE(world.Run(session.Call(host, host::DescribeHost{}))) << host;
    }
  });
}

// Bug 17.60.
TEST_F(FleetSize, ACommandThatIsSlowToShakeHandsFindsEveryHostUp) {
  desk.network().conditions().handshake_cost = 30ms;
  Time([&](Cluster& session) {
    const auto reports =
        world.Run(session.CallAll(session.Names(catalog::Role::kHost), host::DescribeHost{}));
    EXPECT_EQ(std::ranges::count_if(reports, [](auto& one) { return one.has_value(); }), hosts);
  });
  EXPECT_EQ(desk.network().dials(), hosts);
}

TEST_F(FleetSize, ASurveyDialsOnlyAFewHosts) {
  desk.network().conditions().handshake_cost = 30ms;
  EXPECT_LT(Time([&](Cluster& session) { EXPECT_EQ(CountUp(session), hosts + 1); }), 2s);
  EXPECT_LE(desk.network().dials() * desk.network().dials(), hosts + 1);
}

TEST_F(FleetSize, ASurveyTakesNoOldAnswerFromADeputy) {
  Time([&](Cluster& session) { EXPECT_EQ(CountUp(session), hosts + 1); });
  const std::size_t lost = LoseAFifth();
  Time([&](Cluster& session) { EXPECT_EQ(CountUp(session), hosts + 1 - lost); });
}

TEST_F(FleetSize, NorItsWordThatANodeIsSilent) {
  for (std::size_t host = 3; host < 25; ++host) fleet.CutOff(host);
  fleet.machine(30).network().conditions().latency = {400ms, 450ms};
  Time([&](Cluster& session) { EXPECT_EQ(CountUp(session), hosts + 1); });
}

// Bug 32.180. A rotation of credentials goes by whether each node shakes hands with the command.
TEST_F(FleetSize, ADirectSurveyDialsEveryNode) {
  Time([&](Cluster& session) {
    const Survey survey = world.Run(SurveyNodesDirectly(session));
    EXPECT_EQ(survey.hosts.size(), hosts);
    for (const HostView& host : survey.hosts) EXPECT_TRUE(host.report) << host.node.name;
  });
  EXPECT_GE(desk.network().dials(), hosts + 1);
}

TEST_F(FleetSize, ASurveyAsksEachNodeItselfWhileSomeMayRunVersion06) {
  desk.network().conditions().handshake_cost = 30ms;
  const std::string key = catalog::layout::kFormat;
  world.consensus().Swap({key, world.consensus().Get(key)},
                         {{key, catalog::layout::ToValue(Format::kV6)}});
  Time([&](Cluster& session) { EXPECT_EQ(CountUp(session), hosts + 1); });
  EXPECT_EQ(desk.network().dials(), hosts + 1);
}

TEST_F(FleetSize, ACommandAsksOneLookoutAboutASlowHost) {
  fleet.machine(10).network().conditions().latency = {400ms, 450ms};
  Time([&](Cluster& session) {
    EXPECT_TRUE(world.Run(session.Call("host-10", host::DescribeHost{})));
  });
  EXPECT_EQ(desk.network().dials(), 2);
}

CreateRequest RequestFor(std::size_t count) {
  CreateRequest request;
  while (request.names.size() < count)
    request.names.push_back(fmt::format("new-{}", request.names.size()));
  return request;
}

// Bug 16.170.
TEST_F(FleetSize, CreatingManyDatabasesDoesNotDialEveryHost) {
  Time([&](Cluster& session) {
    std::vector<Created> created;
    EXPECT_TRUE(world.Run(CreateDatabases(session, RequestFor(hosts), created)));
    EXPECT_EQ(created.size(), hosts);
    for (const Created& one : created) EXPECT_EQ(one.record.config.in_sync.size(), 3);
  });
  EXPECT_LT(desk.network().dials(), hosts / 2);
}

TEST_F(FleetSize, APrimaryIsGivenItsNewDatabasesTogether) {
  desk.consensus().conditions().latency = {200ms, 200ms};
  Time([&](Cluster& session) {
    std::vector<Created> created;
    EXPECT_TRUE(world.Run(CreateDatabases(session, RequestFor(8 * hosts), created)));
    std::map<NodeName, Instant> first;
    for (const Created& one : created) {
      const auto [entry, is_new] = first.emplace(one.record.wanted.front(), one.record.created);
      EXPECT_LT(abs(one.record.created - entry->second), 1s) << one.record.name;
    }
  });
}

TEST_F(FleetSize, AHostThatIsDrainedMeanwhileIsGivenNoMoreOfThem) {
  desk.consensus().conditions().latency = {200ms, 200ms};
  Time([&](Cluster& session) {
    std::vector<Created> created;
    Scope creating;
    const Promise<Result<>> outcome;
    creating.Spawn(Fulfil(CreateDatabases(session, RequestFor(8 * hosts), created), outcome));
    ASSERT_TRUE(world.RunUntil([&] { return !created.empty(); }));
    catalog::Catalog other(fleet.worker().runtime(), fleet.worker().consensus());
    ASSERT_TRUE(world.Run(other.SetDraining("host-99", true)));
    const Instant drained = desk.runtime().WallTime() + 100ms;
    EXPECT_TRUE(world.Run(outcome.Get()));
    for (const Created& one : created) {
      if (one.record.created < drained) continue;
      EXPECT_FALSE(Holds(one.record, "host-99")) << one.record.name;
      // Nor has the controller taken a fleet that was half filled for an uneven one.
      ASSERT_TRUE(one.record.former_holders.value().empty()) << one.record.name;
    }
  });
}

TEST_F(FleetSize, NorShouldTheController) {
  const std::uint64_t before = fleet.machine(7).network().dials();
  MakeController(7);
  world.RunFor(10s);
  const std::uint64_t dials = fleet.machine(7).network().dials() - before;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(dials, hosts / 2) << "bug 16.172", "bug 16.172");
}

}  // namespace
}  // namespace neap::admin
