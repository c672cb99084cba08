#include "tenancy/turns.h"

#include <gtest/gtest.h>

#include <optional>
#include <string>

#include "sim/world.h"
#include "tenancy/tab.h"

namespace neap::tenancy {
namespace {

class TakingTurns : public ::testing::Test {
 protected:
  Task<> Run(Turns::Line& line, std::size_t operations, char name) {
    if (!line.Admit()) co_await line.Wait();
    line.Charge(operations * kOperationCost);
    order_ += name;
  }

  void Flood() {
    scope_.Spawn(Run(quiet_, 1, '1'));
    for (const char name : {'a', 'b', 'c', 'd'}) scope_.Spawn(Run(greedy_, 256, name));
  }

  // How much the greedy tenant is let do before the loop turns.
  std::size_t Slice() {
    std::size_t spent = 0;
    for (; greedy_.Admit(); spent += kOperationCost) greedy_.Charge(kOperationCost);
    return spent;
  }

  sim::World world_{1};
  io::Runtime& runtime_ = world_.AddMachine("host").runtime();
  Turns turns_{runtime_};
  Turns::Line greedy_{turns_};
  Turns::Line quiet_{turns_};
  std::string order_;
  Scope scope_;
};

TEST_F(TakingTurns, ATenantInThePlaceOfOneThatHasGoneIsAnother) {
  std::optional<Turns::Line> line;
  EXPECT_TRUE(line.emplace(turns_).Admit());
  EXPECT_FALSE(turns_.shared());
  EXPECT_TRUE(line.emplace(turns_).Admit());
  EXPECT_TRUE(turns_.shared());
}

TEST_F(TakingTurns, SlicesAreShortOnlyWhileAnotherTenantIsActive) {
  Turns::Line guests(turns_, Turns::Line::Of::kGuests);
  EXPECT_TRUE(guests.Admit());
  EXPECT_EQ(Slice(), Turns::kLoneSlice);
  world_.RunFor(1ms);
  EXPECT_TRUE(quiet_.Admit());
  EXPECT_EQ(Slice(), Turns::kSharedSlice);
  world_.RunFor(2s);
  EXPECT_EQ(Slice(), Turns::kLoneSlice);
}

TEST_F(TakingTurns, AQuietTenantPassesAGreedyOneWhoseBatchesKeepTheirOrder) {
  Flood();
  scope_.Spawn(Run(quiet_, 1, '2'));
  world_.RunFor(100ms);
  EXPECT_EQ(order_, "1a2bcd");
}

// In simulation a turn of the loop takes a microsecond.
TEST_F(TakingTurns, AGreedyTenantRestsOnlyWhileANeighbourIsWriting) {
  const auto time_flood = [&] {
    const Uptime began = runtime_.Now();
    order_.clear();
    Flood();
    EXPECT_TRUE(world_.RunUntil([&] { return order_ == "1abcd"; }));
    const Duration took = runtime_.Now() - began;
    world_.RunFor(100ms);
    return took;
  };
  const Duration beside_idle = time_flood();
  std::optional<Turns::RightOfWay> writing(std::in_place, greedy_);
  EXPECT_EQ(time_flood(), beside_idle);
  writing.emplace(quiet_);
  EXPECT_GT(time_flood(), beside_idle);  // But it ends, though the write does not.
}

TEST_F(TakingTurns, ASliceGrowsWithTheNeighboursWorkUpToALimit) {
  const auto work = [&](int turns) {
    for (int i = 0; i < turns; ++i) {
      quiet_.ChargeNow(10 * kOperationCost);
      world_.RunFor(1ms);
    }
  };
  EXPECT_TRUE(greedy_.Admit());
  work(10);
  EXPECT_EQ(Slice(), Turns::kSharedSlice + (800 * kOperationCost));
  world_.RunFor(1ms);
  EXPECT_EQ(Slice(), Turns::kSharedSlice);
  work(500);
  EXPECT_EQ(Slice(), Turns::kSharedSlice + Turns::kMostSlack);
}

TEST_F(TakingTurns, AFloodGainsNothingFromAQuietNeighbour) {
  EXPECT_TRUE(quiet_.Admit());
  for (int i = 0; i < 100; ++i) {
    ASSERT_EQ(Slice(), Turns::kSharedSlice);
    quiet_.ChargeNow(10 * kOperationCost);
    world_.RunFor(1ms);
  }
}

TEST_F(TakingTurns, OneFloodDoesNotLengthenAnothersSlices) {
  EXPECT_TRUE(greedy_.Admit());
  quiet_.ChargeNow(Turns::kSharedSlice);
  for (int i = 0; i < 100; ++i) {
    world_.RunFor(1ms);
    while (quiet_.Admit()) quiet_.Charge(kOperationCost);
    ASSERT_EQ(Slice(), Turns::kSharedSlice);
  }
}

TEST_F(TakingTurns, WorkThatWasSuspendedIsAdmittedAgain) {
  Pace pace(greedy_);
  EXPECT_FALSE(pace.Exceeds(Turns::kLoneSlice));
  world_.RunFor(1ms);
  Slice();
  EXPECT_TRUE(pace.Exceeds(Turns::kLoneSlice));
}

class LargeValues : public ::testing::Test {
 protected:
  void SetUp() override { EXPECT_TRUE(shares_.Of("quiet")->line.Admit()); }

