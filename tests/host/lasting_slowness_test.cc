// Deadlines at the shortest interval that is promised, beside disks and links that stay slow.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/rare.h"
#include "tests/host/cluster.h"
#include "tests/host/shortest_interval.h"

namespace neap::host {
namespace {

constexpr Duration kN = kShortestPromisedInterval;

class LastingSlowness : public testing::Test {
 protected:
  // Twenty keys make a slice.
  void Load(std::size_t keys) {
    keys_ = keys;
    cluster.Change([](catalog::Database& record) { record.settings.slice_bytes = 4 * kKiB; });
    cluster.Fill(0, keys, "secret");
    cluster.Change([](catalog::Database& record) { record.settings.interval = kN; });
    world.RunFor(2 * kN);
  }

  // Of any host's own copy, old files included, while thirty keys are written after each `gap`.
  Duration WorstLateness(Duration span, Duration gap) {
    Duration worst{};
    int written = 0;
    for (const Instant end = world.WallTime() + span; world.WallTime() < end;) {
      std::vector<std::string> words = {"MSET"};
      for (int key = 0; key < 30; ++key) {
        words.push_back(fmt::format("key-{}", world.random().Below(keys_)));
        words.push_back(fmt::format("{:0200}", world.random().Next()));
      }
      if (cluster.Do(1, words) == "OK") ++written;
      for (Duration waited{}; waited < gap; waited += 1s) {
        world.RunFor(1s);
        for (std::size_t host = 0; host < claims_.size(); ++host) {
          Instant& claim = claims_.at(host);
          claim = std::max(claim, cluster.replica(host).store().PurgedThrough().value_or(claim));
          worst = std::max(worst, world.WallTime() - claim - kN);
        }
      }
    }
    EXPECT_GT(written, span / gap / 2);
    return worst;
  }

  void SlowAllDisks(Duration latency) {
    for (std::size_t host = 0; host < 3; ++host)
      cluster.machine(host).disk().conditions().latency = {latency, 2 * latency};
  }

  Cluster cluster;
  sim::World& world = cluster.world();

 private:
  std::size_t keys_ = 0;
  std::array<Instant, 3> claims_{};  // A host that has just started makes none.
};

// With three hosts it can't be replaced, so it must purge its own copy too.
TEST_F(LastingSlowness, OfThePrimarysSyncsMakesNoPurgeLate) {
  Load(300);
  cluster.machine(0).disk().conditions().sync_latency = {2s, 2s};
  EXPECT_LT(WorstLateness(2 * kN, 8s), schedule::Allowance(kN));
}

TEST_F(LastingSlowness, NorDoPacketsThatAreHeldUp) {
  Load(300);
  cluster.machine(0).network().conditions().latency = {1ms, 100ms, 0.03, 1500ms};
  EXPECT_LT(WorstLateness(2 * kN, 8s), schedule::Allowance(kN));
}

// In these two the host never catches up, so it is always fetching some file.
TEST_F(LastingSlowness, NorDoSyncsOfEightSeconds) {
  Load(300);
  cluster.machine(0).disk().conditions().sync_latency = {8s, 8s};
  EXPECT_LT(WorstLateness(kN, 2s), schedule::Allowance(kN));
}

TEST_F(LastingSlowness, NorDoRoundTripsOfTwoSeconds) {
  Load(300);
  cluster.machine(0).network().conditions().latency = {1s, 1s};
  EXPECT_LT(WorstLateness(kN, 2s), schedule::Allowance(kN));
}

// No host is better than another, however used to it they become.
TEST_F(LastingSlowness, NorDoDisksThatAllTakeATenthOfASecond) {
  const auto& stepped_aside = RarePaths().at("host: it stepped aside for being slow");
  const std::uint64_t before = stepped_aside;
  Load(8000);
  SlowAllDisks(100ms);
  EXPECT_LT(WorstLateness(2 * kN, 8s), schedule::Allowance(kN));
  EXPECT_EQ(stepped_aside, before);
}

// Each slice takes in a dozen runs of the top before its rewrite.
TEST_F(LastingSlowness, OrTwiceThat) {
  Load(8000);
  SlowAllDisks(200ms);
  EXPECT_LT(WorstLateness(3 * kN / 2, 8s), schedule::Allowance(kN));
}

TEST_F(LastingSlowness, NorShouldDisksThatAllTakeHalfASecond) {
  Load(8000);
  SlowAllDisks(500ms);
  const Duration late = WorstLateness(3 * kN / 2, 8s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(late, schedule::Allowance(kN)) << "bug 27.70", "bug 27.70");
}

TEST(ALeaver, ErasesItsReplicaInTimeThoughEveryRoundTripTakesFiveSeconds) {
  Cluster cluster(4);
  sim::World& world = cluster.world();
  cluster.Fill(0, 200, "secret");
  cluster.Change([](catalog::Database& record) { record.settings.interval = kN; });
  world.RunFor(kN);
  ASSERT_THAT(cluster.machine(2).disk().Search("secret-"), testing::Not(testing::IsEmpty()));
  cluster.machine(2).network().conditions().latency = {5s, 5s};
  cluster.Change([](catalog::Database& record) { record.wanted.back() = "host-3"; });
  ASSERT_TRUE(world.RunUntil([&] { return !cluster.replica(2).store().member(); }));
  world.RunFor(schedule::Allowance(kN));
  EXPECT_THAT(cluster.machine(2).disk().Search("secret-"), testing::IsEmpty());
}

}  // namespace
}  // namespace neap::host
