// Workers that are slow by themselves, with no cap to tell the hosts so.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

constexpr Duration kN = 60s;
// All of the data takes such a worker a third of an interval.
constexpr std::size_t kValues = 96;
constexpr std::size_t kValueBytes = 256 * kKiB;
constexpr std::uint64_t kSlow = kValues * kValueBytes / 20;

class SlowWorkers : public testing::Test {
 protected:
  SlowWorkers() {
    for (std::size_t host = 0; host < 3; ++host) {
      Options options = cluster_.OptionsOf(host);
      options.memory_bytes = kGiB;
      cluster_.machine(host).Kill();
      cluster_.Start(host, options);
    }
    EXPECT_TRUE(cluster_.Settle());
    cluster_.Change([](catalog::Database& record) {
      record.settings.interval = kN;
      record.settings.slice_bytes = kGiB;
      record.settings.compression = Compression::kNone;
    });
  }

  void SetSpeed(std::uint64_t bytes_per_s) {
    cluster_.worker().Kill();
    cluster_.StartWorker(bytes_per_s);
  }
  void Load(std::size_t values = kValues) {
    for (std::size_t i = 0; i < values; ++i) {
      const std::string key = fmt::format("key-{:03}", i * 37 % kValues);
      ASSERT_EQ(cluster_.Do(0, {"SET", key, std::string(kValueBytes, 'v')}), "OK");
    }
  }
  void HandOver() {
    cluster_.Change(
        [](catalog::Database& record) { std::swap(record.wanted[0], record.wanted[1]); });
    ASSERT_TRUE(cluster_.Settle());
  }

  const engine::Manifest& Manifest() { return cluster_.replica(2).store().history().manifest(); }
  std::size_t Slices() { return Manifest().families[0].slices.size(); }
  double WastedBytes() {
    return cluster_.Report(0).engines.wasted_bytes + cluster_.Report(1).engines.wasted_bytes;
  }
  void AwaitRewrite() {
    const std::optional<Instant> before = engine::PurgedThrough(Manifest());
    while (engine::PurgedThrough(Manifest()) == before) cluster_.world().RunFor(1s);
  }
  Duration WorstLateness(Duration span) {
    Duration worst{};
    for (; span > 0s; span -= 500ms) {
      cluster_.world().RunFor(500ms);
      if (const auto purged = engine::PurgedThrough(Manifest()))
        worst = std::max(worst, cluster_.world().WallTime() - *purged - kN);
    }
    return worst;
  }

  Cluster cluster_;
};

TEST_F(SlowWorkers, MakeNoRewriteOfANewDatabaseLate) {
  SetSpeed(kSlow);
  Load();
  EXPECT_LT(WorstLateness(7 * kN), schedule::Allowance(kN));
  const double wasted = WastedBytes();
  cluster_.world().RunFor(kN);
  EXPECT_LT(WastedBytes() - wasted, 0.02 * kValues * kValueBytes);
}

TEST_F(SlowWorkers, NorOfOneThatIsLoadedOnceItHasFoundItsPhase) {
  SetSpeed(kSlow);
  cluster_.Fill(0, 10, "kept");
  cluster_.world().RunFor(5 * kN);
  AwaitRewrite();
  Load();
  EXPECT_LT(WorstLateness(4 * kN), schedule::Allowance(kN));
}

class ALoadBeforeTheDeadline : public SlowWorkers, public testing::WithParamInterface<Duration> {
 protected:
  void LoadInTheLastMoments() {
    cluster_.world().RunFor(5 * kN);
    AwaitRewrite();
    const Instant deadline = *engine::PurgedThrough(Manifest()) + kN;
    cluster_.world().RunFor(kN / 4);
    ASSERT_EQ(cluster_.Do(0, {"DEL", "doomed"}), "1");
    cluster_.world().RunFor(deadline - GetParam() - cluster_.world().WallTime());
    Load();
  }
  // The slice must have been purged as far as it says, at every moment.
  void ExpectItIsOnTime() {
    const Instant loaded = cluster_.world().WallTime();
    EXPECT_LT(WorstLateness(GetParam() + schedule::Allowance(kN) + 1s), schedule::Allowance(kN));
    EXPECT_GT(engine::PurgedThrough(Manifest()), loaded - kN / 2);
    for (std::size_t host = 0; host < 3; ++host) {
      EXPECT_THAT(cluster_.machine(host).disk().Search("a-doomed-value"), testing::IsEmpty());
    }
    EXPECT_LT(WorstLateness(3 * kN), schedule::Allowance(kN));
  }
};

