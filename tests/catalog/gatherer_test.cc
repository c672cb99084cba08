#include "catalog/gatherer.h"

#include <gtest/gtest.h>

#include "catalog/layout.h"
#include "sim/world.h"

namespace neap::catalog {
namespace {

class GathererTest : public testing::Test {
 protected:
  // Returns the calls that this took.
  std::uint64_t Guess(int names) {
    const std::uint64_t before = machine.consensus().calls();
    std::vector<Task<Result<Gatherer::Value>>> reads;
    reads.reserve(names);
    for (int i = 0; i < names; ++i) {
      reads.push_back(gatherer.Get(layout::NameKey(std::to_string(world.random().Next()))));
    }
    for (const auto& value : world.Run(WhenAll(std::move(reads)))) EXPECT_FALSE(value.value());
    return machine.consensus().calls() - before;
  }

  void Put(const std::string& key, const std::string& value) {
    world.consensus().Swap({key, world.consensus().Get(key)}, {{key, value}});
  }

  sim::World world;
  sim::Machine& machine = world.AddMachine("host");
  Gatherer gatherer{machine.runtime(), machine.consensus()};
};

TEST_F(GathererTest, AFloodOfGuessesSoonCostsOneCallARound) {
  Put(layout::NameKey("acme"), "id");
  Guess(200);
  EXPECT_EQ(Guess(10'000), 1);
  EXPECT_EQ(Guess(10'000), 1);
  EXPECT_EQ(world.Run(gatherer.Get(layout::NameKey("acme"))).value(), "id");
}

TEST_F(GathererTest, NoReadMissesAnEarlierChange) {
  machine.consensus().conditions().latency = {1ms, 60ms};
  Scope others;
  for (int step = 0; step < 2000; ++step) {
    const std::string key = layout::NameKey(std::to_string(world.random().Below(step + 1)));
    others.Spawn(Fulfil(gatherer.Get(key), {}));
    world.RunFor(world.random().Between(0ms, 50ms));
    if (world.random().Chance(0.3)) Put(key, std::to_string(step));
    ASSERT_EQ(world.Run(gatherer.Get(key)).value(), world.consensus().Get(key)) << step;
  }
}

TEST_F(GathererTest, NothingIsAnsweredWhileTheStoreIsDown) {
  Guess(200);
  Guess(1);
  world.consensus().SetDown(true);
  EXPECT_FALSE(world.Run(gatherer.Get(layout::NameKey("acme"))));
}

}  // namespace
}  // namespace neap::catalog
