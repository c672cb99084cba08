#include <gmock/gmock.h>

#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

class DrainTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(DrainTest, OfManyAtOnceOnlyThosePassThatLeaveEnoughHosts) {
  Rig rig(GetParam());
  if (GetParam() % 2 == 0) rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  std::vector<Task<Result<>>> drains;
  for (const NodeName& host : rig.admin().Names(catalog::Role::kHost)) {
    drains.push_back(Drain(rig.admin(), host));
  }
  std::size_t passed = 0;
  for (const Result<>& drained : rig.world().Run(WhenAll(std::move(drains)))) {
    if (drained) {
      ++passed;
    } else {
      EXPECT_THAT(drained.error().message, testing::HasSubstr("there would be 2 hosts"));
    }
  }
  EXPECT_EQ(passed, Rig::kHosts - 3);
  rig.Reconnect();
  std::vector<Created> created;
  rig.Must(CreateDatabases(rig.admin(), {.names = {"new"}}, created));
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrainTest, testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace neap::admin
