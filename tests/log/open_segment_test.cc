// A segment that has been removed lasts for as long as anything has it open.
#include <gmock/gmock.h>

#include "tests/log/logged_host.h"

namespace neap::log {
namespace {

TEST(OpenSegment, IsNotCalledPurgedWhileAStuckCheckupHoldsIt) {
  constexpr DbId kDb{1};
  LoggedHost host;
  ASSERT_TRUE(host.Open());
  host.Commit(kDb, "secret", 10s);
  host.Flush(kDb, 10s);
  host.disk.Stall(60s);
  Scope scope;
  scope.Spawn([](Log& log) -> Task<> { std::ignore = co_await log.Intact(); }(*host.log));
  host.world.RunFor(1us);
  host.disk.Stall(0s);

  host.world.RunFor(30s);
  EXPECT_TRUE(host.log->OldestData(kDb) || host.disk.Search("secret").empty());
  host.world.RunFor(60s);
  EXPECT_EQ(host.log->OldestData(kDb), std::nullopt);
  EXPECT_THAT(host.disk.Search("secret"), testing::IsEmpty());
}

}  // namespace
}  // namespace neap::log
