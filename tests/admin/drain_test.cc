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

// The database is on hosts 0 to 2. Hosts 3 and 4 are spare.
TEST_P(DrainTest, ItEndsThoughAnotherHostOfADatabaseIsDead) {
  Rig rig(GetParam());
  rig.Fill(0, Rig::kKeys, "kept");
  const std::size_t dead = GetParam() % 3;
  const std::size_t drained = (dead + 1 + GetParam() / 3 % 2) % 3;
  rig.machine(dead).LosePower();
  rig.Reconnect({.patience = 20s});
  rig.Must(Drain(rig.admin(), rig.machine(drained).name()));
  EXPECT_THAT(rig.InSync(),
              testing::ElementsAre(rig.machine(3 - dead - drained).name(), "host-3", "host-4"));
  rig.ExpectFilled(3, Rig::kKeys, "kept");
}

TEST(DrainBesideADeadHost, WithNoHostToSpareItKeepsItsCopyAndNamesTheDeadOne) {
  Rig rig;
  rig.Must(Drain(rig.admin(), "host-4"));
  rig.machine(1).LosePower();
  rig.Reconnect({.patience = 20s});
  const Result<> drained = rig.world().Run(Drain(rig.admin(), "host-2"));
  ASSERT_FALSE(drained);
  EXPECT_THAT(drained.error().message, testing::HasSubstr("host-1 is away"));
  EXPECT_THAT(rig.InSync(), testing::ElementsAre("host-0", "host-2", "host-3"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrainTest, testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace neap::admin
