// Keys expire on time, though clocks disagree.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "redis/client.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

// Its parameters are the host that is away, and the one whose clock is wrong.
class TwoClocks : public ::testing::TestWithParam<std::pair<std::size_t, std::size_t>> {
 protected:
  void SetUp() override { ASSERT_EQ(Do({"SET", "other", "v"}), "OK"); }

  void Upset(Duration error) {
    cluster_.machine(away_).Kill();
    cluster_.machine(wrong_).runtime().SetClockError(error);
  }
  std::string Do(std::vector<std::string> command) {
    return cluster_.Do(wrong_, std::move(command));
  }
  // Sets a key, mends the clock, and sees the key live to within `margin` of its time.
  void ExpectWholeLife(Duration margin) {
    ASSERT_EQ(Do({"SET", "k", "v", "PX", "20000"}), "OK");
    cluster_.Start(away_);
    world_.RunFor(20s - margin);
    EXPECT_EQ(Do({"EXISTS", "k"}), "1");
    world_.RunFor(2 * margin);
    EXPECT_EQ(Do({"EXISTS", "k"}), "0");
  }

  std::size_t away_ = GetParam().first;
  std::size_t wrong_ = GetParam().second;
  Cluster cluster_;
  sim::World& world_ = cluster_.world();
};

TEST_P(TwoClocks, AKeyExpiresAndIsPurgedThoughOneGoesBackAnHour) {
  ASSERT_EQ(Do({"SET", "k", "a-doomed-value", "EX", "5"}), "OK");
  Upset(-1h);
  world_.RunFor(6s);
  EXPECT_EQ(Do({"GET", "k"}), "(nil)");
  world_.RunFor(Cluster::kPurgeBound);
  EXPECT_THAT(cluster_.machine(wrong_).disk().Search("a-doomed-value"), IsEmpty());
}

TEST_P(TwoClocks, OneThatIsSlightlySlowShortensNoLife) {
  Upset(-900ms);
  world_.RunFor(30s);
  ExpectWholeLife(100ms);
}

TEST_P(TwoClocks, OneThatIsFarSlowShortensNoLife) {
  Upset(-24h);
  world_.RunFor(2min);
  ExpectWholeLife(100ms);
}

TEST_P(TwoClocks, OneThatRunsAheadLengthensNoLife) {
  cluster_.worker().Kill();
  world_.consensus().SetOwnClock(false);
  Upset(0s);
  world_.RunFor(5s);
  ASSERT_EQ(Do({"SET", "lasting", "v", "EX", "100"}), "OK");
  cluster_.machine(wrong_).runtime().SetClockError(30s);
  world_.RunFor(5s);
  EXPECT_THAT(Do({"SET", "k", "v", "EX", "1"}), HasSubstr("TRYAGAIN cannot set"));
  EXPECT_THAT(Do({"TIME"}), HasSubstr("TRYAGAIN cannot tell the time"));
  EXPECT_EQ(Do({"GET", "lasting"}), "v");
  cluster_.machine(wrong_).runtime().SetClockError(0s);
  world_.RunFor(3s);
  ExpectWholeLife(100ms);
}

TEST_P(TwoClocks, AreJudgedByAWorker) {
  world_.consensus().SetOwnClock(false);
  Upset(24h);
  world_.RunFor(10s);
  ExpectWholeLife(100ms);
}

TEST_P(TwoClocks, OrByEtcd) {
  cluster_.worker().Kill();
  Upset(24h);
  world_.RunFor(10s);
  ExpectWholeLife(100ms);
}

TEST(Clocks, TwoThatDifferAreJudgedByAMachineThatHasNoReplica) {
  for (const std::size_t wrong : {0, 1}) {
    Cluster cluster(4);
    cluster.machine(2).Kill();
    cluster.world().RunFor(20s);
    cluster.machine(wrong).runtime().SetClockError(24h);
    cluster.world().RunFor(20s);
    ASSERT_EQ(cluster.Do(0, {"SET", "k", "v", "EX", "100"}), "OK");
    EXPECT_EQ(cluster.Do(0, {"TTL", "k"}), "100");
  }
}

// A host has such a link once it has asked every host for a database.
TEST_P(TwoClocks, OneThatIsAYearFastDoesNotSecondItselfOverALinkToItself) {
  ASSERT_EQ(Do({"SET", "k", "v", "EX", "100000"}), "OK");
  const auto link = cluster_.replicas(wrong_).context().links.To(fmt::format("host-{}", wrong_));
  Upset(24h * 365);
  world_.RunFor(10s);
  cluster_.machine(wrong_).runtime().SetClockError({});
  cluster_.Start(away_);
  world_.RunFor(10s);
  EXPECT_EQ(Do({"GET", "k"}), "v");
}

