// Keys end on time, though machines were paused with their clocks standing still.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <memory>

#include "redis/client.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using redis::Reply;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr Duration kLimit = 15s;
constexpr Duration kPromisedError = 200ms;
constexpr Duration kLife = 1h;

std::string Milliseconds(Duration time) { return std::to_string(time / 1ms); }

// The hosts that share a machine, and so its clocks and its pauses.
class SharedRuntime {
 public:
  explicit SharedRuntime(std::vector<sim::Runtime*> all) : all_(std::move(all)) {}

  void Pause() { ForAll(&sim::Runtime::Pause); }
  void PauseWithClocks(bool wall_too = false) { ForAll(&sim::Runtime::PauseWithClocks, wall_too); }
  void Resume() { ForAll(&sim::Runtime::Resume); }
  void SetClockError(Duration error) { ForAll(&sim::Runtime::SetClockError, error); }
  void SetDrift(double drift) { ForAll(&sim::Runtime::SetDrift, drift); }
  void ResetBootClock() { ForAll(&sim::Runtime::ResetBootClock); }
  [[nodiscard]] bool paused() const { return all_.front()->paused(); }

 private:
  void ForAll(auto call, auto... arguments) {
    for (sim::Runtime* runtime : all_) (runtime->*call)(arguments...);
  }

  std::vector<sim::Runtime*> all_;
};

// With kOneMachine there is one more host, beside host 0, and those two have the only replicas.
enum class Replicas : std::uint8_t { kApart, kOneMachine };

// Host 0 leads, and host 3 has no replica. Only hosts have clocks. Answers are judged by the true
// time.
class Scene {
 public:
  explicit Scene(std::size_t hosts, Replicas replicas = Replicas::kApart, std::uint64_t seed = 1)
      : cluster(replicas == Replicas::kApart ? hosts : hosts + 1, seed) {
    world.consensus().SetOwnClock(false);
    cluster.worker().Kill();
    if (replicas == Replicas::kOneMachine) KeepOnOneMachine(hosts);
  }

  SharedRuntime runtime(std::size_t host) {
    std::vector all{&cluster.machine(host).runtime()};
    if (host == 0 && beside_) all.push_back(&cluster.machine(*beside_).runtime());
    return SharedRuntime(std::move(all));
  }
  void SetLatency(std::size_t host, Duration latency) {
    cluster.machine(host).network().conditions().latency = {latency, latency};
  }
  // Both hosts of host 0's machine.
  void RestartTheMachine(Duration error, bool reads_by_lease = false) {
    for (const std::size_t host : {0UL, beside_.value()}) cluster.machine(host).Kill();
    runtime(0).SetClockError(error);
    for (const std::size_t host : {0UL, beside_.value()}) {
      Options options = cluster.OptionsOf(host);
      if (host != 0) options.self.peer = "host-0:3";
      options.reads_by_lease = reads_by_lease;
      cluster.Start(host, options);
    }
    AwaitService();
  }
  void Remove(std::size_t host) {
    cluster.machine(host).Kill();
    ASSERT_TRUE(world.Run(catalog_.Unregister(cluster.machine(host).name())));
  }
  // As a SIGTERM does.
  void Stop(std::size_t host) {
    world.Run(cluster.host(host).HandOver());
    cluster.machine(host).Kill();
  }
  void AwaitService() {
    for (int tries = 0; cluster.Do(0, {"SET", "other", "v"}) != "OK"; ++tries) {
      ASSERT_LT(tries, 100);
      world.RunFor(100ms);
    }
  }

