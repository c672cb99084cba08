// One host limps, or all do, while a tenant keeps writing.
#include <gmock/gmock.h>

#include <deque>

#include "base/rare.h"
#include "catalog/sidelines.h"
#include "tests/host/cluster.h"
#include "tests/host/shortest_interval.h"

namespace neap::host {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class SlowHostTest : public testing::Test {
 protected:
  explicit SlowHostTest(std::uint64_t seed = 1) : cluster(4, seed) {}

  // The slowest of the writes that it sends, one after another.
  Duration WriteFor(Duration duration, std::size_t via = 1) {
    Duration slowest{};
    for (const Duration end = world.elapsed() + duration; world.elapsed() < end;) {
      const Duration sent = world.elapsed();
      EXPECT_EQ(cluster.Do(via, {"SET", "k", "v"}), "OK");
      slowest = std::max(slowest, world.elapsed() - sent);
      world.RunFor(20ms);
      for (std::size_t host = 0; host < 4; ++host) {
        any_stepped_aside |= cluster.replicas(host).context().condition.slow;
      }
    }
    return slowest;
  }

  void SlowDisk(std::size_t host, Duration sync = 300ms) {
    cluster.machine(host).disk().conditions().sync_latency = {sync, sync};
  }
  void SlowNetwork(std::size_t host) {
    cluster.machine(host).network().conditions().latency = {100ms, 100ms};
  }
  // A lost packet holds up its connection until it is sent again.
  void LosePackets(std::size_t host, double share = 0.2) {
    cluster.machine(host).network().conditions().latency = {50us, 250us, share, 400ms};
  }
  // It runs for a tenth of the time.
  void SlowProcessor(std::size_t host) {
    sim::Runtime& runtime = cluster.machine(host).runtime();
    for (Duration at{}; at < 15s; at += 100ms) {
      world.timeline().After(at, [&runtime] { runtime.Pause(); });
      world.timeline().After(at + 90ms, [&runtime] { runtime.Resume(); });
    }
  }

  // Its loop is at work for nine tenths of the time, in turns of this length.
  void KeepBusy(std::size_t host, Duration turn, Duration length = 40s) {
    sim::Runtime& runtime = cluster.machine(host).runtime();
    for (Duration at{}; at < length; at += turn + turn / 9) {
      world.timeline().After(at, [&runtime, turn] { runtime.Work(turn); });
    }
  }
  void KeepAllBusy() {
    for (std::size_t host = 0; host < 4; ++host) KeepBusy(host, world.random().Between(2ms, 4ms));
  }

  void ExpectItStepsAside(std::size_t host, const std::string& cause, Duration usual) {
    WriteFor(5s);
    EXPECT_LT(WriteFor(5s), 2 * usual);
    EXPECT_THAT(cluster.InSync(), Not(Contains(cluster.machine(host).name())));
    EXPECT_NE(cluster.Record().config.primary, cluster.machine(host).name());
    EXPECT_THAT(cluster.Report(host).slowness, HasSubstr(cause));
  }

  void LoseFewPackets(std::size_t host) {
    cluster.machine(host).network().conditions().loss_chance = 0.05;
  }