INSTANTIATE_TEST_SUITE_P(Any, TwoClocks,
                         ::testing::Values(std::pair(2, 0), std::pair(2, 1), std::pair(0, 1),
                                           std::pair(0, 2)));

// After a restart, nothing tells a clock that is an hour fast from one that is an hour slow.
TEST(Clocks, WhileNothingDecidesAKeyThatMayBeLongGoneIsNotServed) {
  Cluster cluster;
  ASSERT_EQ(cluster.Do(0, {"SET", "brief", "v", "EX", "4000"}), "OK");
  ASSERT_EQ(cluster.Do(0, {"SET", "lasting", "v", "EX", "9000"}), "OK");
  for (const std::size_t host : {0, 1, 2}) cluster.machine(host).Kill();
  cluster.world().RunFor(2h);
  cluster.machine(1).runtime().SetClockError(-1h);
  for (const std::size_t host : {0, 1}) cluster.Start(host);
  cluster.world().RunFor(10s);
  EXPECT_THAT(cluster.Do(0, {"GET", "brief"}), HasSubstr("TRYAGAIN cannot tell whether"));
  EXPECT_THAT(cluster.Do(0, {"SET", "k", "v", "EX", "20"}), HasSubstr("TRYAGAIN cannot set"));
  EXPECT_EQ(cluster.Do(0, {"GET", "lasting"}), "v");

  cluster.machine(1).runtime().SetClockError(-40s);
  cluster.world().RunFor(5s);
  EXPECT_EQ(cluster.Do(0, {"GET", "brief"}), "(nil)");
  ASSERT_EQ(cluster.Do(0, {"SET", "k", "v", "EX", "20"}), "OK");
  cluster.machine(1).runtime().SetClockError({});
  cluster.world().RunFor(19s);
  EXPECT_EQ(cluster.Do(0, {"EXISTS", "k"}), "1");
  cluster.world().RunFor(2s);
  EXPECT_EQ(cluster.Do(0, {"EXISTS", "k"}), "0");
}

TEST(Clocks, NorIsOneThatMayHaveExpiredAMomentAgo) {
  Cluster cluster;
  ASSERT_EQ(cluster.Do(0, {"SET", "token", "v", "EX", "20"}), "OK");
  ASSERT_EQ(cluster.Do(0, {"SET", "lasting", "v", "EX", "40"}), "OK");
  for (const std::size_t host : {0, 1, 2}) cluster.machine(host).Kill();
  cluster.world().RunFor(10s);
  cluster.machine(1).runtime().SetClockError(-9s);
  for (const std::size_t host : {0, 1}) cluster.Start(host);
  cluster.world().RunFor(9s + 500ms);
  EXPECT_EQ(cluster.Do(0, {"GET", "token"}), "v");
  cluster.world().RunFor(700ms);
  EXPECT_THAT(cluster.Do(0, {"GET", "token"}), HasSubstr("TRYAGAIN cannot tell whether"));
  EXPECT_EQ(cluster.Do(0, {"GET", "lasting"}), "v");
  cluster.world().RunFor(10s);
  EXPECT_EQ(cluster.Do(0, {"GET", "token"}), "(nil)");
}

TEST(Clocks, EntriesThatWereDeliveredByFastOnesCanBeClaimedOnceTheyAreRight) {
  Cluster cluster;
  const auto set_error = [&](Duration error) {
    for (const std::size_t host : {0, 1, 2}) cluster.machine(host).runtime().SetClockError(error);
  };
  cluster.worker().Kill();
  set_error(1h);
  cluster.world().RunFor(3s);  // Until the step is believed.
  ASSERT_EQ(cluster.Do(0, {"XGROUP", "CREATE", "jobs", "g", "$", "MKSTREAM"}), "OK");
  ASSERT_EQ(cluster.Do(0, {"XADD", "jobs", "1", "f", "v"}), "1-0");
  cluster.Do(0, {"XREADGROUP", "GROUP", "g", "dead", "STREAMS", "jobs", ">"});
  set_error(0s);
  cluster.world().RunFor(1min);
  const auto eval = [&](const std::string& value) {
    return cluster.Do(0, {"EVAL", "return " + value, "1", "jobs"});
  };
  EXPECT_EQ(eval("redis.call('XINFO', 'CONSUMERS', KEYS[1], 'g')[1][6]"), "0");
  EXPECT_EQ(eval("#redis.call('XAUTOCLAIM', KEYS[1], 'g', 'heir', 0, 0)[2]"), "1");
}