  // Stores a session that ends in `left`, and connects the clients that will ask.
  void Prepare(Duration left) {
    for (auto* client : {&reader_, &locker_}) {
      *client = std::make_unique<redis::Client>(outside_.runtime(), outside_.network(), "host-0:1");
      ASSERT_TRUE(world.Run((*client)->LogIn("acme", "secret", kLimit)));
    }
    session_ends_ = world.WallTime() + left;
    const std::string end = Milliseconds(session_ends_.time_since_epoch());
    ASSERT_EQ(cluster.Do(0, {"SET", "session", "valid", "PXAT", end}), "OK");
  }
  // A host that is paused finds these as it wakes.
  void Ask() {
    asked_ = world.WallTime();
    reader_->Send({"GET", "session"});
    locker_->Send({"SET", fmt::format("lock-{}", locks_.size()), "v", "PX", Milliseconds(kLife)});
    world.RunFor(1ms);
  }
  // An error is no wrong answer. Returns how many of the two were none.
  int Judge() {
    const Reply read = world.Run(reader_->Receive(kLimit)).value();
    if (read.text == "valid") {
      EXPECT_LE((asked_ - session_ends_) / 1ms, kPromisedError / 1ms) << "served after its end";
    } else if (read.kind != Reply::Kind::kError) {
      EXPECT_LE((session_ends_ - world.WallTime()) / 1ms, kPromisedError / 1ms) << "gone early";
    }
    const bool locked = world.Run(locker_->Receive(kLimit)).value().text == "OK";
    if (locked) locks_.push_back(asked_ + kLife);
    return (locked ? 1 : 0) + (read.kind != Reply::Kind::kError ? 1 : 0);
  }
  // One that is too short for a failover.
  Reply SendInAStandstill(const std::vector<std::string_view>& command) {
    runtime(0).PauseWithClocks(/*wall_too=*/true);
    world.RunFor(700ms);
    locker_->Send(command);
    world.RunFor(1ms);
    runtime(0).Resume();
    return world.Run(locker_->Receive(kLimit)).value();
  }
  int AskAndJudge() {
    Ask();
    return Judge();
  }
  void ExpectWholeLocks() {
    EXPECT_FALSE(locks_.empty());
    for (std::size_t i = 0; i < locks_.size(); ++i) {
      const Instant end(std::stoll(cluster.Do(0, {"PEXPIRETIME", fmt::format("lock-{}", i)})) *
                        1ms);
      // The clock that ends it may be ahead by the other half.
      EXPECT_LE((locks_[i] - end) / 1ms, kPromisedError / 2ms) << "lock " << i << " ends early";
    }
  }

  Cluster cluster;
  sim::World& world = cluster.world();

 private:
  // The others are draining, or the controller would move a replica to one of them.
  void KeepOnOneMachine(std::size_t beside) {
    beside_ = beside;
    RestartTheMachine(0s);
    cluster.Change([&](catalog::Database& record) {
      record.wanted = {"host-0", cluster.machine(beside).name()};
      record.pinned = true;
    });
    for (std::size_t host = 1; host < beside; ++host) {
      ASSERT_TRUE(world.Run(catalog_.SetDraining(cluster.machine(host).name(), true)));
    }
    world.RunFor(30s);
    ASSERT_TRUE(cluster.Settle());
    ASSERT_THAT(cluster.InSync(), testing::ElementsAre("host-0", cluster.machine(beside).name()));
  }

  sim::Machine& outside_ = world.AddMachine("outside");
  catalog::Catalog catalog_{outside_.runtime(), outside_.consensus()};
  std::optional<std::size_t> beside_;
  std::unique_ptr<redis::Client> reader_;
  std::unique_ptr<redis::Client> locker_;
  Instant session_ends_;
  Instant asked_;
  std::vector<Instant> locks_;  // When each should end.
};

class Standstill : public testing::Test, protected Scene {
 protected:
  explicit Standstill(std::size_t hosts = 3, Replicas replicas = Replicas::kApart)
      : Scene(hosts, replicas) {}

  void WakeAndExpectRightAnswers(std::initializer_list<std::size_t> hosts = {0}) {
    Ask();
    for (const std::size_t host : hosts) runtime(host).Resume();
    Judge();
    for (int i = 0; i < 30; ++i, world.RunFor(100ms)) AskAndJudge();
    for (const std::size_t host : hosts) runtime(host).SetClockError(0s);
    world.RunFor(3s);
    EXPECT_EQ(AskAndJudge(), 2);
    ExpectWholeLocks();
  }
  void LoseABackup() {
    cluster.machine(2).Kill();
    world.RunFor(3s);
  }
};