  sim::World world_{1};
  Shares shares_{world_.AddMachine("host").runtime(), Shares::kDefaultMemoryBytes};
  std::shared_ptr<Share> greedy_ = shares_.Of("greedy");
  Tab tab_{greedy_};
};

TEST_F(LargeValues, UseUpATurn) {
  EXPECT_FALSE(tab_.MustRest());
  Tab small(greedy_);
  small.Logged(100);
  EXPECT_TRUE(greedy_->line.Admit());
  tab_.Logged(64 * kKiB);
  EXPECT_FALSE(greedy_->line.Admit());
  EXPECT_TRUE(shares_.Of("quiet")->line.Admit());
}

TEST_F(LargeValues, CountTheTriesThatTheyStarvedAsTheirOwnWorkButNotThoseThatOthersSpoiled) {
  constexpr std::size_t kSecondsWorth = 1'000'000'000;
  tab_.Begin();
  tab_.Spend(kSecondsWorth);
  ASSERT_TRUE(world_.Run(tab_.AwaitMemory()));
  for (int tries = 0; tries < 2; ++tries) {
    tab_.Begin();
    tab_.Spend(kSecondsWorth);
    EXPECT_EQ(tab_.worked(), 2s);
  }
}

TEST_F(LargeValues, AreCopiedOverManyTurns) {
  const std::string value(16 * kMiB, 'v');
  const Breather breathe = tab_.breather();
  std::string copy = "before ";
  Scope scope;
  scope.Spawn(AppendGradually(copy, value, breathe));
  std::size_t most_at_once = 0;
  std::size_t seen = 0;
  EXPECT_TRUE(world_.RunUntil([&] {
    most_at_once = std::max(most_at_once, copy.size() - std::exchange(seen, copy.size()));
    return scope.empty();
  }));
  EXPECT_LE(most_at_once, 256 * kKiB);
  EXPECT_TRUE(copy == "before " + value);
}

// Bug 29.61: on a slow machine, `neap why` told a quiet tenant that it asked for too much.
TEST(ALongRest, IsAShortageOnlyBehindTheTenantsOwnWork) {
  sim::World world(1);
  sim::Runtime& runtime = world.AddMachine("host").runtime();
  Shares shares(runtime, Shares::kDefaultMemoryBytes);
  const auto write = [](std::shared_ptr<Share> share) -> Task<> {
    Tab tab(std::move(share));
    if (tab.MustRest()) co_await tab.Rest();
    tab.Logged(200 * kKiB);
    co_await tab.Rest();
  };
  const auto quiet = shares.Of("quiet", DbId{1});
  const auto greedy = shares.Of("greedy", DbId{2});
  EXPECT_TRUE(greedy->line.Admit());
  Scope scope;
  scope.Spawn(write(quiet));
  for (int i = 0; i < 8; ++i) scope.Spawn(write(greedy));
  RunReady();
  runtime.Pause();
  world.RunFor(200ms);
  runtime.Resume();
  ASSERT_TRUE(world.RunUntil([&] { return scope.empty(); }));

  const std::vector<Shortage> shortages = shares.Shortages();
  ASSERT_EQ(shortages.size(), 1);
  EXPECT_EQ(shortages[0].tenant, "greedy");
  EXPECT_EQ(shortages[0].want, Want::kTime);
}

// A loop on which time passes within one turn.
class HeldLoop final : public io::Runtime {
 public:
  [[nodiscard]] Uptime Now() const override { return now; }
  [[nodiscard]] Instant WallTime() const override { return {}; }
  [[nodiscard]] Duration Unadjusted() const override { return Now().time_since_epoch(); }
  [[nodiscard]] Duration Worked() const override { return worked; }
  [[nodiscard]] Random& random() override { return random_; }
  TimerId Schedule(Duration /*delay*/, Callback /*callback*/) override { return {}; }
  TimerId ScheduleLast(Callback /*callback*/) override { return {}; }
  void Cancel(TimerId /*timer*/) override {}
  void Compute(Callback /*work*/, Callback /*done*/) override {}
  void TimeLap(Duration /*rest*/, Duration /*work*/,
               std::function<void(Duration)> /*done*/) override {}

  Uptime now = Uptime{} + 1h;
  Duration worked = 1min;

 private:
  Random random_{1};
};

TEST(Pace, ChargesForTheProcessorAndNotForAPauseOfTheHost) {
  HeldLoop loop;
  Turns turns(loop);
  Turns::Line line(turns);
  Pace pace(line);
  ASSERT_FALSE(pace.Exceeds(SIZE_MAX));
  pace.StartClock();
  loop.now += 400ms;
  loop.worked += 30ms;
  pace.ReadClock();
  EXPECT_EQ(pace.spent(), 30ms / 1ns);
}

}  // namespace
}  // namespace neap::tenancy
