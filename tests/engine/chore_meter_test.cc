#include "engine/chore_meter.h"

#include <gtest/gtest.h>

#include <map>

#include "sim/world.h"

namespace neap::engine {
namespace {

// In simulation, time passes only between turns of the loop.
int MostStepsInATurn(int tasks) {
  sim::World world(1);
  io::Runtime& runtime = world.AddMachine("host").runtime();
  ChoreMeter meter(runtime);
  std::map<Uptime, int> steps;
  int most = 0;
  const auto work = [&]() -> Task<> {
    for (int i = 0; i < 100; ++i) {
      if (meter.MustRest()) co_await meter.Rest();
      meter.Spend(64 * kOperationCost);
      most = std::max(most, ++steps[runtime.Now()]);
    }
  };
  Scope scope;
  for (int i = 0; i < tasks; ++i) scope.Spawn(work());
  EXPECT_TRUE(world.RunUntil([&] { return scope.empty(); }));
  return most;
}

TEST(ChoreMeter, ManyTasksDoNoMoreInATurnThanOne) {
  EXPECT_EQ(MostStepsInATurn(16), MostStepsInATurn(1));
}

}  // namespace
}  // namespace neap::engine