class StandstillOfOneInFour : public Standstill {
 protected:
  StandstillOfOneInFour() : Standstill(4) {}
};

TEST_F(StandstillOfOneInFour, IsNotHiddenByWhatAThirdClockReadBeforeIt) {
  const auto link = cluster.replicas(0).context().links.To("host-3");
  LoseABackup();
  Prepare(50ms);
  runtime(0).PauseWithClocks(/*wall_too=*/true);
  world.RunFor(700ms);
  WakeAndExpectRightAnswers();
}

TEST_F(Standstill, IsNotHiddenByABackupThatFellSilentInIt) {
  Prepare(1s);
  runtime(0).PauseWithClocks(/*wall_too=*/true);
  runtime(2).Pause();
  world.RunFor(700ms);
  // It looks at the time once one backup has answered, and before it gives the other up.
  Scope other;
  world.timeline().After(400ms, [&] {
    other.Spawn([](Task<std::string> sent) -> Task<> {
      std::ignore = co_await std::move(sent);
    }(cluster.Send(0, {"GET", "other"})));
  });
  WakeAndExpectRightAnswers();
}

TEST_F(Standstill, NorByABackupsReboot) {
  world.RunFor(1min);
  LoseABackup();
  Prepare(1s);
  runtime(0).PauseWithClocks(/*wall_too=*/true);
  world.consensus().SetDown(true);  // So that no other takes over.
  world.timeline().After(6s, [this] { world.consensus().SetDown(false); });
  cluster.machine(1).Kill();
  world.RunFor(5s);
  runtime(1).ResetBootClock();
  cluster.Start(1);
  WakeAndExpectRightAnswers();
}

TEST_F(Standstill, NorByABackupThatIsFirstHeardAfterIt) {
  LoseABackup();
  cluster.machine(0).Kill();
  cluster.Start(0);
  world.RunFor(10s);
  ASSERT_EQ(cluster.Record().config.primary, "host-0");
  Prepare(1s);
  runtime(0).PauseWithClocks(/*wall_too=*/true);
  cluster.machine(1).Kill();
  world.RunFor(5s);
  cluster.Start(2);
  WakeAndExpectRightAnswers();
}

TEST_F(Standstill, NorByABackupThatStoodStillTooAndWasPutRight) {
  LoseABackup();
  Prepare(1s);
  runtime(0).PauseWithClocks(/*wall_too=*/true);
  runtime(1).PauseWithClocks();
  world.RunFor(5s);
  WakeAndExpectRightAnswers({0, 1});
}

// It reads just what it would if its own clock had stepped, and none had stood still.
TEST_F(Standstill, NorByOneThatStoodStillTooAndIsNot) {
  LoseABackup();
  Prepare(1s);
  runtime(0).PauseWithClocks();
  runtime(1).PauseWithClocks(/*wall_too=*/true);
  world.RunFor(5s);
  WakeAndExpectRightAnswers({0, 1});
}

// No program can pass both this and the last.
TEST_F(Standstill, ShouldNotBeSuspectedOfOneOfTheLastTwoClocksThatLeaps) {
  LoseABackup();
  Prepare(1s);
  runtime(0).SetClockError(5s);
  const int answered = AskAndJudge();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answered, 2) << "bug 21.71", "bug 21.71");
}

TEST_F(Standstill, NorByBeingThatOfEveryMachine) {
  Prepare(5s);
  for (const std::size_t host : {0, 1, 2}) runtime(host).PauseWithClocks();
  world.RunFor(10s);
  WakeAndExpectRightAnswers({0, 1, 2});
}

TEST_F(Standstill, NorByAnswersThatAreDelayedForAsLong) {
  Prepare(50ms);
  runtime(0).PauseWithClocks(/*wall_too=*/true);
  world.RunFor(600ms);
  for (const std::size_t host : {1, 2}) SetLatency(host, 700ms);
  WakeAndExpectRightAnswers();
}

