#include "sim/world.h"

#include <gmock/gmock.h>

namespace neap::sim {
namespace {

using testing::ElementsAre;

class WorldTest : public testing::Test {
 protected:
  Result<io::Consensus::Swapped> Put(const std::string& key, const std::string& value) {
    return world.Run(consensus.Swap({key, std::nullopt}, {{key, value}}));
  }
  Task<> Watch(io::Consensus::Revision after) {
    co_await consensus.Watch("a/", {after}, [&](const auto& item) { seen.push_back(item.key); });
    seen.emplace_back("ended");
  }

  World world;
  Machine& machine = world.AddMachine("a");
  Runtime& runtime = machine.runtime();
  Consensus& consensus = machine.consensus();
  std::vector<std::string> seen;
};

TEST_F(WorldTest, TimersFireInOrderUnlessCancelled) {
  runtime.Schedule(2s, [&] { seen.emplace_back("second"); });
  runtime.Schedule(1s, [&] { seen.emplace_back("first"); });
  runtime.Cancel(runtime.Schedule(1s, [&] { seen.emplace_back("cancelled"); }));
  world.RunFor(2s);
  EXPECT_THAT(seen, ElementsAre("first", "second"));
}

TEST_F(WorldTest, APauseHoldsTimersButNotClocks) {
  const Uptime before = runtime.Now();
  Uptime fired;
  runtime.Schedule(1s, [&] { fired = runtime.Now(); });
  runtime.Pause();
  world.RunFor(1min);
  runtime.Resume();
  world.RunFor(1s);
  EXPECT_GE(fired - before, 1min);
  EXPECT_LE(fired - before, 1min + 100us);  // Held events wake in a random order, within this.
}

TEST_F(WorldTest, ACrashDestroysTheProcessAndItsEvents) {
  auto token = std::make_shared<int>();
  machine.Start<std::shared_ptr<int>>(token);
  runtime.Schedule(1s, [token] { ADD_FAILURE(); });
  machine.Kill();
  world.RunFor(2s);
  EXPECT_EQ(token.use_count(), 1);
}

TEST_F(WorldTest, ClocksErrAndDriftApart) {
  runtime.SetClockError(24h);
  runtime.SetDrift(-0.01);
  const Uptime before = runtime.Now();
  world.Run(io::Sleep(runtime, 99s));
  EXPECT_GE(runtime.Now() - before, 99s);
  EXPECT_GE(world.elapsed(), 100s);
  EXPECT_EQ(runtime.WallTime() - world.WallTime(), 24h);
}

TEST_F(WorldTest, ASwapAppliesOnlyIfItsGuardHolds) {
  EXPECT_TRUE(Put("k", "1")->applied);
  EXPECT_EQ(Put("k", "2")->found, "1");
}

TEST_F(WorldTest, ASwapThatFailedMayApplyLater) {
  consensus.conditions().late_swap_chance = 1;
  EXPECT_EQ(Put("k", "1").error().kind, ErrorKind::kUnknown);
  machine.LosePower();
  world.RunFor(10s);
  EXPECT_EQ(world.consensus().Get("k"), "1");
}

TEST_F(WorldTest, ASwapOnItsWayIsLostWithTheStore) {
  consensus.conditions().late_swap_chance = 1;
  for (int i = 0; i < 10; ++i) ASSERT_FALSE(Put(std::to_string(i), "1"));
  world.consensus().Wipe();
  world.RunFor(10s);
  EXPECT_TRUE(world.consensus().List("").items.empty());
}

TEST_F(WorldTest, AWatchRidesOutACutButNotACompaction) {
  machine.Spawn(Watch(world.consensus().revision()));
  for (const bool compact : {false, true}) {
    world.Isolate(machine);
    world.consensus().Swap({}, {{"a/1", "x"}, {"b/1", "x"}});
    world.RunFor(1s);
    if (compact) world.consensus().Compact();
    world.Heal();
    world.RunFor(1s);
  }
  EXPECT_THAT(seen, ElementsAre("a/1", "ended"));
}

}  // namespace
}  // namespace neap::sim
