// Nothing that an operator does may disturb the schedule. These go by when rewrites really run.
#include <gmock/gmock.h>

#include <cmath>

#include "schedule/steering.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

constexpr Duration kInterval = 1h;

class ScheduleTest : public testing::Test {
 protected:
  ScheduleTest() {
    rig.Change([](catalog::Database& record) {
      record.settings.interval = kInterval;
      record.settings.identity = schedule::IdentityOf("acme");
    });
    rig.Fill(0, 20, "value");
    rig.world().RunFor(10 * kInterval);
    converged = LastRewrite("acme");
  }

  Instant LastRewrite(const std::string& name) {
    const DatabaseView view = rig.Show(name);
    NEAP_CHECK(view.engine() != nullptr);
    return view.engine()->families.at(0).purged_through.value_or(Instant{});
  }

  // How far the time is from the database's phase, in intervals.
  static double OffPhase(Instant time, const std::string& name) {
    const double phase = schedule::Phase(schedule::IdentityOf(name), "default");
    return std::abs(std::remainder((ToUnixSeconds(time) / ToSeconds(kInterval)) - phase, 1));
  }

  // It has kept its last rewrite's time, and its next comes one interval after, on acme's phase.
  void ExpectUndisturbed(const std::string& name) {
    rig.world().RunFor(10s);
    EXPECT_EQ(LastRewrite(name), converged);
    EXPECT_EQ(rig.Show(name).PurgedThrough(), converged);
    rig.world().RunFor(converged + Scale(kInterval, 0.99) - rig.world().WallTime());
    EXPECT_EQ(LastRewrite(name), converged);
    rig.world().RunFor(Scale(kInterval, 0.02));
    EXPECT_GT(LastRewrite(name), converged);
    EXPECT_LT(OffPhase(LastRewrite(name), "acme"), 0.005);
  }

  Rig rig;
  Instant converged;
};

TEST_F(ScheduleTest, SurvivesRestartAndFailover) {
  rig.RestartEverything();
  ASSERT_TRUE(rig.Settle());
  rig.machine(0).LosePower();
  rig.Must(RemoveNode(rig.admin(), "host-0", Wiped::kYes));
  ExpectUndisturbed("acme");
}

TEST_F(ScheduleTest, TheLastProofStandsWhileThePrimaryIsAway) {
  rig.Must(MoveDatabase(rig.admin(), "acme", "host-2"));
  rig.world().RunFor(kInterval + 10s);
  const Instant before = rig.Show("acme").PurgedThrough();
  ASSERT_GT(before, converged);
  rig.machine(2).LosePower();
  rig.world().RunFor(20s);
  EXPECT_EQ(rig.LastProved("acme"), before);
}

TEST_F(ScheduleTest, SurvivesMoves) {
  rig.Must(MoveDatabase(rig.admin(), "acme", "host-3"));
  rig.Must(MoveDatabase(rig.admin(), "acme", "host-4"));
  ExpectUndisturbed("acme");
}

TEST_F(ScheduleTest, AClonesIsItsSources) {
  rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
  ExpectUndisturbed("copy");
}

TEST_F(ScheduleTest, InEverySlice) {
  rig.Change([](catalog::Database& record) { record.settings.slice_bytes = 4 * kKiB; });
  rig.Fill(0, 400, "value");
  rig.world().RunFor(10 * kInterval);
  rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
  ASSERT_GT(rig.Show("copy").engine()->families.at(0).slices, 10);
  for (int look = 0; look < 20; ++look) {
    rig.world().RunFor(kInterval / 7);
    EXPECT_LT(abs(LastRewrite("copy") - LastRewrite("acme")), kInterval / 500);
  }
}

TEST_F(ScheduleTest, ARestoreBringsInNoIntervalThatTheOfficeHoursWouldRefuse) {
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  rig.Must(rig.admin().catalog().UpdateSettings([](catalog::ClusterSettings& settings) -> Result<> {
    settings.office_hours = {.from_minute = 8 * 60, .until_minute = 18 * 60};
    return {};
  }));
  rig.world().RunFor(1s);
  const auto restored =
      rig.world().Run(Restore(rig.admin(), "back", rig.desk().disk(), std::nullopt));
  ASSERT_FALSE(restored);
  EXPECT_THAT(restored.error().message, testing::HasSubstr("can't keep the deadlines"));
}

TEST_F(ScheduleTest, SurvivesBackupAndRestore) {
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  rig.Must(Restore(rig.admin(), "back", rig.desk().disk(), std::nullopt));
  ExpectUndisturbed("back");
}

TEST_F(ScheduleTest, ATemplatesTenantSteersToItsOwnPhase) {
  std::vector<Created> created;
  rig.Must(CreateDatabases(rig.admin(), {.names = {"newcomer"}, .from = "acme"}, created));
  EXPECT_EQ(LastRewrite("newcomer"), converged);
  ASSERT_GT(OffPhase(converged, "newcomer"), 0.05);
  rig.world().RunFor(10 * kInterval);
  EXPECT_LT(OffPhase(LastRewrite("newcomer"), "newcomer"), 0.005);
}

}  // namespace
}  // namespace neap::admin
