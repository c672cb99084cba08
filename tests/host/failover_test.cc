// Hosts die, freeze, are cut off and come back with the wrong disks.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/rare.h"
#include "redis/client.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::StartsWith;

Task<> Keep(Task<std::string> reply, std::string& kept) { kept = co_await reply; }

class Failover : public ::testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(cluster_.Do(0, {"SET", "k", "first"}), "OK"); }

  // Starts a command, whose reply will be in `reply_`.
  void Begin(std::size_t host, std::vector<std::string> command) {
    scope_.Spawn(Keep(cluster_.Send(host, std::move(command)), reply_));
  }
  [[nodiscard]] LogIndex Held(std::size_t host) { return cluster_.replica(host).store().held(); }
  void LosePower(std::initializer_list<std::size_t> hosts) {
    for (const std::size_t host : hosts) cluster_.machine(host).LosePower();
  }

  Cluster cluster_{4};
  sim::World& world_ = cluster_.world();
  std::string reply_;
  Scope scope_;
};

TEST_F(Failover, ASnapshotDoesNotWaitLongOnAConnectionThatDiedWhileIdle) {
  cluster_.machine(2).Kill();
  world_.RunFor(Cluster::kInterval / 2);
  for (int round = 0; round < 2; ++round) {
    cluster_.machine(1).network().SilenceConnections();
    cluster_.machine(1).LosePower();
    cluster_.machine(1).disk().Restore({});
    cluster_.Start(1);
    world_.RunFor(4s);
    EXPECT_EQ(cluster_.Do(0, {"SET", "k", "next"}), "OK");
  }
}

TEST_F(Failover, HostsThatStartAMomentApartFindEachOtherBeforeTheNextHeartbeat) {
  const std::uint64_t epoch = cluster_.Record().config.epoch;
  for (const std::size_t host : {0, 1, 2}) cluster_.machine(host).Kill();
  cluster_.Start(0);
  world_.RunFor(30ms);
  for (const std::size_t host : {1, 2}) cluster_.Start(host);
  const Duration started = world_.elapsed();
  EXPECT_EQ(cluster_.Do(0, {"GET", "k"}), "first");
  EXPECT_LT(world_.elapsed() - started, 150ms);
  EXPECT_EQ(cluster_.Record().config.epoch, epoch + 1);
}

TEST_F(Failover, APrimaryThatReturnsAloneTakesOneEpochAndWaitsForAWitness) {
  const std::uint64_t epoch = cluster_.Record().config.epoch;
  LosePower({0, 1, 2});
  cluster_.Start(0);
  EXPECT_THAT(cluster_.Do(0, {"GET", "k"}), StartsWith("-TRYAGAIN"));
  world_.RunFor(20s);
  EXPECT_EQ(cluster_.replica(0).primary(), nullptr);
  for (const std::size_t host : {1, 2}) cluster_.Start(host);
  EXPECT_EQ(cluster_.Do(0, {"GET", "k"}), "first");
  EXPECT_EQ(cluster_.Record().config.epoch, epoch + 1);
}

TEST(QuickRestart, APrimaryThatWinsAgainIsNotDeposedBeforeItAttaches) {
  int won = 0;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Cluster cluster(3, seed);
    ASSERT_EQ(cluster.Do(0, {"SET", "k", "v"}), "OK");
    const std::uint64_t epoch = cluster.Record().config.epoch;
    cluster.machine(0).Kill();
    cluster.world().RunFor(seed * 5ms);
    // Its slow disk keeps it from attaching before the followers look for it.
    cluster.machine(0).disk().conditions().sync_latency = {20ms, 20ms};
    cluster.Start(0);
    while (cluster.Record().config.epoch == epoch) cluster.world().RunFor(1ms);
    const catalog::Config next = cluster.Record().config;
    if (next.primary != "host-0") continue;
    ++won;
    cluster.world().RunFor(5s);
    EXPECT_EQ(cluster.Record().config, next) << seed;
  }
  EXPECT_GT(won, 5);
}

