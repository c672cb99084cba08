// Bug 24.120: `purged_through` allows for old files that are on their way between hosts, and for
// those that a deposed primary makes.
#include <gmock/gmock.h>

#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::IsEmpty;
using testing::Not;

// Hosts answer at different moments. Each test takes real answers from before and after host 4 gets
// the old files and the others purge them, and makes one round of those.
class AFileThatPasses : public testing::Test {
 protected:
  AFileThatPasses() {
    rig.Change([](catalog::Database& record) { record.settings.interval = 24h; });
    rig.Fill(0, Rig::kKeys, "secret");
    rig.Must(PurgeDatabase(rig.admin(), "acme", true));
  }

  void AddHostFour() {
    rig.Change([](catalog::Database& record) { record.wanted.emplace_back("host-4"); });
  }
  void PurgeAllButHostFour() {
    ASSERT_TRUE(rig.Settle());
    rig.CutOff(4);
    world.RunFor(15s);
    rig.Fill(0, Rig::kKeys, "later");
    overwritten = world.WallTime();
    world.RunFor(1s);
    rig.Change([&](catalog::Database& record) { record.settings.purge_before = world.WallTime(); });
    world.RunFor(10s);
    ASSERT_THAT(rig.machine(4).disk().Search("secret-"), Not(IsEmpty()));
  }

  Rig rig;
  sim::World& world = rig.world();
  Instant overwritten;
};

TEST_F(AFileThatPasses, ToAHostThatHasAnsweredIsCounted) {
  AddHostFour();
  PurgeAllButHostFour();
  DatabaseView first = rig.Must(SurveyDatabase(rig.admin(), "acme"));
  first.replicas.at("host-4") =
      first.replicas.at("host-1");  // As if it had been clean just before.
  ASSERT_GT(first.Account().Through(), overwritten);
  EXPECT_LT(world.Run(Prove(rig.admin(), first)).PurgedThrough(), overwritten);
  EXPECT_LT(rig.LastProved("acme"), overwritten);
}

TEST_F(AFileThatPasses, ToAHostThatJoinedAfterTheCatalogWasListedIsCounted) {
  const catalog::Database listed = rig.Record();
  AddHostFour();
  PurgeAllButHostFour();
  Survey first = world.Run(SurveyFleet(rig.admin()));
  first.databases.at(0).record = listed;
  ASSERT_GT(first.databases.at(0).Account().Through(), overwritten);
  EXPECT_LT(world.Run(Prove(rig.admin(), first)).databases.at(0).PurgedThrough(), overwritten);
}

TEST_F(AFileThatPasses, MayStillBeOnItsWayToAMemberThatHasNothing) {
  rig.CutOff(4);
  AddHostFour();
  world.RunFor(1s);
  EXPECT_EQ(rig.Show("acme").why_unknown, "host-4 has yet to get its first data");
  world.Heal();
  rig.machine(4).consensus().conditions().reachable = true;
  world.RunFor(1min);
  EXPECT_NE(rig.Show("acme").PurgedThrough(), purge::kUnknown);
}

// It does not know of the delete, and dates its rewrite by its own clock.
TEST(ADeposedPrimary, ClaimsNothingForTheOutputOfItsRewrite) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Rig rig(seed);
    sim::World& world = rig.world();
    sim::Disk& disk = rig.machine(0).disk();
    rig.Fill(0, 10, "secret");
    rig.Must(PurgeDatabase(rig.admin(), "acme", true));
    const std::vector<std::string> inputs = disk.Search("secret-");
    // Just after a periodic rewrite, so that the next comes after the failover.
    ASSERT_TRUE(world.RunUntil([&] { return disk.Search("secret-") != inputs; }, 1min));
    world.RunFor(2s);
    rig.CutOff(0);
    ASSERT_TRUE(world.RunUntil([&] { return rig.Record().config.primary != "host-0"; }, 10s));
    world.RunFor(1s);
    rig.Fill(1, 10, "later");
    const Instant overwritten = world.WallTime();

    const std::vector<std::string> before = disk.Search("secret-");
    std::string output;
    ASSERT_TRUE(world.RunUntil(
        [&] {
          for (const std::string& path : disk.Search("secret-")) {
            if (path.starts_with("files/") && std::ranges::count(before, path) == 0) output = path;
          }
          return !output.empty();
        },
        1min));
    // It can't be removed, under either of its names.
    disk.conditions().failing_paths = output.substr(0, output.find('.'));
    disk.conditions().name_error_chance = 1;
    world.Heal();
    rig.machine(0).consensus().conditions().reachable = true;
    for (int looks = 0; looks < 100; ++looks) {
      world.RunFor(500ms);
      ASSERT_THAT(disk.Search("secret-"), Not(IsEmpty()));
      ASSERT_LE(rig.Show("acme").PurgedThrough(), overwritten) << "seed " << seed;
    }
    disk.conditions().name_error_chance = 0;
    world.RunFor(1min);
    EXPECT_GT(rig.Show("acme").PurgedThrough(), overwritten);
    EXPECT_THAT(rig.Search("secret-"), IsEmpty());
  }
}

}  // namespace
}  // namespace neap::admin
