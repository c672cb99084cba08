// One host can't call some other nodes, which can call it.
#include <gmock/gmock.h>

#include "control/messages.h"
#include "purge/former_folders.h"
#include "replication/relayed_swap.h"
#include "tests/host/cluster.h"
#include "tests/host/shortest_interval.h"

namespace neap::host {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr std::size_t kKeys = 200;

class OneWay : public testing::Test {
 protected:
  OneWay() {
    cluster.Fill(0, kKeys, "secret");
    world.RunFor(Cluster::kInterval);
  }

  void Bar(std::size_t host, sim::Machine& from) {
    cluster.machine(host).network().Bar(from.network());
    cluster.machine(host).network().ResetConnections();
    world.RunFor(2s);
  }
  void ExpectPurgesOnTime() {
    cluster.Fill(0, kKeys, "later");
    world.RunFor(Cluster::kPurgeBound + 5s);
    EXPECT_THAT(cluster.Search("secret-"), IsEmpty());
    cluster.ExpectFilled(0, kKeys, "later");
  }

  Cluster cluster{4};
  sim::World& world = cluster.world();
};

TEST_F(OneWay, ABackupThatCannotDialItsPrimaryHoldsUpNoPurge) {
  Bar(1, cluster.machine(0));
  ExpectPurgesOnTime();
  EXPECT_THAT(cluster.InSync(), SizeIs(3));
}

TEST_F(OneWay, NorDoBoth) {
  for (const std::size_t host : {1, 2}) Bar(host, cluster.machine(0));
  ExpectPurgesOnTime();
  EXPECT_THAT(cluster.InSync(), SizeIs(3));
}

TEST_F(OneWay, NorIfItsDialsAreRefused) {
  cluster.machine(1).network().conditions().refusing = true;
  cluster.worker().LosePower();
  world.RunFor(5min);  // With no files to fetch, all but the link fall idle.
  cluster.StartWorker();
  world.RunFor(2 * Cluster::kInterval);
  ExpectPurgesOnTime();
}

// The firewall spares connections that are open, and some other part of the host keeps one in use.
class OneWayForNewConnections : public OneWay {
 protected:
  void BarButForOneLine(std::size_t host, sim::Machine& from) {
    cluster.machine(host).network().ResetConnections();
    world.RunFor(1ms);
    cluster.machine(host).Spawn([](replication::Context& context, NodeName peer) -> Task<> {
      for (;; co_await io::Sleep(context.runtime, 1s)) {
        std::ignore = co_await context.Call(peer, control::Ping{}, 1s);
      }
    }(cluster.host(host).replicas().context(), from.name()));
    world.RunFor(10ms);
    cluster.machine(host).network().Bar(from.network());
  }
};

TEST_F(OneWayForNewConnections, ABackupHoldsUpNoPurge) {
  BarButForOneLine(1, cluster.machine(0));
  ExpectPurgesOnTime();
}

TEST_F(OneWayForNewConnections, APrimaryThatCannotReachThePoolHandsOver) {
  BarButForOneLine(0, cluster.worker());
  world.RunFor(Cluster::kInterval + 15s);
  EXPECT_EQ(cluster.Record().config.primary, "host-1");
}

// Host 2 can dial no other host.
class OneWayFromAll : public OneWay {
 protected:
  OneWayFromAll() {
    for (const std::size_t other : {0, 1, 3}) Bar(2, cluster.machine(other));
  }
};

TEST_F(OneWayFromAll, ABackupCatchesUpAndPurgesWhenItReturns) {
  cluster.machine(2).Kill();
  cluster.Fill(0, kKeys, "later");
  world.RunFor(Cluster::kPurgeBound);
  cluster.Start(2);
  world.RunFor(5s);
  EXPECT_THAT(cluster.Search("secret-"), IsEmpty());
  EXPECT_THAT(cluster.InSync(), SizeIs(3));
}

TEST_F(OneWayFromAll, ABackupRepairsADamagedFile) {
  cluster.worker().LosePower();  // So that no rewrite replaces it.
  world.RunFor(5s);
  sim::Disk& disk = cluster.machine(2).disk();
  for (const std::string& path : disk.Paths()) {
    if (path.starts_with("files/")) disk.FlipBit(path, 20);
  }
  world.RunFor(2 * Cluster::kInterval);
  EXPECT_GT(cluster.Report(2).replication.files_repaired, 0);
  EXPECT_EQ(cluster.replica(2).store().holdings().missing_files(), 0);
}

TEST_F(OneWayFromAll, AReplicaThatHasMovedAwayErasesItself) {
  cluster.Change([](catalog::Database& record) { record.wanted.back() = "host-3"; });
  world.RunFor(5s);
  EXPECT_THAT(cluster.machine(2).disk().Search("secret-"), IsEmpty());
}

TEST_F(OneWayFromAll, AndSoDoesOneThatWasReplacedWhileItWasAway) {
  cluster.machine(2).Kill();
  cluster.Change([](catalog::Database& record) { record.wanted.back() = "host-3"; });
  world.RunFor(1min);
  cluster.Start(2);
  world.RunFor(5s);
  EXPECT_THAT(cluster.machine(2).disk().Search("secret-"), IsEmpty());
}

TEST_F(OneWay, APrimaryThatCanDialNobodyGivesWayUntilItCan) {
  for (const std::size_t other : {1, 2, 3}) {
    cluster.machine(0).network().Bar(cluster.machine(other).network());
  }
  Bar(0, cluster.worker());
  int refusals = 0;
  const std::uint64_t epoch = cluster.Record().config.epoch;
  for (int i = 0; i < 600; ++i) {
    refusals += cluster.Do(1, {"SET", "k", "v"}) == "OK" ? 0 : 1;
    world.RunFor(100ms);
  }
  EXPECT_EQ(refusals, 0);
  EXPECT_LE(cluster.Record().config.epoch, epoch + 1);
  EXPECT_THAT(cluster.InSync(), SizeIs(3));
  cluster.Fill(1, kKeys, "later");
  world.RunFor(Cluster::kPurgeBound + 5s);
  EXPECT_THAT(cluster.Search("secret-"), IsEmpty());

  world.Heal();
  world.RunFor(40s);
  EXPECT_EQ(cluster.Record().config.primary, "host-0");
}

TEST_F(OneWay, ADistantHeirIsHandedTheDatabaseOnceItCanDial) {
  for (const std::size_t host : {0, 1, 2}) {
    cluster.machine(host).network().conditions().latency = {50ms, 50ms};
  }
  world.RunFor(1min);
  cluster.machine(1).network().Bar(cluster.machine(0).network());
  cluster.machine(1).network().ResetConnections();
  cluster.Change([](catalog::Database& record) {
    record.wanted = {"host-1", "host-0", "host-2"};
    record.pinned = true;
  });
  world.RunFor(1min);
  ASSERT_EQ(cluster.Record().config.primary, "host-0");
  world.Heal();
  world.RunFor(40s);
  EXPECT_EQ(cluster.Record().config.primary, "host-1");
}

TEST_F(OneWay, APrimaryThatMustGoHandsOverToAHostThatCannotDialIt) {
  Bar(1, cluster.machine(0));
  cluster.Change([](catalog::Database& record) { record.wanted = {"host-1", "host-2", "host-3"}; });
  world.RunFor(10s);
  EXPECT_EQ(cluster.Record().config.primary, "host-1");
  EXPECT_THAT(cluster.InSync(), testing::ElementsAre("host-1", "host-2", "host-3"));
}

TEST_F(OneWay, APrimaryThatCannotReachThePoolHandsOverUntilItCan) {
  Bar(0, cluster.worker());
  world.RunFor(Cluster::kInterval + 15s);
  const catalog::Config config = cluster.Record().config;
  EXPECT_EQ(config.primary, "host-1");
  ExpectPurgesOnTime();
  EXPECT_EQ(cluster.Record().config, config);

  world.Heal();
  world.RunFor(10s);
  EXPECT_EQ(cluster.Record().config.primary, "host-0");
}

class CutFromThePool : public OneWay {
 protected:
  // By how many seconds, at worst, purging passes its bound.
  double SecondsOver(Duration interval, std::initializer_list<std::size_t> cut) {
    cluster.Change([&](catalog::Database& record) { record.settings.interval = interval; });
    world.RunFor(4 * interval);
    for (const std::size_t host : cut) {
      cluster.machine(host).network().Bar(cluster.worker().network());
      cluster.machine(host).network().ResetConnections();
    }
    Duration oldest{};
    for (Duration left = interval + 22s; left > 0s; left -= 100ms) {
      world.RunFor(100ms);
      oldest = std::max(oldest, world.WallTime() - *cluster.replica(2).store().PurgedThrough());
    }
    return ToSeconds(oldest - interval - schedule::Allowance(interval));
  }
};

TEST_F(CutFromThePool, TheRewriteThatMeetsTheFaultIsStillInTime) {
  EXPECT_LT(SecondsOver(8s, {0}), 0);
  EXPECT_EQ(cluster.Record().config.primary, "host-1");
}

TEST_F(CutFromThePool, AndAtTheShortestIntervalThatIsPromisedEvenIfTheHeirIsCutOffToo) {
  EXPECT_LT(SecondsOver(kShortestPromisedInterval, {0, 1}), 0);
  EXPECT_EQ(cluster.Record().config.primary, "host-2");
}

class CutFromTheCatalog : public OneWay {
 protected:
  void Reach(std::size_t host, bool reachable) {
    cluster.machine(host).consensus().conditions().reachable = reachable;
  }
};

TEST_F(CutFromTheCatalog, AnHeirIsPassedOverByAPrimaryThatIsStopping) {
  Reach(1, false);
  cluster.machine(0).Spawn(cluster.host(0).HandOver());
  world.RunFor(1900ms);
  EXPECT_EQ(cluster.Record().config.primary, "host-2");
}

TEST_F(CutFromTheCatalog, EvenWhileItIsBeingAskedAgain) {
  cluster.machine(1).consensus().conditions().latency = {1min, 1min};
  cluster.Change([](catalog::Database& record) {
    record.wanted = {"host-1", "host-0", "host-2"};
    record.pinned = true;
  });
  for (Duration after = 2s; after < 8s; after += 700ms) {
    world.RunFor(after);
    const std::size_t primary = cluster.Record().config.primary == "host-0" ? 0 : 2;
    cluster.machine(primary).Spawn(cluster.host(primary).HandOver());
    world.RunFor(1200ms);
    ASSERT_EQ(cluster.Record().config.primary, cluster.machine(2 - primary).name());
    cluster.machine(primary).Kill();
    cluster.Start(primary);
    world.RunFor(3s);
  }
}

TEST_F(CutFromTheCatalog, AndByOneThatCannotReachThePool) {
  Reach(1, false);
  Bar(0, cluster.worker());
  world.RunFor(Cluster::kInterval + 15s);
  EXPECT_EQ(cluster.Record().config.primary, "host-2");
  ExpectPurgesOnTime();
}

TEST_F(CutFromTheCatalog, APrimaryHasItsBackupsTakeOverUntilItIsBack) {
  Reach(0, false);
  world.RunFor(45s);
  const catalog::Config config = cluster.Record().config;
  EXPECT_NE(config.primary, "host-0");
  ExpectPurgesOnTime();
  EXPECT_EQ(cluster.Record().config, config);

  cluster.Change([](catalog::Database& record) {
    record.wanted = {"host-0", "host-1", "host-3"};
    record.pinned = true;
  });
  world.RunFor(15s);
  EXPECT_THAT(cluster.InSync(), testing::ElementsAre("host-0", "host-1", "host-3"));
  Reach(0, true);
  world.RunFor(40s);
  EXPECT_EQ(cluster.Record().config.primary, "host-0");
}

TEST_F(CutFromTheCatalog, ABackupHearsOfAPurgeFromItsPrimary) {
  cluster.Change([](catalog::Database& record) { record.settings.interval = 24h; });
  world.RunFor(1s);
  ASSERT_EQ(cluster.Do(0, {"SET", "k", "a-doomed-value"}), "OK");
  Reach(1, false);
  ASSERT_EQ(cluster.Do(0, {"DEL", "k"}), "1");
  world.RunFor(1s);
  cluster.Change([&](auto& record) { record.settings.purge_before = world.WallTime(); });
  world.RunFor(20s);
  EXPECT_THAT(cluster.Search("a-doomed-value"), IsEmpty());
}

TEST_F(CutFromTheCatalog, AndErasesWhatHasMovedAwayAndHasAPeerTakeItsNameOffTheRecord) {
  Reach(1, false);
  cluster.Change([](catalog::Database& record) {
    record.wanted = {"host-0", "host-2", "host-3"};
    record.pinned = true;
  });
  world.RunFor(30s);
  EXPECT_THAT(cluster.machine(1).disk().Search("secret-"), IsEmpty());
  EXPECT_FALSE(Holds(cluster.Record(), "host-1"));
  Reach(1, true);
  world.RunFor(20s);
  EXPECT_FALSE(Holds(cluster.Record(), "host-1"));
}

TEST_F(CutFromTheCatalog, NobodyIsDeposedForAHiccupOrWhenAllAre) {
  const catalog::Config config = cluster.Record().config;
  for (int hiccup = 0; hiccup < 5; ++hiccup) {
    Reach(0, false);
    world.RunFor(9s);
    Reach(0, true);
    world.RunFor(12s);
  }
  for (std::size_t host = 0; host < 4; ++host) Reach(host, false);
  world.RunFor(2min);
  for (std::size_t host = 0; host < 4; ++host) Reach(host, true);
  world.RunFor(1min);
  EXPECT_EQ(cluster.Record().config, config);
}

// It comes back just after a host's own reads have failed, and while its peers are trying theirs.
TEST_F(CutFromTheCatalog, NorBecauseItKeepsStallingForAll) {
  const catalog::Config config = cluster.Record().config;
  for (Duration down = 6s; down <= 14s; down += 500ms) {
    for (const Duration up : {1s, 2s, 3s, 4s}) {
      for (int stall = 0; stall < 6; ++stall) {
        world.consensus().SetDown(true);
        world.RunFor(down);
        world.consensus().SetDown(false);
        world.RunFor(up);
      }
    }
  }
  EXPECT_EQ(cluster.Record().config, config);
}

TEST_F(CutFromTheCatalog, NorBecauseItLosesSomeCallsOfAll) {
  const catalog::Config config = cluster.Record().config;
  for (std::size_t host = 0; host < 4; ++host) {
    cluster.machine(host).consensus().conditions().lost_reply_chance = 0.4;
  }
  world.RunFor(20min);
  for (std::size_t host = 0; host < 4; ++host) cluster.machine(host).consensus().conditions() = {};
  EXPECT_EQ(cluster.Record().config, config);
}

TEST_F(CutFromTheCatalog, APrimaryGivesWayEvenIfItMustFirstNoteWhichFolderItIsOn) {
  cluster.Change([](catalog::Database& record) {
    record.removed.push_back({purge::FormerFolder{"host-0", FolderId{7}}.Name()});
  });
  world.RunFor(1s);
  Reach(0, false);
  world.RunFor(1min);
  EXPECT_THAT(cluster.InSync(), SizeIs(3));
  EXPECT_NE(cluster.Record().config.primary, "host-0");
}

TEST_F(CutFromTheCatalog, NoPeerSpeaksForAnEarlierStartOfAHost) {
  const catalog::Start earlier = *cluster.replica(1).context().incarnation.own();
  cluster.machine(1).Kill();
  cluster.Start(1);
  ASSERT_TRUE(cluster.Settle());
  const catalog::Database before = cluster.Record();
  catalog::Database next = before;
  next.removed.push_back({purge::FormerFolder{"host-1", FolderId{7}}.Name()});
  EXPECT_FALSE(
      world.Run(SwapForPeer(cluster.replica(0).context(), {"host-1", earlier, before, next})));
  EXPECT_THAT(cluster.Record().removed, IsEmpty());
}

class AndTakesNoConnections : public CutFromTheCatalog,
                              public testing::WithParamInterface<std::size_t> {};

TEST_P(AndTakesNoConnections, ItsDatabaseIsWholeWithinAMinute) {
  const std::size_t cut = GetParam();
  for (std::size_t host = 0; host < 4; ++host) {
    if (host != cut) cluster.machine(host).network().Bar(cluster.machine(cut).network());
  }
  cluster.machine(cut).network().ResetConnections();
  Reach(cut, false);
  const NodeName kept = cut == 0 ? "host-1" : "host-0";
  cluster.Change([&](catalog::Database& record) {
    record.wanted = {kept, "host-2", "host-3"};
    record.pinned = true;
  });
  world.RunFor(1min);
  EXPECT_THAT(cluster.InSync(), testing::ElementsAre(kept, "host-2", "host-3"));
}

INSTANTIATE_TEST_SUITE_P(Host, AndTakesNoConnections, testing::Values(0, 1));

TEST_F(OneWay, AndSoDoesItsHeir) {
  for (const std::size_t host : {0, 1}) Bar(host, cluster.worker());
  world.RunFor(Cluster::kInterval + 30s);
  EXPECT_EQ(cluster.Record().config.primary, "host-2");
  ExpectPurgesOnTime();
}

TEST_F(OneWay, ButNobodyHandsOverForAPoolThatIsGone) {
  const catalog::Config config = cluster.Record().config;
  cluster.worker().LosePower();
  world.RunFor(3 * Cluster::kInterval);
  cluster.StartWorker();
  world.RunFor(Cluster::kInterval);
  EXPECT_EQ(cluster.Record().config, config);
}

}  // namespace
}  // namespace neap::host