TEST_F(Failover, AFollowerIsReadmittedHoweverOftenThePrimaryFlushes) {
  cluster_.machine(2).Kill();
  world_.RunFor(3s);
  ASSERT_THAT(cluster_.InSync(), testing::SizeIs(2));
  cluster_.Start(2);
  for (int i = 0; i < 30; ++i) {
    ASSERT_EQ(cluster_.Do(0, {"INCR", "n"}), std::to_string(i + 1));
    cluster_.replica(0).primary()->FlushSoon();
    world_.RunFor(50ms);
  }
  EXPECT_THAT(cluster_.InSync(), testing::SizeIs(3));
}

TEST_F(Failover, FilesThatNeitherLogNorCatalogKnowsOfAreRemoved) {
  cluster_.machine(3).Kill();
  sim::Disk& disk = cluster_.machine(3).disk();
  sim::Disk::Image image = disk.TakeImage();
  image.files["files/00000000000000aa-00000000000000bb"] = "left by an erasure";
  disk.Restore(image);
  cluster_.Start(3);
  world_.RunFor(5s);
  EXPECT_THAT(disk.Search("left by an erasure"), testing::IsEmpty());
}

TEST_F(Failover, AHostThatRejoinsWhileLeavingIsErasedAgain) {
  const auto want = [&](const NodeName& third) {
    cluster_.Change([&](catalog::Database& record) { record.wanted[2] = third; });
  };
  // It erases its copy, but can't tell the catalog so.
  cluster_.machine(2).consensus().conditions().lost_request_chance = 1;
  for (const char* third : {"host-3", "host-2", "host-3"}) {
    want(third);
    ASSERT_TRUE(cluster_.Settle());
    world_.RunFor(2s);
  }
  cluster_.machine(2).consensus().conditions().lost_request_chance = 0;
  world_.RunFor(20s);
  EXPECT_FALSE(catalog::Holds(cluster_.Record(), "host-2"));
  EXPECT_THAT(cluster_.machine(2).disk().Search("first"), testing::IsEmpty());
}

TEST_F(Failover, AnyHostForwards) {
  for (std::size_t host = 0; host < 4; ++host) {
    EXPECT_EQ(cluster_.Do(host, {"INCR", "n"}), std::to_string(host + 1));
  }
}

TEST_F(Failover, AKilledOrFrozenHostCostsUnderTwoSeconds) {
  for (const std::size_t victim : {0, 1}) {
    for (const bool frozen : {false, true}) {
      sim::Machine& machine = cluster_.machine(victim);
      frozen ? machine.runtime().Pause() : machine.Kill();
      const Duration start = world_.elapsed();
      while (cluster_.Do(3, {"SET", "k", "next"}) != "OK") ASSERT_LT(world_.elapsed() - start, 2s);
      EXPECT_LT(world_.elapsed() - start, 2s);
      frozen ? machine.runtime().Resume() : cluster_.Start(victim);
      ASSERT_TRUE(cluster_.Settle());
    }
  }
}

TEST_F(Failover, AWriteThatAFollowerStoredButNeverSawCommitSurvives) {
  ASSERT_EQ(cluster_.Do(0, {"SET", "k", "second"}), "OK");
  ASSERT_LT(cluster_.replica(1).store().history().committed(), Held(1));
  LosePower({0, 1, 2});
  cluster_.Start(1);
  cluster_.Start(2);
  world_.RunFor(3s);
  EXPECT_EQ(cluster_.Do(1, {"GET", "k"}), "second");
}

TEST_F(Failover, AFollowerThatRestartsBeforeItHearsOfACommitKeepsTheWrite) {
  ASSERT_EQ(cluster_.Do(0, {"SET", "k", "second"}), "OK");
  const LogIndex written = Held(1);
  ASSERT_LT(cluster_.replica(1).store().history().committed(), written);
  sim::World::Cut(cluster_.machine(0), cluster_.machine(1));
  LosePower({1});
  cluster_.Start(1);
  world_.RunFor(500ms);
  EXPECT_EQ(Held(1), written);

  LosePower({0});
  world_.RunFor(3s);
  EXPECT_EQ(cluster_.Do(1, {"GET", "k"}), "second");
}