  bool any_stepped_aside = false;
  Cluster cluster;
  sim::World& world = cluster.world();
};

// Which host it is, and whether all of them are hard at work besides.
class OneSlowHostTest : public SlowHostTest,
                        public testing::WithParamInterface<std::tuple<std::size_t, bool>> {
 protected:
  OneSlowHostTest() {
    if (std::get<bool>(GetParam())) KeepAllBusy();
    usual = WriteFor(10s);
  }

  const std::size_t host = std::get<std::size_t>(GetParam());
  Duration usual{};
};
INSTANTIATE_TEST_SUITE_P(PrimaryAndFollower, OneSlowHostTest,
                         testing::Combine(testing::Values(0, 2), testing::Bool()));

TEST_P(OneSlowHostTest, ByItsDisk) {
  SlowDisk(host);
  ExpectItStepsAside(host, "disk", usual);
}

TEST_P(OneSlowHostTest, ByDelay) {
  SlowNetwork(host);
  ExpectItStepsAside(host, "network", usual);
}

TEST_P(OneSlowHostTest, ByLoss) {
  LosePackets(host);
  ExpectItStepsAside(host, "network", usual);
}

TEST_P(OneSlowHostTest, ByItsProcessor) {
  SlowProcessor(host);
  ExpectItStepsAside(host, "processor", usual);
}

// It has no better past to go by. The first write finds hosts idle, and their gauges empty.
class SlowBeforeItsFirstWriteTest : public SlowHostTest,
                                    public testing::WithParamInterface<std::size_t> {
 protected:
  void ExpectItIsLeft(const std::string& cause) {
    WriteFor(1500ms);
    ExpectItStepsAside(host, cause, 5ms);
  }

  const std::size_t host = GetParam();
};
INSTANTIATE_TEST_SUITE_P(PrimaryAndFollower, SlowBeforeItsFirstWriteTest, testing::Values(0, 2));

TEST_P(SlowBeforeItsFirstWriteTest, ByItsDisk) {
  SlowDisk(host, 200ms);
  ExpectItIsLeft("disk");
}

TEST_P(SlowBeforeItsFirstWriteTest, ByLoss) {
  LosePackets(host);
  ExpectItIsLeft("network");
}

TEST_P(SlowBeforeItsFirstWriteTest, ByItsProcessor) {
  SlowProcessor(host);
  ExpectItIsLeft("processor");
}

TEST_F(SlowHostTest, NobodyIsEvictedIfAllDisksWereAlwaysSlowAndUneven) {
  for (std::size_t host = 0; host < 4; ++host)
    cluster.machine(host).disk().conditions().sync_latency = {10ms, host == 2 ? 150ms : 80ms};
  WriteFor(1min);
  EXPECT_FALSE(any_stepped_aside);
}

class LightLossTest : public SlowHostTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  LightLossTest() : SlowHostTest(GetParam()) {}

  const Duration usual = WriteFor(10s);
};
INSTANTIATE_TEST_SUITE_P(Seeds, LightLossTest, testing::Range<std::uint64_t>(1, 5));

TEST_P(LightLossTest, ItStepsAsideAndStaysThere) {
  const std::size_t host = GetParam() % 2 * 2;
  LoseFewPackets(host);
  WriteFor(10s);  // It takes 3 to 7 s, since these links carry few packets.
  EXPECT_LT(WriteFor(30s), 2 * usual);
  EXPECT_THAT(cluster.Report(host).slowness, HasSubstr("network"));
}

TEST_P(LightLossTest, SoDoesOneThatLosesWhatIsSentToIt) {
  const std::size_t host = GetParam() % 2 * 2;
  cluster.machine(host).network().conditions().inbound_loss_chance = 0.05;
  WriteFor(10s);
  EXPECT_LT(WriteFor(30s), 2 * usual);
  EXPECT_THAT(cluster.Report(host).slowness, HasSubstr("network"));
}

TEST_P(LightLossTest, NobodyIsEvictedIfAllHaveIt) {
  for (std::size_t host = 0; host < 4; ++host) LoseFewPackets(host);
  WriteFor(30s);
  EXPECT_FALSE(any_stepped_aside);
}

TEST_P(LightLossTest, NorForOneBurstOfLoss) {
  cluster.machine(2).network().conditions().loss_chance = 1;
  world.timeline().After(500ms, [this] { cluster.machine(2).network().conditions() = {}; });
  WriteFor(10s);
  EXPECT_FALSE(any_stepped_aside);
}

TEST_F(SlowHostTest, APrimaryStepsAsideThoughALongJobIsRunning) {
  cluster.Change([](catalog::Database& record) { record.settings.slice_bytes = kMiB; });
  cluster.Fill(0, 300, "kept");
  const Duration usual = WriteFor(10s);
  cluster.worker().Kill();
  const pool::Worker& worker = cluster.StartWorker(/*rate=*/2 * kKiB);
  cluster.Change(
      [&](catalog::Database& record) { record.settings.purge_before = world.WallTime(); });
  WriteFor(2s);
  ASSERT_GT(worker.stats().running, 0);
  SlowDisk(0);
  ExpectItStepsAside(0, "disk", usual);
}

