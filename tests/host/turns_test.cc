#include "host/turns.h"

#include <gtest/gtest.h>

#include <optional>
#include <string>

#include "sim/world.h"

namespace neap::host {
namespace {

class TakingTurns : public ::testing::Test {
 protected:
  static constexpr DbId kGreedy{1};
  static constexpr DbId kQuiet{2};

  Task<> Run(DbId db, std::size_t operations, char name) {
    if (!turns_.Admit({db, operations})) co_await turns_.Wait({db, operations});
    order_ += name;
  }

  void Flood() {
    scope_.Spawn(Run(kQuiet, 1, '1'));
    for (const char name : {'a', 'b', 'c', 'd'}) scope_.Spawn(Run(kGreedy, 256, name));
  }

  sim::World world_{1};
  io::Runtime& runtime_ = world_.AddMachine("host").runtime();
  Turns turns_{runtime_};
  std::string order_;
  Scope scope_;
};

TEST_F(TakingTurns, ATenantThatIsAloneNeverWaits) {
  for (int i = 0; i < 100; ++i) EXPECT_TRUE(turns_.Admit({kGreedy, 256, kMiB}));
}

TEST_F(TakingTurns, AQuietTenantPassesAGreedyOneWhoseBatchesKeepTheirOrder) {
  Flood();
  scope_.Spawn(Run(kQuiet, 1, '2'));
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
    world_.RunFor(1ms);
    return took;
  };
  const Duration beside_idle = time_flood();
  std::optional<Turns::RightOfWay> writing(std::in_place, turns_, kGreedy);
  EXPECT_EQ(time_flood(), beside_idle);
  writing.emplace(turns_, kQuiet);
  EXPECT_GT(time_flood(), beside_idle);  // But it ends, though the write does not.
}

TEST_F(TakingTurns, LargeValuesUseUpATurn) {
  EXPECT_TRUE(turns_.Admit({kQuiet, 1}));
  EXPECT_TRUE(turns_.Admit({kGreedy, 1, kMiB}));
  EXPECT_FALSE(turns_.Admit({kGreedy, 1}));
}

TEST_F(TakingTurns, ATenantHasTheWholeHostAgainOnceTheOthersAreIdle) {
  EXPECT_TRUE(turns_.Admit({kQuiet, 1}));
  EXPECT_TRUE(turns_.Admit({kGreedy, 256}));
  world_.RunFor(2s);
  EXPECT_TRUE(turns_.Admit({kGreedy, 256}));
  EXPECT_TRUE(turns_.Admit({kGreedy, 256}));
}

}  // namespace
}  // namespace neap::host