TEST_F(Failover, TwoReplicasRecoverEvenIfOneHasAnOldDisk) {
  const sim::Disk::Image old = cluster_.machine(0).disk().TakeImage();
  ASSERT_EQ(cluster_.Do(0, {"SET", "k", "second"}), "OK");
  LosePower({0, 1, 2});
  cluster_.machine(0).disk().Restore(old);

  cluster_.Start(0);
  world_.RunFor(30s);
  EXPECT_THAT(cluster_.Do(0, {"GET", "k"}), StartsWith("-TRYAGAIN"));
  cluster_.Start(1);
  world_.RunFor(3s);
  EXPECT_EQ(cluster_.Do(0, {"GET", "k"}), "second");
}

// Hosts 0 and 2 can't tell these two stories apart, so they must not serve in either.
class FailoverWithoutASecondWitness : public Failover {
 protected:
  FailoverWithoutASecondWitness() {
    LosePower({2});
    world_.RunFor(5s);
    EXPECT_THAT(cluster_.InSync(), ElementsAre("host-0", "host-1"));
  }
  std::string ReadOnceTwoAreBack() {
    for (const std::size_t host : {0, 2}) cluster_.Start(host);
    world_.RunFor(20s);
    return cluster_.Do(0, {"GET", "k"});
  }
};

TEST_F(FailoverWithoutASecondWitness, AnOldDiskLosesNoWrite) {
  const sim::Disk::Image old = cluster_.machine(0).disk().TakeImage();
  const std::uint64_t version = cluster_.Record().version;
  ASSERT_EQ(cluster_.Do(0, {"SET", "k", "second"}), "OK");
  LosePower({0, 1});
  EXPECT_EQ(cluster_.Record().version, version);  // The catalog has no trace of that write.
  cluster_.machine(0).disk().Restore(old);
  EXPECT_THAT(ReadOnceTwoAreBack(), AllOf(StartsWith("-TRYAGAIN"), HasSubstr("bring back host-1")));
  cluster_.Start(1);
  world_.RunFor(3s);
  EXPECT_EQ(cluster_.Do(0, {"GET", "k"}), "second");
}

TEST_F(FailoverWithoutASecondWitness, ASoundDiskShouldServe) {
  LosePower({0, 1});
  const std::string read = ReadOnceTwoAreBack();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read, "first") << "bug 9.14", "bug 9.14");
}

TEST_F(Failover, AnEmptyDiskIsNoWitnessAndCatchesUpByFiles) {
  cluster_.Fill(0, 600, "old");
  LosePower({0, 1, 2});
  cluster_.machine(0).disk().Restore({});
  cluster_.Start(0);
  cluster_.Start(1);
  world_.RunFor(30s);
  EXPECT_THAT(cluster_.Do(0, {"GET", "k"}), AllOf(StartsWith("-TRYAGAIN"), HasSubstr("host-2")));

  cluster_.Start(2);
  ASSERT_TRUE(cluster_.Settle());
  cluster_.ExpectFilled(0, 600, "old");
}

TEST_F(Failover, TheLastCopyStandingCatchesUpANewOneIfItStayedUp) {
  cluster_.Fill(0, 600, "old");
  LosePower({0});
  ASSERT_EQ(cluster_.Do(2, {"GET", "k"}), "first");
  LosePower({1});
  cluster_.Change(
      [](catalog::Database& record) { record.wanted = {"host-2", "host-3", "host-0"}; });
  world_.RunFor(15s);
  EXPECT_THAT(cluster_.InSync(), ElementsAre("host-2", "host-3"));
  cluster_.ExpectFilled(3, 600, "old");
}