// The work would follow its databases to the next host.
TEST_F(SlowHostTest, LongTurnsOfItsOwnAreNoDrag) {
  WriteFor(10s);
  for (const Duration turn : {20ms, 60ms, 150ms, 400ms}) {
    KeepBusy(0, turn, 20s);
    EXPECT_GT(WriteFor(20s), turn / 2);
  }
  EXPECT_FALSE(any_stepped_aside);
  EXPECT_EQ(cluster.Record().config.epoch, 1);
}

TEST_F(SlowHostTest, NorAreThoseOfItsPeers) {
  WriteFor(10s);
  KeepBusy(1, 150ms);
  KeepBusy(2, 170ms);
  WriteFor(30s, 0);
  EXPECT_FALSE(any_stepped_aside);
}

TEST_F(SlowHostTest, NobodyIsEvictedIfAllLosePackets) {
  WriteFor(10s);
  for (std::size_t host = 0; host < 4; ++host) LosePackets(host, 0.1);
  WriteFor(1min);
  EXPECT_FALSE(any_stepped_aside);
}

TEST_F(SlowHostTest, OneThatKeepsRelapsingStaysAside) {
  WriteFor(10s);
  for (int spell = 0; spell < 10; ++spell) {
    SlowDisk(2);
    WriteFor(6s);
    cluster.machine(2).disk().conditions() = {};
    WriteFor(12s);
  }
  EXPECT_LE(cluster.Report(0).replication.admissions, 2);
}

// Its bouts are too far apart for any probation to span them.
TEST_F(SlowHostTest, ItsTimeAsideAddsUpUntilItIsReplaced) {
  catalog::Catalog catalog(cluster.worker().runtime(), cluster.worker().consensus());
  ASSERT_TRUE(world.Run(catalog.UpdateSettings([](auto& settings) -> Result<> {
    settings.replace_after = 40s;
    return {};
  })));
  WriteFor(10s);
  for (int bout = 0; bout < 3; ++bout) {
    ASSERT_THAT(cluster.InSync(), Contains("host-2"));
    SlowDisk(2);
    WriteFor(15s);
    cluster.machine(2).disk().conditions() = {};
    WriteFor(bout < 2 ? 70s : 5s);
  }
  EXPECT_THAT(cluster.InSync(), testing::ElementsAre("host-0", "host-1", "host-3"));
}

TEST_F(SlowHostTest, OneThatCannotBeReplacedIsBackWithinAMinuteHoweverOftenItRelapsed) {
  cluster.machine(3).Kill();
  const auto write_for = [this](Duration length) {
    for (const Duration end = world.elapsed() + length; world.elapsed() < end; world.RunFor(100ms))
      ASSERT_EQ(cluster.Do(0, {"SET", "k", "v"}), "OK");
  };
  for (int bout = 0; bout < 6; ++bout) {
    write_for(15s);
    SlowDisk(2);
    write_for(6s);
    cluster.machine(2).disk().conditions() = {};
  }
  write_for(30s);
  EXPECT_THAT(cluster.InSync(), Not(Contains("host-2")));
  write_for(25s);
  EXPECT_THAT(cluster.InSync(), Contains("host-2"));
}

TEST_F(SlowHostTest, ItWaitsItsTurnIfTooManyAreAside) {
  catalog::Sidelines other(cluster.worker().runtime(), cluster.worker().consensus(), "host-3");
  WriteFor(10s);
  ASSERT_EQ(world.Run(other.Take(1)), true);
  SlowDisk(2);
  WriteFor(catalog::Sidelines::kTerm - 1s);
  EXPECT_FALSE(any_stepped_aside);
  EXPECT_THAT(cluster.Report(2).slowness, HasSubstr("disk"));

  WriteFor(5s);  // The other has not renewed its place.
  EXPECT_THAT(cluster.InSync(), Not(Contains("host-2")));
  WriteFor(2 * catalog::Sidelines::kTerm);
  EXPECT_EQ(world.Run(other.Take(1)), false);

  cluster.machine(2).disk().conditions() = {};
  WriteFor(10s);
  EXPECT_EQ(world.Run(other.Take(1)), true);
}