TEST(AStandstill, IsNotHiddenByAnswersThatAreDelayedAndThenLost) {
  for (const Replicas replicas : {Replicas::kApart, Replicas::kOneMachine}) {
    Scene scene(3, replicas);
    scene.Prepare(50ms);
    scene.runtime(0).PauseWithClocks(/*wall_too=*/true);
    scene.world.RunFor(600ms);
    for (const std::size_t host : {1, 2}) scene.SetLatency(host, 700ms);
    scene.Ask();
    scene.runtime(0).Resume();
    scene.world.RunFor(400ms);
    for (const std::size_t host : {1, 2}) scene.runtime(host).Pause();
    scene.Judge();
    for (const std::size_t host : {1, 2}) {
      scene.SetLatency(host, 1ms);
      scene.runtime(host).Resume();
    }
    scene.world.RunFor(10s);
    EXPECT_EQ(scene.AskAndJudge(), 2);
    scene.ExpectWholeLocks();
  }
}

TEST(DistantHosts, RefuseNoKeyNearItsEnd) {
  Scene scene(3);
  for (const std::size_t host : {0, 1, 2}) scene.SetLatency(host, 150ms);
  scene.world.RunFor(10s);
  for (Duration left = 300ms; left < 1500ms; left += 40ms) {
    scene.Prepare(left);
    EXPECT_EQ(scene.AskAndJudge(), 2) << left / 1ms;
  }
}

TEST_F(Standstill, FailsNoRequestIfTheWallClockIsRightOnWaking) {
  Prepare(50ms);
  runtime(0).PauseWithClocks();
  world.RunFor(700ms);
  Ask();
  runtime(0).Resume();
  EXPECT_EQ(Judge(), 2);
  ExpectWholeLocks();
}

TEST_F(Standstill, IsNotSuspectedOfBackupsThatAnswerLateForAWhile) {
  Prepare(300ms);
  for (const std::size_t host : {1, 2}) runtime(host).Pause();
  Ask();
  world.RunFor(800ms);
  for (const std::size_t host : {1, 2}) runtime(host).Resume();
  EXPECT_EQ(Judge(), 2);
  ExpectWholeLocks();
}

TEST_F(Standstill, NorOfLinksThatAreAlwaysSlowAndUneven) {
  for (const std::size_t host : {0, 1, 2}) {
    cluster.machine(host).network().conditions().latency = {60ms, 140ms};
  }
  LoseABackup();
  Prepare(10s);
  for (int i = 0; i < 200; ++i) ASSERT_EQ(AskAndJudge(), 2) << i;
  ExpectWholeLocks();
}

TEST_F(Standstill, NorOfADistantBackupAsTheNearOneGoes) {
  cluster.machine(2).network().conditions().latency = {60ms, 60ms};
  runtime(2).SetClockError(75ms);  // It reads as if heartbeats took that long to reach it.
  world.RunFor(10s);
  Prepare(10s);
  runtime(1).Pause();
  EXPECT_EQ(AskAndJudge(), 2);
}

TEST_F(Standstill, NorOfAStillFartherOne) {
  SetLatency(2, 160ms);
  runtime(2).SetClockError(175ms);
  world.RunFor(10s);
  Prepare(30min);
  ASSERT_EQ(AskAndJudge(), 2);
  ASSERT_EQ(cluster.InSync().size(), 3);
  runtime(1).Pause();
  EXPECT_EQ(AskAndJudge(), 2);
}

TEST_F(Standstill, NorOfLinksThatAllBecomeSlowerAtOnce) {
  Prepare(30min);
  SetLatency(0, 150ms);
  EXPECT_EQ(AskAndJudge(), 2);
  ExpectWholeLocks();
}