// The flush of the load folds so little into its own run.
TEST_P(ALoadBeforeTheDeadline, MakesNoSmallSliceLate) {
  SetSpeed(kSlow);
  cluster_.Fill(0, 10, "kept");
  ASSERT_EQ(cluster_.Do(0, {"SET", "doomed", "a-doomed-value"}), "OK");
  LoadInTheLastMoments();
  ExpectItIsOnTime();
}

TEST_P(ALoadBeforeTheDeadline, NorALargerOne) {
  SetSpeed(kSlow);
  ASSERT_EQ(cluster_.Do(0, {"SET", "kept", std::string(kMiB, 'k')}), "OK");
  ASSERT_EQ(cluster_.Do(0, {"SET", "doomed", "a-doomed-value"}), "OK");
  LoadInTheLastMoments();
  ExpectItIsOnTime();
  EXPECT_EQ(cluster_.Do(0, {"STRLEN", "kept"}), std::to_string(kMiB));
}

INSTANTIATE_TEST_SUITE_P(By, ALoadBeforeTheDeadline, testing::Values(1s, 5s, 10s));

class JustBeforeADeadline : public SlowWorkers {
 protected:
  // That of the members of collections, if there are any.
  void RunUntilBeforeADeadline(Duration left) {
    cluster_.world().RunFor(5 * kN);
    AwaitRewrite();
    const auto& members = Manifest().families.back().slices;
    const auto& slices = members.empty() ? Manifest().families.front().slices : members;
    const Instant deadline = slices.front().state.purged_through + kN;
    cluster_.world().RunFor(deadline - left - cluster_.world().WallTime());
  }
};

TEST_F(JustBeforeADeadline, WorkersMaySlowDown) {
  Load();
  RunUntilBeforeADeadline(5s);
  SetSpeed(kSlow);
  EXPECT_LT(WorstLateness(kN / 2), schedule::Allowance(kN));
  EXPECT_LT(WorstLateness(3 * kN), schedule::Allowance(kN));
}

// They could still do all of the database's rewrites five times over.
TEST_F(JustBeforeADeadline, WorkersShouldBeFreeToFallBelowAMebibyteASecond) {
  Load(kValues / 5);
  RunUntilBeforeADeadline(5s);
  SetSpeed(kSlow / 3);
  const Duration late = WorstLateness(3 * kN);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(late, schedule::Allowance(kN)) << "bug 8.52", "bug 8.52");
}

class ALoadOnWorkersKnownToBeFast : public SlowWorkers {
 protected:
  void SetUp() override {
    Load();
    ASSERT_EQ(cluster_.Do(0, {"SET", "kept", "kept"}), "OK");
    cluster_.world().RunFor(2 * kN);
    ASSERT_EQ(cluster_.Do(0, {"DELRANGE", "key-", "key."}), "OK");
    cluster_.world().RunFor(5 * kN);
    AwaitRewrite();
  }
  void RunUntilJustBeforeTheDeadline() {
    cluster_.world().RunFor(*engine::PurgedThrough(Manifest()) + kN - 5s -
                            cluster_.world().WallTime());
  }
  void ExpectASlowdownMakesNothingLate() {
    SetSpeed(kSlow);
    EXPECT_LT(WorstLateness(3 * kN / 2), schedule::Allowance(kN));
    EXPECT_LT(WorstLateness(3 * kN), schedule::Allowance(kN));
  }
};

TEST_F(ALoadOnWorkersKnownToBeFast, IsOnTimeIfTheySlowDownAtOnce) {
  Load();
  cluster_.world().RunFor(2s);
  ExpectASlowdownMakesNothingLate();
}

TEST_F(ALoadOnWorkersKnownToBeFast, OrJustBeforeItsDeadline) {
  Load();
  RunUntilJustBeforeTheDeadline();
  ExpectASlowdownMakesNothingLate();
}

TEST_F(ALoadOnWorkersKnownToBeFast, EvenIfItComesOnlyThen) {
  RunUntilJustBeforeTheDeadline();
  SetSpeed(kSlow);
  Load();
  EXPECT_LT(WorstLateness(3 * kN), schedule::Allowance(kN));
}

TEST_F(ALoadOnWorkersKnownToBeFast, OrUnderANewPrimary) {
  Load();
  cluster_.world().RunFor(kN / 3);
  HandOver();
  ExpectASlowdownMakesNothingLate();
}

