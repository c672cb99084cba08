#include "host/turns.h"

#include <gtest/gtest.h>

#include <string>

#include "sim/world.h"

namespace neap::host {
namespace {

class TakingTurns : public ::testing::Test {
 protected:
  static constexpr DbId kGreedy{1};
  static constexpr DbId kQuiet{2};

  Task<> Run(DbId db, std::size_t operations, char name) {
    while (!turns_.Admit(db, operations, 0)) co_await turns_.Wait(db);
    order_ += name;
  }

  sim::World world_{1};
  Turns turns_{world_.AddMachine("host").runtime()};
  std::string order_;
  Scope scope_;
};

TEST_F(TakingTurns, ATenantThatIsAloneNeverWaits) {
  for (int i = 0; i < 100; ++i) EXPECT_TRUE(turns_.Admit(kGreedy, 256, kMiB));
}

TEST_F(TakingTurns, AQuietTenantPassesAGreedyOneWhoseBatchesKeepTheirOrder) {
  scope_.Spawn(Run(kQuiet, 1, '1'));
  for (const char name : {'a', 'b', 'c', 'd'}) scope_.Spawn(Run(kGreedy, 256, name));
  scope_.Spawn(Run(kQuiet, 1, '2'));
  world_.RunFor(100ms);
  EXPECT_EQ(order_, "1a2bcd");
}

TEST_F(TakingTurns, LargeValuesUseUpATurn) {
  EXPECT_TRUE(turns_.Admit(kQuiet, 1, 0));
  EXPECT_TRUE(turns_.Admit(kGreedy, 1, kMiB));
  EXPECT_FALSE(turns_.Admit(kGreedy, 1, 0));
}

TEST_F(TakingTurns, ATenantHasTheWholeHostAgainOnceTheOthersAreIdle) {
  EXPECT_TRUE(turns_.Admit(kQuiet, 1, 0));
  EXPECT_TRUE(turns_.Admit(kGreedy, 256, 0));
  world_.RunFor(2s);
  EXPECT_TRUE(turns_.Admit(kGreedy, 256, 0));
  EXPECT_TRUE(turns_.Admit(kGreedy, 256, 0));
}

}  // namespace
}  // namespace neap::host