// Right clocks keep within 49 ms of the truth. Host 0 leads.
class ALife : public ::testing::Test {
 protected:
  static constexpr Duration kLife = 30s;

  void SetErrors(Duration primary, Duration backups) {
    for (const std::size_t host : {0, 1, 2}) {
      cluster_.machine(host).runtime().SetClockError(host == 0 ? primary : backups);
    }
    world_.RunFor(3s);
  }
  void Begin() {
    ends_ = world_.elapsed() + kLife;
    ASSERT_EQ(cluster_.Do(0, {"SET", "k", "v", "PX", std::to_string(kLife / 1ms)}), "OK");
  }
  Duration Early() {
    const Duration left = std::stoll(cluster_.Do(0, {"PTTL", "k"})) * 1ms;
    return ends_ - world_.elapsed() - left;
  }

  Cluster cluster_;
  sim::World& world_ = cluster_.world();
  Duration ends_{};
};

TEST_F(ALife, IsNotCutShortByAPrimaryThatIsALittleSlowAndThenALittleFast) {
  cluster_.machine(2).Kill();
  SetErrors(-140ms, -49ms);
  Begin();
  SetErrors(140ms, 49ms);
  EXPECT_LT(Early() / 1ms, 200);
}

TEST_F(ALife, IsNotCutShortByBeginningWhileHeartbeatsAreSlow) {
  for (const std::size_t host : {1, 2}) {
    cluster_.machine(host).network().conditions().latency = {80ms, 80ms};
  }
  SetErrors(49ms, -49ms);
  Begin();
  for (const std::size_t host : {1, 2}) cluster_.machine(host).network().conditions() = {};
  SetErrors(140ms, 49ms);
  EXPECT_LT(Early() / 1ms, 200);
}

// It wakes with links that seem up, and with its peers' clocks as they were before.
TEST_F(ALife, IsNotCutShortByAPausedPrimaryWhoseTimeSinceBootRunsFast) {
  cluster_.machine(0).runtime().SetDrift(0.09);
  Begin();
  world_.consensus().SetDown(true);
  for (const std::size_t host : {0, 1, 2}) cluster_.machine(host).runtime().Pause();
  world_.RunFor(15s);
  cluster_.machine(0).runtime().Resume();
  world_.RunFor(100ms);
  for (const std::size_t host : {1, 2}) cluster_.machine(host).runtime().Resume();
  world_.RunFor(100ms);
  EXPECT_LT(Early() / 1ms, 200);
}

// The followers' counts can't show it, since theirs stand still for longer before they answer.
TEST_F(ALife, IsNotCutShortByAStandstillThatTheFollowersOwnConceals) {
  world_.consensus().SetDown(true);
  for (const bool wall_too : {false, true}) {
    world_.RunFor(5s);
    cluster_.machine(0).runtime().PauseWithClocks(wall_too);
    world_.RunFor(500ms);
    for (const std::size_t host : {1, 2}) cluster_.machine(host).runtime().PauseWithClocks(false);
    cluster_.machine(0).runtime().Resume();
    io::Timer waking(cluster_.machine(0).runtime());
    waking.Set(600ms, [this] {
      for (const std::size_t host : {1, 2}) cluster_.machine(host).runtime().Resume();
    });
    ends_ = world_.elapsed() + kLife;
    const std::string reply = cluster_.Do(0, {"SET", "k", "v", "PX", std::to_string(kLife / 1ms)});
    SetErrors(0s, 0s);
    EXPECT_TRUE(reply == "(unknown)" || Early() < 200ms) << wall_too << reply;
  }
}

// Its memory of the silent follower's clock agrees with its own, which is slow.
TEST_F(ALife, IsNotCutShortAfterAStandstillThatOnlyOneFollowerHasShown) {
  cluster_.machine(0).runtime().PauseWithClocks(/*wall_too=*/true);
  world_.RunFor(600ms);
  cluster_.machine(2).runtime().Pause();
  cluster_.machine(0).runtime().Resume();
  world_.RunFor(400ms);
  ends_ = world_.elapsed() + kLife;
  const std::string reply = cluster_.Do(0, {"SET", "k", "v", "PX", std::to_string(kLife / 1ms)});
  SetErrors(0s, 0s);
  EXPECT_TRUE(reply == "(unknown)" || Early() < 200ms) << reply;
}