TEST_F(Failover, ACopyThatMayLackWritesLeadsOnlyIfAnOperatorSaysSo) {
  LosePower({2});
  ASSERT_EQ(cluster_.Do(0, {"SET", "k", "second"}), "OK");
  LosePower({1, 0});
  cluster_.machine(0).disk().Restore({});
  cluster_.Start(0);
  cluster_.Start(2);
  world_.RunFor(1min);
  EXPECT_THAT(cluster_.Do(0, {"GET", "k"}),
              AllOf(StartsWith("-TRYAGAIN"), HasSubstr("accept-loss")));

  cluster_.Change([](catalog::Database& record) { record.accept_loss_on = "host-2"; });
  world_.RunFor(5s);
  EXPECT_EQ(cluster_.Do(0, {"GET", "k"}), "first");
  EXPECT_FALSE(cluster_.Record().accept_loss_on);
}

TEST_F(Failover, AnIsolatedPrimaryAcknowledgesNothingAndServesNothingStale) {
  cluster_.CutOff(0);
  Begin(0, {"SET", "lost", "x"});
  world_.RunFor(100ms);
  while (cluster_.Do(1, {"SET", "k", "second"}) != "OK") {
  }
  EXPECT_THAT(cluster_.Do(0, {"GET", "k"}), StartsWith("-TRYAGAIN"));
  EXPECT_EQ(reply_, "(unknown)");

  world_.Heal();
  ASSERT_TRUE(cluster_.Settle());
  EXPECT_EQ(cluster_.Do(0, {"GET", "k"}), "second");
  EXPECT_EQ(cluster_.Do(0, {"GET", "lost"}), "(nil)");
}

TEST_F(Failover, AWriteInFlightWhenItsPrimaryIsDeposedIsNotCalledUndone) {
  const LogIndex before = Held(1);
  Begin(0, {"INCR", "n"});
  ASSERT_TRUE(
      world_.RunUntil([&] { return cluster_.replica(1).store().history().last().index > before; }));
  cluster_.machine(0).runtime().Pause();
  world_.RunFor(3s);
  ASSERT_EQ(cluster_.Do(1, {"GET", "n"}), "1");

  cluster_.machine(0).network().ResetConnections();
  cluster_.machine(0).runtime().Resume();
  world_.RunFor(10s);
  EXPECT_THAT(reply_, ::testing::AnyOf("1", "(unknown)"));
  EXPECT_EQ(cluster_.Do(0, {"GET", "n"}), "1");
}

TEST_F(Failover, AWriteInFlightWhenItsPrimaryStepsDownIsNotSentOnToTheNext) {
  const LogIndex before = Held(1);
  const auto has_it = [&](std::size_t host) {
    return cluster_.replica(host).store().history().last().index > before;
  };
  for (const std::size_t follower : {1, 2}) cluster_.machine(follower).disk().Stall(100ms);
  Begin(0, {"INCR", "n"});
  ASSERT_TRUE(world_.RunUntil([&] { return has_it(1) && has_it(2); }));
  for (const std::size_t follower : {1, 2})
    sim::World::Cut(cluster_.machine(0), cluster_.machine(follower));
  ASSERT_TRUE(world_.RunUntil([&] { return cluster_.replica(0).primary() == nullptr; }, 3s));
  world_.Heal();
  world_.RunFor(10s);
  EXPECT_EQ(reply_, "(unknown)");
  EXPECT_EQ(cluster_.Do(0, {"GET", "n"}), "1");
}

TEST_F(Failover, APrimaryThatSleptThroughAMoveFindsNoFollowers) {
  cluster_.machine(0).runtime().Pause();
  cluster_.machine(0).consensus().conditions().reachable = false;
  const sim::Disk::Image old = cluster_.machine(1).disk().TakeImage();
  while (cluster_.Do(1, {"SET", "k", "second"}) != "OK") {
  }
  LosePower({1});
  cluster_.machine(1).disk().Restore(old);
  cluster_.Start(1);
  cluster_.machine(0).runtime().Resume();
  for (int read = 0; read < 20; ++read) EXPECT_NE(cluster_.Do(0, {"GET", "k"}), "first");
}