TEST_F(SlowHostTest, OneThatRecoversComesBack) {
  WriteFor(10s);
  SlowDisk(0);
  WriteFor(20s);
  cluster.machine(0).disk().conditions() = {};
  WriteFor(15s);
  EXPECT_TRUE(catalog::Settled(cluster.Record()));
  EXPECT_EQ(cluster.Record().config.primary, "host-0");
}

TEST_F(SlowHostTest, OneThatStaysSlowIsReplaced) {
  WriteFor(10s);
  SlowNetwork(2);
  WriteFor(11min);
  EXPECT_THAT(cluster.InSync(), testing::ElementsAre("host-0", "host-1", "host-3"));
}

// It then has no commits to time, and shares no database with any peer.
class ReplacedSlowHostTest : public SlowHostTest {
 protected:
  ReplacedSlowHostTest() {
    catalog::Catalog catalog(cluster.worker().runtime(), cluster.worker().consensus());
    EXPECT_TRUE(world.Run(catalog.UpdateSettings([](auto& settings) -> Result<> {
      settings.replace_after = 3s;
      return {};
    })));
    WriteFor(10s);
  }

  void ExpectItIsSlowUntilCured(const std::string& cause) {
    WriteFor(20s);
    EXPECT_THAT(cluster.InSync(), testing::ElementsAre("host-0", "host-1", "host-3"));
    WriteFor(1min);
    EXPECT_THAT(cluster.Report(2).slowness, HasSubstr(cause));
    cluster.machine(2).disk().conditions() = {};
    cluster.machine(2).network().conditions() = {};
    WriteFor(15s);
    EXPECT_EQ(cluster.Report(2).slowness, "");
    EXPECT_THAT(cluster.machine(2).disk().Search(std::string(kKiB, '\0')),
                Not(Contains(HasSubstr("probe"))));
  }
};

TEST_F(ReplacedSlowHostTest, IsNotTakenBackWhileItsNetworkIsSlow) {
  SlowNetwork(2);
  ExpectItIsSlowUntilCured("network");
}

TEST_F(ReplacedSlowHostTest, NorWhileItsDiskIs) {
  SlowDisk(2);
  ExpectItIsSlowUntilCured("disk");
}

// No rewrite reaches a replica that has left, so it has only the lateness in which to erase itself.
TEST_F(SlowHostTest, OneThatSendsSlowlyErasesWhatHasMovedAwayInTime) {
  constexpr Duration kInterval = 8s;
  cluster.Fill(0, 200, "secret");
  cluster.Change([&](catalog::Database& record) { record.settings.interval = kInterval; });
  world.RunFor(2 * kInterval);
  const auto& readings = RarePaths().at("host: a leaving replica had a member check its files");
  const std::uint64_t before = readings;
  cluster.Change([](catalog::Database& record) { record.wanted.back() = "host-3"; });
  ASSERT_TRUE(world.RunUntil([&] { return readings > before; }));
  cluster.machine(2).network().conditions().latency = {1500ms, 1500ms};
  world.RunFor(schedule::Allowance(kInterval));
  EXPECT_THAT(cluster.machine(2).disk().Search("secret-"), testing::IsEmpty());
}

TEST_F(SlowHostTest, SoDoesOneWhoseEveryRoundTripTakesSecondsAtTheShortestIntervalThatIsPromised) {
  constexpr Duration kInterval = kShortestPromisedInterval;
  cluster.Fill(0, 200, "secret");
  cluster.Change([&](catalog::Database& record) { record.settings.interval = kInterval; });
  world.RunFor(2 * kInterval);
  cluster.machine(2).network().conditions().latency = {2500ms, 2500ms};
  cluster.Change([](catalog::Database& record) { record.wanted.back() = "host-3"; });
  ASSERT_TRUE(world.RunUntil([&] { return !cluster.replica(2).store().member(); }));
  world.RunFor(schedule::Allowance(kInterval));
  EXPECT_THAT(cluster.machine(2).disk().Search("secret-"), testing::IsEmpty());
}