// Whichever clock is fast, and whichever other host then dies.
TEST(AClockThatHasBeenOutvoted, StopsNothingOnceOnlyTwoAreLeft) {
  for (const auto& [fast, lost] : {std::pair(1, 2), {0, 2}, {1, 0}, {2, 0}}) {
    SCOPED_TRACE(fmt::format("{} is fast and {} is lost", fast, lost));
    Scene scene(3);
    scene.runtime(fast).SetClockError(1h);
    scene.world.RunFor(4s);
    scene.Prepare(30min);
    scene.cluster.machine(lost).Kill();
    scene.world.RunFor(1min);
    EXPECT_EQ(scene.cluster.Do(fast, {"GET", "session"}), "valid");
    EXPECT_EQ(scene.cluster.Do(fast, {"SET", "lock", "v", "EX", "2"}), "OK");
    scene.world.RunFor(1900ms);
    EXPECT_EQ(scene.cluster.Do(fast, {"EXISTS", "lock"}), "1");
    scene.world.RunFor(200ms);
    EXPECT_EQ(scene.cluster.Do(fast, {"EXISTS", "lock"}), "0");
  }
}

TEST_F(Standstill, IsNotHiddenByAnOutvotedClock) {
  runtime(1).SetClockError(1h);
  world.RunFor(4s);
  LoseABackup();
  Prepare(50ms);
  runtime(0).PauseWithClocks(/*wall_too=*/true);
  world.RunFor(700ms);
  WakeAndExpectRightAnswers({0, 1});
}

TEST_F(Standstill, NorByOneThatIsPutRightByAsMuchMeanwhile) {
  runtime(1).SetClockError(5s);
  world.RunFor(4s);
  LoseABackup();
  Prepare(1s);
  runtime(0).PauseWithClocks(/*wall_too=*/true);
  runtime(1).Pause();
  runtime(1).SetClockError(0s);
  world.RunFor(5s);
  WakeAndExpectRightAnswers({0, 1});
}

class StandstillOfAllReplicas : public Standstill {
 protected:
  StandstillOfAllReplicas() : Standstill(3, Replicas::kOneMachine) {}
};

TEST_F(StandstillOfAllReplicas, IsShownByOtherHosts) {
  Prepare(1s);
  runtime(0).PauseWithClocks(/*wall_too=*/true);
  world.RunFor(5s);
  WakeAndExpectRightAnswers();
}

TEST_F(StandstillOfAllReplicas, AndByTheOnlyOtherThoughThatRestartedInIt) {
  LoseABackup();
  Prepare(1s);
  runtime(0).PauseWithClocks(/*wall_too=*/true);
  cluster.machine(1).Kill();
  cluster.Start(1);
  world.RunFor(5s);
  SetLatency(1, 50ms);
  WakeAndExpectRightAnswers();
}

TEST_F(StandstillOfAllReplicas, IsNotForgottenWhenTheyFallSilent) {
  Prepare(1s);
  runtime(0).PauseWithClocks(/*wall_too=*/true);
  world.RunFor(20s);
  runtime(0).Resume();
  world.RunFor(1s);
  for (const std::size_t host : {1, 2}) runtime(host).Pause();
  world.RunFor(5s);
  AskAndJudge();
  WakeAndExpectRightAnswers({0, 1, 2});
}

// Its worker and etcd are on other machines. The parameter is whether the hosts on others have been
// removed, which leaves a mixed layout, or have only died.
class TheLastMachine : public Standstill, public testing::WithParamInterface<bool> {
 protected:
  TheLastMachine() : Standstill(3, Replicas::kOneMachine) {
    world.consensus().SetOwnClock(true);
    cluster.StartWorker();
    Prepare(30min);
    for (const std::size_t host : {1, 2}) GetParam() ? Remove(host) : cluster.machine(host).Kill();
    world.RunFor(5s);
  }
  void ExpectARefusalAtOnce(std::vector<std::string> command) {
    const Duration began = world.elapsed();
    ASSERT_THAT(cluster.Do(0, std::move(command)), HasSubstr("TRYAGAIN"));
    EXPECT_LT(world.elapsed() - began, 200ms);
  }
  void ExpectTheSessionOnceAHostIsBack() {
    cluster.Start(1);
    world.RunFor(3s);
    EXPECT_EQ(cluster.Do(0, {"GET", "session"}), "valid");
    ASSERT_EQ(cluster.Do(0, {"SET", "lock", "v", "EX", "5"}), "OK");
    EXPECT_EQ(cluster.Do(0, {"TTL", "lock"}), "5");
  }
};