// It wakes knowing its peer's clock only to within an eighth of the pause.
TEST_F(ALife, IsNotDrawnOutByBeginningJustAfterAPause) {
  cluster_.machine(2).Kill();
  world_.RunFor(10s);
  world_.consensus().SetDown(true);
  cluster_.machine(1).network().conditions().latency = {20ms, 20ms};
  for (const std::size_t host : {0, 1}) cluster_.machine(host).runtime().Pause();
  world_.RunFor(15s);
  for (const std::size_t host : {0, 1}) cluster_.machine(host).runtime().Resume();
  Begin();
  EXPECT_LE(std::stoll(cluster_.Do(0, {"PTTL", "k"})), (kLife + 200ms) / 1ms);
}

// Hosts that wait for the catalog exchange no heartbeats, while their two clocks drift apart.
TEST_F(ALife, IsNotDrawnOutByBeginningJustAfterHostsWereAlone) {
  cluster_.machine(2).Kill();
  world_.RunFor(10s);
  world_.consensus().SetDown(true);
  for (const std::size_t host : {0, 1}) {
    cluster_.machine(host).Kill();
    cluster_.machine(host).runtime().SetDrift(0.05);
    cluster_.Start(host);
  }
  world_.RunFor(20s);
  world_.consensus().SetDown(false);
  while (cluster_.Do(0, {"SET", "other", "v"}) != "OK") world_.RunFor(10ms);
  Begin();
  EXPECT_LE(std::stoll(cluster_.Do(0, {"PTTL", "k"})), (kLife + 200ms) / 1ms);
}

TEST_F(ALife, IsNotDrawnOutByClocksThatDriftedApartInAPause) {
  cluster_.machine(2).Kill();
  world_.RunFor(10s);
  world_.consensus().SetDown(true);
  for (const std::size_t host : {0, 1}) {
    cluster_.machine(host).runtime().SetDrift(0.05);
    cluster_.machine(host).runtime().Pause();
    world_.RunFor(15s);
    cluster_.machine(host).runtime().Resume();
    Begin();
    EXPECT_LE(std::stoll(cluster_.Do(0, {"PTTL", "k"})), (kLife + 200ms) / 1ms) << host;
  }
}

TEST_F(ALife, ThatBeginsAsADelayEndsHasBegunByItsReply) {
  sim::Machine& outside = world_.AddMachine("outside");
  redis::Client client(outside.runtime(), outside.network(), "host-0:1");
  ASSERT_TRUE(world_.Run(client.LogIn("acme", "secret", 5s)));
  for (int phase = 0; phase < 6; ++phase) {
    cluster_.machine(0).network().conditions().latency = {600ms, 600ms};
    world_.RunFor(10s + phase * 50ms);
    cluster_.machine(0).network().conditions() = {};
    client.Send({"SET", "k", "v", "PX", std::to_string(kLife / 1ms)});
    ASSERT_EQ(world_.Run(client.Receive(5s))->text, "OK");
    EXPECT_LE(std::stoll(cluster_.Do(0, {"PTTL", "k"})), (kLife + 100ms) / 1ms);
    world_.RunFor(10s);
  }
}

TEST(Clocks, TheTimeThatIsToldAsADelayEndsHasComeByItsReply) {
  Cluster cluster;
  sim::World& world = cluster.world();
  sim::Machine& outside = world.AddMachine("outside");
  redis::Client client(outside.runtime(), outside.network(), "host-0:1");
  ASSERT_TRUE(world.Run(client.LogIn("acme", "secret", 5s)));
  for (int phase = 0; phase < 6; ++phase) {
    cluster.machine(0).network().conditions().latency = {600ms, 600ms};
    world.RunFor(10s + phase * 50ms);
    cluster.machine(0).network().conditions() = {};
    client.Send({"EVAL_RO", "local t = redis.call('TIME') return t[1] * 1000 + t[2] / 1000", "0"});
    const Instant told(world.Run(client.Receive(5s)).value().integer * 1ms);
    EXPECT_LT(abs(told - world.WallTime()), 1s);
    EXPECT_LE((told - world.WallTime()) / 1ms, 0);
    world.RunFor(10s);
  }
}

TEST_F(ALife, IsNoLongerThanWasSetWhileClocksAgree) {
  for (int i = 0; i < 30; ++i) {
    world_.RunFor(11s + 10ms);
    Begin();
    ASSERT_LE(std::stoll(cluster_.Do(0, {"PTTL", "k"})), kLife / 1ms);
  }
}

}  // namespace
}  // namespace neap::host