TEST_F(JustBeforeADeadline, ABurstIsLeftOutByTheNextPrimaryToo) {
  SetSpeed(kSlow);
  ASSERT_EQ(cluster_.Do(0, {"SET", "kept", std::string(2 * kMiB, 'k')}), "OK");
  RunUntilBeforeADeadline(5s);
  Load();
  ASSERT_TRUE(
      cluster_.world().RunUntil([&] { return Manifest().families[0].slices[0].runs.size() > 1; }));
  cluster_.machine(0).Kill();
  EXPECT_LT(WorstLateness(4 * kN), schedule::Allowance(kN));
}

TEST_F(JustBeforeADeadline, SoIsOneWithARangeDelete) {
  SetSpeed(kSlow);
  for (const char* key : {"a", "b", "c"}) ASSERT_EQ(cluster_.Do(0, {"SET", key, "kept"}), "OK");
  RunUntilBeforeADeadline(5s);
  ASSERT_EQ(cluster_.Do(0, {"DELRANGE", "b", "c"}), "OK");
  Load();
  EXPECT_LT(WorstLateness(4 * kN), schedule::Allowance(kN));
}

TEST_F(JustBeforeADeadline, SoIsOneOnALargeCollection) {
  SetSpeed(kSlow);
  const auto put = [&](std::size_t field) {
    ASSERT_EQ(
        cluster_.Do(0, {"HSET", "hash", std::to_string(field), std::string(kValueBytes, 'v')}),
        "1");
  };
  for (std::size_t field = 0; field < 2000; ++field)
    ASSERT_EQ(cluster_.Do(0, {"HSET", "hash", fmt::format("small-{}", field), "kept"}), "1");
  RunUntilBeforeADeadline(5s);
  for (std::size_t field = 0; field < kValues; ++field) put(field);
  EXPECT_LT(WorstLateness(4 * kN), schedule::Allowance(kN));
}

TEST_F(JustBeforeADeadline, TheMembersOfACollectionThatEndedBeforeItStillGo) {
  SetSpeed(kSlow);
  const std::string kept(500, 'k');  // So that the slice is not rewritten for its dead space.
  for (std::size_t field = 0; field < 2000; ++field) {
    ASSERT_EQ(cluster_.Do(0, {"HSET", "hash", std::to_string(field), kept}), "1");
    ASSERT_EQ(cluster_.Do(0, {"HSET", "doomed", std::to_string(field), "a-doomed-value"}), "1");
  }
  RunUntilBeforeADeadline(45s);
  ASSERT_EQ(cluster_.Do(0, {"SET", "doomed", "a string"}), "OK");
  cluster_.world().RunFor(40s);
  ASSERT_THAT(cluster_.Search("a-doomed-value"), testing::Not(testing::IsEmpty()));
  const std::string large(kValueBytes, 'v');
  for (std::size_t field = 0; field < kValues; ++field)
    ASSERT_EQ(cluster_.Do(0, {"HSET", "hash", std::to_string(field), large}), "0");
  EXPECT_LT(WorstLateness(5s + schedule::Allowance(kN)), schedule::Allowance(kN));
  EXPECT_THAT(cluster_.Search("a-doomed-value"), testing::IsEmpty());
  EXPECT_EQ(cluster_.Do(0, {"HGET", "hash", "1999"}), kept);
  EXPECT_EQ(cluster_.Do(0, {"HSTRLEN", "hash", "0"}), std::to_string(kValueBytes));
}

TEST_F(SlowWorkers, AreRememberedByEachNewPrimary) {
  SetSpeed(kSlow);
  Load();
  Duration worst = WorstLateness(kN * 6 / 10);
  for (int round = 0; round < 8; ++round) {
    HandOver();
    worst = std::max(worst, WorstLateness(kN / 2));
  }
  EXPECT_LT(worst, schedule::Allowance(kN));
}

TEST_F(SlowWorkers, ThatWereFastBeforeMakeNoRewriteLateAndSlicesJoinAgainAfterThem) {
  Load();
  cluster_.world().RunFor(5 * kN);
  ASSERT_LE(Slices(), 6);
  SetSpeed(kSlow);
  EXPECT_LT(WorstLateness(5 * kN), schedule::Allowance(kN));
  const std::size_t cut = Slices();

  SetSpeed(0);
  cluster_.world().RunFor(10 * kN);
  EXPECT_LT(Slices(), cut / 2);
}

}  // namespace
}  // namespace neap::host