TEST_P(TheLastMachine, RefusesOnlyWhatNeedsTheTime) {
  for (const bool by_lease : {false, true}) {
    RestartTheMachine(0s, by_lease);
    world.RunFor(5s);
    EXPECT_THAT(cluster.Do(0, {"TIME"}), HasSubstr("hears no host on another machine"));
    for (int i = 0; i < 20; ++i, world.RunFor(300ms)) {
      ExpectARefusalAtOnce({"SET", "lock", "v", "EX", "5"});
      ExpectARefusalAtOnce({"GET", "session"});
      const Duration began = world.elapsed();
      ASSERT_EQ(cluster.Do(0, {"GET", "lock"}), "(nil)");
      ASSERT_EQ(cluster.Do(3, {"SET", "plain", "v"}), "OK");
      ASSERT_EQ(cluster.Do(0, {"GET", "plain"}), "v");
      ASSERT_LT(world.elapsed() - began, 200ms);
    }
  }
  ExpectTheSessionOnceAHostIsBack();
}

TEST_P(TheLastMachine, BeginsNoLockInAStandstill) {
  for (const bool worker : {true, false}) {
    if (!worker) cluster.worker().Kill();
    EXPECT_THAT(SendInAStandstill({"SET", "lock", "v", "EX", "5"}).text, HasSubstr("TRYAGAIN"));
    runtime(0).SetClockError(0s);
    world.RunFor(3s);
  }
  ExpectTheSessionOnceAHostIsBack();
}

TEST_P(TheLastMachine, ExpiresNothingByALeap) {
  runtime(0).SetClockError(1h);
  for (int i = 0; i < 100; ++i, world.RunFor(300ms)) ExpectARefusalAtOnce({"GET", "session"});
  ExpectTheSessionOnceAHostIsBack();
}

TEST_P(TheLastMachine, NorIfItStartsWithThatClockAndNobodyCanOutvoteIt) {
  cluster.worker().Kill();
  world.consensus().SetOwnClock(false);
  RestartTheMachine(1h);
  for (int i = 0; i < 100; ++i, world.RunFor(300ms)) {
    ASSERT_THAT(cluster.Do(0, {"GET", "session"}), HasSubstr("TRYAGAIN"));
  }
  runtime(0).SetClockError(0s);
  ExpectTheSessionOnceAHostIsBack();
}

TEST_P(TheLastMachine, NorByTheFastClockOfAWorker) {
  cluster.worker().runtime().SetClockError(1h);
  for (int i = 0; i < 20; ++i, world.RunFor(300ms)) ExpectARefusalAtOnce({"GET", "session"});
  ExpectTheSessionOnceAHostIsBack();
}

TEST_P(TheLastMachine, StillEndsAndPurgesKeysOnTime) {
  cluster.Start(1);
  world.RunFor(3s);
  ASSERT_EQ(cluster.Do(0, {"SET", "k", "a-doomed-value", "EX", "600"}), "OK");
  const Instant ends = world.WallTime() + 10min;
  GetParam() ? Remove(1) : cluster.machine(1).Kill();
  world.RunFor(ends + kPromisedError - world.WallTime());
  EXPECT_EQ(cluster.Do(0, {"GET", "k"}), "(nil)");
  world.RunFor(Cluster::kPurgeBound);
  for (const std::size_t host : {0, 3}) {
    EXPECT_THAT(cluster.machine(host).disk().Search("a-doomed-value"), testing::IsEmpty());
  }
}

INSTANTIATE_TEST_SUITE_P(OthersRemoved, TheLastMachine, testing::Bool());