TEST_F(SlowHostTest, AlsoWhenItHasToFetchManySmallFilesForThat) {
  constexpr Duration kInterval = 8s;
  cluster.Change([&](catalog::Database& record) {
    record.settings.interval = kInterval;
    record.settings.slice_bytes = 4 * kKiB;
  });
  cluster.Fill(0, 2000, "secret");
  world.RunFor(3 * kInterval);
  ASSERT_GT(cluster.replica(2).store().NeededFiles().size(), 80);
  cluster.worker().LosePower();  // So that the members keep those files.
  SlowNetwork(2);
  cluster.Change([](catalog::Database& record) { record.wanted.back() = "host-3"; });
  ASSERT_TRUE(world.RunUntil([&] { return !cluster.replica(2).store().member(); }));
  world.RunFor(schedule::Allowance(kInterval));
  EXPECT_THAT(cluster.machine(2).disk().Search("secret-"), testing::IsEmpty());
}

TEST_F(SlowHostTest, AWriteThroughOneWhoseSendingStallsIsOnlyLate) {
  WriteFor(5s, 2);
  sim::Network& network = cluster.machine(2).network();
  network.Cut(cluster.machine(0).network());
  world.timeline().After(1500ms, [&] { network.HealAll(); });
  EXPECT_EQ(cluster.Do(2, {"SET", "k", "v"}), "OK");
}

// Host 3 has no replica.
TEST_F(SlowHostTest, AndTakesEffectOnceWhicheverWayStallsAndWhenever) {
  int count = 0;
  for (const std::size_t via : {2, 3}) {
    for (const auto& [from, to] : {std::pair<std::size_t, std::size_t>(via, 0), {0, via}}) {
      for (Duration after{}; after < 4ms; after += 400us) {
        ASSERT_TRUE(cluster.Settle());
        ASSERT_EQ(cluster.Do(via, {"INCR", "n"}), std::to_string(++count));
        sim::Network& network = cluster.machine(from).network();
        world.timeline().After(after, [&] { network.Cut(cluster.machine(to).network()); });
        world.timeline().After(1500ms, [&] { network.HealAll(); });
        ASSERT_EQ(cluster.Do(via, {"INCR", "n"}), std::to_string(++count)) << from << to;
        world.RunFor(3s);
      }
    }
  }
}

TEST_F(SlowHostTest, NoneHasAnUnknownOutcomeThoughItKeepsStalling) {
  cluster.machine(3).network().conditions().latency = {50us, 250us, 0.03, 1500ms};
  int count = 0;
  for (int write = 0; write < 500; ++write) {
    const std::string reply = cluster.Do(3, {"INCR", "n"});
    if (!reply.starts_with("-TRYAGAIN")) ASSERT_EQ(reply, std::to_string(++count));
  }
  EXPECT_GT(count, 450);
}

// Stock clients send a command again after 5 s.
TEST_F(SlowHostTest, TwoStallsInARowDoNotAddUpToFiveSeconds) {
  WriteFor(5s, 3);
  sim::Network& forwarder = cluster.machine(3).network();
  sim::Network& primary = cluster.machine(0).network();
  forwarder.Cut(primary);
  world.timeline().After(2800ms, [&] {
    forwarder.HealAll();
    for (const std::size_t host : {0, 1, 2}) cluster.machine(host).disk().Stall(500ms);
  });
  world.timeline().After(3200ms, [&] { primary.Cut(forwarder); });
  world.timeline().After(6s, [&] { primary.HealAll(); });
  const Duration began = world.elapsed();
  cluster.Do(3, {"INCR", "n"});
  EXPECT_LT(world.elapsed() - began, 5s);
  world.RunFor(10s);
  EXPECT_EQ(cluster.Do(3, {"GET", "n"}), "1");
}

TEST_F(SlowHostTest, ButAWriteDoesNotWaitForAFrozenPrimaryThatHasBeenReplaced) {
  for (const std::size_t via : {2, 3}) {
    WriteFor(5s, via);
    ASSERT_TRUE(cluster.Settle());
    cluster.machine(0).runtime().Pause();
    const Duration frozen = world.elapsed();
    EXPECT_EQ(cluster.Do(via, {"SET", "k", "old"}), "OK");
    EXPECT_EQ(cluster.Do(via, {"SET", "k", "new"}), "OK");
    EXPECT_LT(world.elapsed() - frozen, 1500ms);
    cluster.machine(0).runtime().Resume();
    world.RunFor(10s);
    EXPECT_EQ(cluster.Do(via, {"GET", "k"}), "new");
  }
}