TEST_F(Failover, AFollowerCutOffAloneIsEvictedAndDoesNotDeposeThePrimary) {
  const std::uint64_t epoch = cluster_.Record().config.epoch;
  sim::World::Cut(cluster_.machine(0), cluster_.machine(1));
  world_.RunFor(1min);
  EXPECT_EQ(cluster_.Record().config.epoch, epoch);
  EXPECT_THAT(cluster_.InSync(), ElementsAre("host-0", "host-2"));
}

TEST(Eviction, APrimaryThatLosesOneFollowerJustBeforeTheOtherEvictsNeither) {
  for (Duration gap = 50ms; gap <= 200ms; gap += 50ms) {
    Cluster cluster;
    cluster.machine(1).Kill();
    cluster.world().RunFor(gap);
    cluster.machine(2).Kill();
    cluster.world().RunFor(10s);
    EXPECT_THAT(cluster.InSync(), ElementsAre("host-0", "host-1", "host-2"));
  }
}

TEST_F(Failover, APrimaryWithAStalledDiskIsReplaced) {
  cluster_.machine(0).disk().Stall(1min);
  EXPECT_EQ(cluster_.Do(1, {"INCR", "once"}), "1");
  EXPECT_EQ(cluster_.Do(1, {"GET", "once"}), "1");
  EXPECT_EQ(cluster_.Do(1, {"SET", "k", "third"}), "OK");
  EXPECT_THAT(cluster_.InSync(), ElementsAre("host-1", "host-2"));
}

TEST_F(Failover, AFollowerTakesOverFromAPrimaryThatCannotEvict) {
  cluster_.machine(0).consensus().conditions().reachable = false;
  LosePower({1});
  world_.RunFor(15s);
  EXPECT_EQ(cluster_.Do(2, {"SET", "k", "second"}), "OK");
}

TEST_F(Failover, AMoveUnderLoadFailsNoRequest) {
  cluster_.Change(
      [](catalog::Database& record) { record.wanted = {"host-3", "host-1", "host-2"}; });
  Duration longest{};
  for (int n = 1; n <= 1500; ++n) {
    const Duration start = world_.elapsed();
    ASSERT_EQ(cluster_.Do(n % 4, {"INCR", "n"}), std::to_string(n));
    longest = std::max(longest, world_.elapsed() - start);
  }
  EXPECT_EQ(cluster_.Record().config.primary, "host-3");
  EXPECT_LT(longest, 200ms);
  world_.RunFor(2s);
  EXPECT_FALSE(catalog::Holds(cluster_.Record(), "host-0"));
  EXPECT_THAT(cluster_.machine(0).disk().Search("first"), ElementsAre());
}

TEST_F(Failover, ALostCatalogDoesNotMakeAPasswordWrong) {
  sim::Machine& tenant = world_.AddMachine("tenant");
  const auto log_in = [&] {
    redis::Client client(tenant.runtime(), tenant.network(), "host-1:1");
    return world_.Run(client.LogIn("elsewhere", "secret", 10s)).error().kind;
  };
  EXPECT_EQ(log_in(), ErrorKind::kInvalid);
  world_.consensus().Wipe();
  EXPECT_EQ(log_in(), ErrorKind::kUnavailable);
}

// Host 3 has no replica, and has never heard the name.
class LargeFleet : public Failover {
 protected:
  void SetUp() override {
    sim::Machine& admin = world_.AddMachine("admin");
    catalog::Catalog catalog(admin.runtime(), admin.consensus());
    for (int i = 0; i < 600; ++i) {
      const NodeName name = fmt::format("spare-{}", i);
      ASSERT_TRUE(world_.Run(catalog.Register({.name = name, .peer = fmt::format("admin:{}", i)})));
    }
    world_.RunFor(1s);
  }

  // How many logins, half a second apart, are refused before one gets through.
  int Refusals() {
    int refusals = 0;
    for (; refusals < 100 && cluster_.Do(3, {"GET", "k"}) != "(nil)"; ++refusals) {
      world_.RunFor(500ms);
    }
    return refusals;
  }

  // One that answers says where the database is. The spares do not.
  void MakeController(const NodeName& host) {
    catalog::Catalog catalog(cluster_.worker().runtime(), cluster_.worker().consensus());
    const NodeName controller = cluster_.replicas(3).context().directory.controller();
    ASSERT_TRUE(world_.Run(catalog.ReplaceController(controller, host)));
    world_.RunFor(100ms);
  }