TEST(ReplicasOnOneMachine, ServeAgainOnceALastNeighbourThatDiedWithAFastClockIsBack) {
  for (const Duration error : {Duration(500ms), Duration(1h)}) {
    Scene scene(3, Replicas::kOneMachine);
    scene.Prepare(30min);
    scene.runtime(1).SetClockError(error);
    scene.world.RunFor(4s);
    for (const std::size_t host : {1, 2}) scene.cluster.machine(host).Kill();
    scene.world.RunFor(15s);
    EXPECT_EQ(scene.AskAndJudge(), 0);
    scene.cluster.Start(2);
    scene.world.RunFor(3s);
    ASSERT_EQ(scene.AskAndJudge(), 2);
    scene.ExpectWholeLocks();
  }
}

TEST(ReplicasOnOneMachine, FailNoRequestWhileTheOnlyOtherHostRestarts) {
  Scene scene(3, Replicas::kOneMachine);
  scene.cluster.machine(2).Kill();
  scene.world.RunFor(5s);
  scene.Prepare(30min);
  scene.Stop(1);
  scene.world.timeline().After(1500ms, [&] { scene.cluster.Start(1); });
  for (int i = 0; i < 10; ++i, scene.world.RunFor(100ms)) EXPECT_EQ(scene.AskAndJudge(), 2);
  scene.ExpectWholeLocks();
}

TEST(ReplicasOnOneMachine, ExpireNothingByAFastClockThatOthersOutvote) {
  Scene scene(3, Replicas::kOneMachine);
  scene.Prepare(30min);
  scene.runtime(0).SetClockError(1h);
  for (int start = 0; start < 2; ++start) {
    for (int i = 0; i < 10; ++i, scene.world.RunFor(1s)) {
      ASSERT_EQ(scene.cluster.Do(0, {"GET", "session"}), "valid");
    }
    scene.RestartTheMachine(1h);
  }
}

TEST(ReplicasOnOneMachine, NorWhileTheOnlyOtherHostRestarts) {
  for (const bool in_order : {false, true}) {
    Scene scene(3, Replicas::kOneMachine);
    scene.cluster.machine(2).Kill();
    scene.Prepare(30min);
    scene.runtime(0).SetClockError(1h);
    scene.world.RunFor(5s);
    in_order ? scene.Stop(1) : scene.cluster.machine(1).Kill();
    scene.world.RunFor(500ms);
    scene.AskAndJudge();
    scene.cluster.Start(1);
    scene.runtime(0).SetClockError(0s);
    scene.world.RunFor(5s);
    EXPECT_EQ(scene.cluster.Do(0, {"GET", "session"}), "valid") << in_order;
  }
}

TEST(AWriteAfterAStandstill, FindsNoKeyThatEndedInIt) {
  const std::vector<std::vector<std::string_view>> commands{
      {"PERSIST", "session"},
      {"EXPIRE", "session", "3600"},
      {"GETEX", "session", "PERSIST"},
      {"SET", "session", "again", "XX"},
      {"RENAME", "session", "copy"},
      {"EVAL", "return redis.call('SET', KEYS[2], redis.call('GET', KEYS[1]))", "2", "session",
       "copy"}};
  for (const auto& command : commands) {
    Scene scene(3);
    scene.Prepare(100ms);
    EXPECT_THAT(scene.SendInAStandstill(command).text, Not(HasSubstr("unknown"))) << command[0];
    scene.world.RunFor(3s);
    EXPECT_EQ(scene.cluster.Do(0, {"EXISTS", "session", "copy"}), "0") << command[0];
  }
}

TEST(AWriteAfterAStandstill, BeginsNoLifeBeforeItWasSent) {
  Scene scene(3);
  scene.Prepare(1h);
  scene.SendInAStandstill({"PEXPIRE", "session", "600"});
  scene.world.RunFor(300ms);
  EXPECT_EQ(scene.cluster.Do(0, {"GET", "session"}), "valid");
}

TEST_F(Standstill, IsRuledOutWithoutASlowHostThatHasSteppedAside) {
  runtime(1).SetClockError(3s);
  for (int i = 0; i < 300; ++i, world.RunFor(100ms)) {
    if (i == 100) SetLatency(2, 200ms);
    AwaitService();
  }
  ASSERT_THAT(cluster.InSync(), testing::Not(testing::Contains("host-2")));
  const Duration asked = world.elapsed();
  ASSERT_EQ(cluster.Do(0, {"SET", "k", "v", "EX", "100"}), "OK");
  EXPECT_LT((world.elapsed() - asked) / 1ms, 100);
}