// Host 2's disk can't keep up with the files that come and go, and its log has to compete with
// them.
class OverwhelmedDiskTest : public SlowHostTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  OverwhelmedDiskTest() : SlowHostTest(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, OverwhelmedDiskTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(OverwhelmedDiskTest, StillPurgesInTime) {
  constexpr Duration kInterval = 8s;
  cluster.Change([&](catalog::Database& record) {
    record.settings.interval = kInterval;
    record.settings.slice_bytes = 4 * kKiB;
  });
  Options options = cluster.OptionsOf(2);
  options.piece_bytes = 128;
  cluster.machine(2).Kill();
  cluster.Start(2, std::move(options));
  cluster.Fill(0, 600, "old");
  WriteFor(2 * kInterval);
  cluster.machine(2).disk().conditions().sync_latency = {1ms, 600ms};

  const Duration bound = kInterval + schedule::Allowance(kInterval);
  std::deque<std::pair<Duration, std::string>> deleted;
  for (const Duration end = world.elapsed() + 40s; world.elapsed() < end; world.RunFor(250ms)) {
    for (int i = 0; i < 20; ++i) {
      const std::string key = fmt::format("key-{}", world.random().Below(600));
      ASSERT_EQ(cluster.Do(0, {"SET", key, std::string(1000, 'v')}), "OK");
    }
    const std::string marker = fmt::format("marker-{}.", world.elapsed().count());
    ASSERT_EQ(cluster.Do(0, {"SET", marker, "v"}), "OK");
    ASSERT_EQ(cluster.Do(0, {"DEL", marker}), "1");
    deleted.emplace_back(world.elapsed(), marker);
    for (; world.elapsed() - deleted.front().first >= bound; deleted.pop_front()) {
      ASSERT_THAT(cluster.machine(2).disk().Search(deleted.front().second), testing::IsEmpty());
    }
  }
}

TEST_F(SlowHostTest, NobodyIsEvictedIfAllAreSlowOrForAHiccup) {
  WriteFor(10s);
  cluster.machine(2).disk().Stall(2s);
  WriteFor(10s);
  for (std::size_t host = 0; host < 4; ++host) SlowDisk(host);
  WriteFor(30s);
  for (std::size_t host = 0; host < 4; ++host) SlowNetwork(host);
  WriteFor(30s);
  EXPECT_FALSE(any_stepped_aside);
  EXPECT_EQ(cluster.InSync().size(), 3);
}

TEST_F(SlowHostTest, NorIsOneThatWasAlwaysFarAway) {
  SlowNetwork(2);
  WriteFor(1min);
  EXPECT_FALSE(any_stepped_aside);
  EXPECT_EQ(cluster.InSync().size(), 3);
}

TEST_F(SlowHostTest, OneWhoseDiskSlowsJustAfterItsStartStepsAsideToo) {
  const Duration usual = WriteFor(10s);
  cluster.machine(2).Kill();
  cluster.Start(2);
  WriteFor(1s);
  SlowDisk(2);
  WriteFor(15s);
  EXPECT_LT(WriteFor(5s), 2 * usual);
}

// It is replaced, since it would be aside for good.
TEST_F(SlowHostTest, OneThatIsSlowNowAndThenDoesNotLeaveItsDatabasesShortForLong) {
  WriteFor(10s);
  int seconds_short = 0;
  for (int second = 0; second < 120; ++second) {
    if (second % 20 == 0) SlowNetwork(2);
    if (second % 20 == 5) cluster.machine(2).network().conditions() = {};
    WriteFor(1s);
    if (cluster.InSync().size() < 3) ++seconds_short;
  }
  RecordProperty("seconds_short", seconds_short);
  EXPECT_LE(seconds_short, 60);
}

}  // namespace
}  // namespace neap::host