  std::atomic<std::uint64_t>& searches_ = RarePaths()["host: every host was asked for a name"];
};

// Scouts set out meanwhile. They settle nothing for a name that no host has.
TEST_F(LargeFleet, ASlowCatalogIsWaitedForThoughScoutsAreOut) {
  MakeController("spare-0");
  cluster_.machine(3).consensus().conditions().latency = {700ms, 800ms};
  const std::uint64_t before = searches_;
  EXPECT_EQ(Refusals(), 0);
  cluster_.Use("elsewhere");
  MakeController("spare-0");
  EXPECT_THAT(cluster_.Do(3, {"GET", "k"}), HasSubstr("WRONGPASS"));
  EXPECT_EQ(searches_, before);
}

TEST_F(LargeFleet, AnAnswerThatComesWhileScoutsAreOutShowsThatTheCatalogIsThere) {
  cluster_.machine(3).consensus().conditions().latency = {1100ms, 1200ms};
  const std::uint64_t before = searches_;
  cluster_.Use("elsewhere");
  for (int login = 0; login < 10; ++login) {
    MakeController("spare-0");
    EXPECT_THAT(cluster_.Do(3, {"GET", "k"}), HasSubstr("WRONGPASS"));
    world_.RunFor(1s);
  }
  cluster_.Use("acme");
  EXPECT_EQ(Refusals(), 0);
  EXPECT_EQ(searches_, before);
}

// The risk is a login just after the host has listed the nodes, so the outage's length varies.
TEST_F(LargeFleet, HostsAreNotAskedJustAfterTheCatalogReturns) {
  for (int outage_s = 20; outage_s < 30; ++outage_s) {
    world_.consensus().SetDown(true);
    cluster_.machine(3).Kill();
    cluster_.Start(3);
    for (int second = 0; second < outage_s; ++second) {
      world_.RunFor(1s);
      EXPECT_THAT(cluster_.Do(3, {"GET", "k"}), HasSubstr("TRYAGAIN"));
    }
    world_.consensus().SetDown(false);
    const std::uint64_t before = searches_;
    EXPECT_LT(Refusals(), 10) << outage_s;
    EXPECT_EQ(searches_, before) << outage_s;
  }
}

TEST_F(LargeFleet, AFirstLoginDoesNotWaitForACatalogThatIsDown) {
  MakeController("host-1");
  world_.consensus().SetDown(true);
  const std::uint64_t before = searches_;
  const Duration began = world_.elapsed();
  EXPECT_EQ(Refusals(), 0);
  EXPECT_LT(world_.elapsed() - began, 1500ms);
  EXPECT_EQ(searches_, before);
}

TEST_F(LargeFleet, NorDoesItWaitIfTheControllerIsDownToo) {
  MakeController("spare-0");
  world_.consensus().SetDown(true);
  const std::uint64_t before = searches_;
  EXPECT_EQ(Refusals(), 0);
  EXPECT_EQ(searches_, before);
}

TEST_F(Failover, WithTheCatalogDownAllGoesOnButReconfiguration) {
  cluster_.Fill(0, 200, "old");
  world_.consensus().SetDown(true);
  cluster_.Fill(3, 200, "new");
  cluster_.machine(0).network().ResetConnections();
  world_.RunFor(Cluster::kPurgeBound);
  cluster_.ExpectFilled(3, 200, "new");
  EXPECT_THAT(cluster_.Search("old-0"), ElementsAre());

  LosePower({1});
  world_.RunFor(5s);
  EXPECT_THAT(cluster_.Do(0, {"SET", "k", "v"}),
              AllOf(StartsWith("-TRYAGAIN"), HasSubstr("catalog")));
  world_.consensus().SetDown(false);
  world_.RunFor(5s);
  EXPECT_EQ(cluster_.Do(0, {"SET", "k", "v"}), "OK");
}

}  // namespace
}  // namespace neap::host