// In each round any hosts stand still, at most one wall clock is wrong, and backups have faults.
class RandomStandstills : public testing::TestWithParam<std::uint64_t>, protected Scene {
 protected:
  explicit RandomStandstills(Replicas replicas = Replicas::kApart)
      : Scene(Hosts(), replicas, GetParam()) {
    if (GetParam() % 3 != 0) return;
    world.consensus().SetOwnClock(true);
    cluster.StartWorker();
  }

  static std::size_t Hosts() { return 3 + (GetParam() % 2); }

  void Mend() {
    for (std::size_t host = 0; host < Hosts(); ++host) {
      runtime(host).Resume();
      runtime(host).SetClockError(random_.Between(-48ms, 48ms));
      runtime(host).SetDrift((random_.Fraction() - 0.5) * 0.09);
      cluster.machine(host).network().conditions() = {};
    }
    if (std::exchange(lost_, false)) cluster.Start(2);
    world.RunFor(5s);
    ASSERT_TRUE(cluster.Settle());
    AwaitService();
  }
  void Round() {
    lost_ = random_.Chance(0.4);
    if (lost_) cluster.machine(2).Kill();
    world.RunFor(random_.Between(2s, 3s));
    const Duration length = random_.Between(10ms, random_.Chance(0.6) ? 900ms : 8s);
    Prepare(random_.Between(10ms, length + 1s));

    const std::size_t wrong = random_.Chance(0.5) ? 0 : random_.Below(Hosts() + 1);
    std::vector<std::size_t> standing;
    for (std::size_t host = 0; host < Hosts(); ++host) {
      if (random_.Chance(host == 0 ? 0.9 : 0.3)) {
        standing.push_back(host);
        runtime(host).PauseWithClocks(/*wall_too=*/host == wrong);
      } else if (host == wrong) {
        runtime(host).SetClockError(random_.Between(-2 * length, 2 * length));
      } else if (host == 2 && random_.Chance(0.3)) {
        runtime(host).Pause();
      }
    }
    world.RunFor(length);
    if (!runtime(1).paused() && random_.Chance(0.2)) {
      cluster.machine(1).Kill();
      runtime(1).ResetBootClock();
      cluster.Start(1);
    }
    for (std::size_t host = 0; host < Hosts(); ++host) {
      if (random_.Chance(0.3)) SetLatency(host, random_.Between(1ms, 450ms));
    }
    Ask();
    for (const std::size_t host : standing) runtime(host).Resume();
    Judge();
    for (int i = 0; i < 6; ++i, world.RunFor(random_.Between(0ms, 800ms))) AskAndJudge();
  }
  void RunRounds() {
    Mend();
    for (int round = 0; round < 12 && !HasFailure(); ++round) {
      SCOPED_TRACE(round);
      Round();
      Mend();
      EXPECT_EQ(AskAndJudge(), 2);
    }
    ExpectWholeLocks();
  }

 private:
  Random& random_ = world.random();
  bool lost_ = false;
};

TEST_P(RandomStandstills, EndNoLockEarlyAndServeNoExpiredKey) {
  const auto link = cluster.replicas(0).context().links.To(fmt::format("host-{}", Hosts() - 1));
  RunRounds();
}

class RandomStandstillsOfAllReplicas : public RandomStandstills {
 protected:
  RandomStandstillsOfAllReplicas() : RandomStandstills(Replicas::kOneMachine) {}
};

TEST_P(RandomStandstillsOfAllReplicas, EndNoLockEarlyAndServeNoExpiredKey) { RunRounds(); }

INSTANTIATE_TEST_SUITE_P(Seeds, RandomStandstillsOfAllReplicas,
                         testing::Range<std::uint64_t>(1, 41));
INSTANTIATE_TEST_SUITE_P(Seeds, RandomStandstills, testing::Range<std::uint64_t>(1, 41));

}  // namespace
}  // namespace neap::host
