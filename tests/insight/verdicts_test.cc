// What operators are told is true, and is the same whichever command they ask.
#include <gmock/gmock.h>

#include "admin/backup.h"
#include "admin/erasing.h"
#include "admin/splitting.h"
#include "insight/demand.h"
#include "insight/doctor.h"
#include "insight/splits.h"
#include "insight/why.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using insight::Finding;
using testing::Contains;
using testing::Field;
using testing::Not;

auto About(const std::string& topic) { return Contains(Field(&Finding::topic, topic)); }

insight::Health HealthOf(Rig& rig) {
  return insight::Assess(rig.world().Run(SurveyFleet(rig.admin())));
}

std::vector<Finding> Why(Rig& rig, const std::string& name) {
  const Survey survey = rig.Must(SurveyAround(rig.admin(), name));
  return insight::Explain(survey.databases.front(), survey).findings;
}

TEST(Verdicts, ASlotIsTooHotOnlyIfItWouldBeByItself) {
  Rig rig;
  rig.Must(ChangePartitions(rig.admin(), "acme", {.automatic = true}));
  const Survey survey = rig.Must(SurveyAround(rig.admin(), "acme"));
  const auto judge = [&](double cores, host::SlotSample slots) {
    const HotPartition hot{survey.databases.front().record.id, cores, slots};
    return insight::FindHotSlots(Wholes(survey.databases).front(), {&hot, 1});
  };
  EXPECT_THAT(
      judge(0.9, {1000, 7629, 800}),
      Contains(Field(&Finding::what, testing::StartsWith("Slot 7629 is too hot: it gets 80%"))));
  EXPECT_THAT(judge(0.9, {1000, 7629, 300}), Not(About("slot-too-hot")));
  EXPECT_THAT(judge(0.9, {3, 7629, 3}), Not(About("slot-too-hot")));
  EXPECT_THAT(judge(0.9, {}), Not(About("slot-too-hot")));
}

TEST(Verdicts, AFileThatIsDamagedOnEveryReplicaIsNamedByEveryReport) {
  Rig rig;
  rig.Fill(0, 20, "value");
  rig.world().RunFor(Rig::kInterval / 3);
  rig.Change([](catalog::Database& record) { record.settings.interval = 1h; });
  for (const std::size_t host : {0, 1, 2}) {
    for (const std::string& path : rig.machine(host).disk().Paths()) {
      if (path.starts_with("files/")) rig.machine(host).disk().FlipBit(path, 100);
    }
  }
  rig.RestartEverything();
  rig.world().RunFor(5s);
  ASSERT_THAT(rig.Do(0, {"GET", "key-0"}), testing::StartsWith("-"));
  rig.world().RunFor(5s);

  const Survey survey = rig.world().Run(SurveyFleet(rig.admin()));
  EXPECT_THAT(insight::Diagnose(survey, insight::Assess(survey)), About("damaged"));
  EXPECT_NE(insight::Assess(survey).purge, insight::Purge::kKept);
  EXPECT_THAT(Why(rig, "acme"), About("damaged"));
}

TEST(Verdicts, ACatchUpHasNoEndWhileAnOverdueDatabaseCannotServe) {
  Rig rig;
  rig.Fill(0, 20, "value");
  rig.world().RunFor(Rig::kInterval);
  for (const std::size_t host : {0, 1, 3, 4})
    rig.machine(host).consensus().conditions().reachable = false;
  rig.machine(2).Kill();
  rig.world().RunFor(3 * Rig::kInterval);

  const insight::Health health = HealthOf(rig);
  ASSERT_EQ(health.unavailable.size(), 1);
  ASSERT_GT(health.backlog.bytes, 0);
  EXPECT_EQ(health.backlog.ends, std::nullopt);
  EXPECT_EQ(health.backlog.why_endless, "acme does not serve");
}

TEST(Verdicts, ADatabaseThatRefusesWritesAtItsQuotaIsNamedByEveryReport) {
  Rig rig;
  rig.Fill(0, 20, "value");
  rig.world().RunFor(Rig::kInterval / 2);
  EXPECT_THAT(HealthOf(rig).at_quota, testing::IsEmpty());
  rig.Change([](catalog::Database& record) { record.settings.max_bytes = 1; });
  rig.world().RunFor(1s);
  ASSERT_THAT(rig.Do(0, {"SET", "more", "value"}), testing::HasSubstr("its limit is"));

  const Survey survey = rig.world().Run(SurveyFleet(rig.admin()));
  EXPECT_THAT(insight::Diagnose(survey, insight::Assess(survey)), About("quota"));
  EXPECT_THAT(Why(rig, "acme"), About("quota"));
}

Duration WorstMissedDeadline(Rig& rig) {
  const Survey survey = rig.world().Run(SurveyFleet(rig.admin()));
  return std::ranges::max(
      rig.world().Run(insight::LookBack(rig.admin(), survey, Rig::kInterval)).review.overdue);
}

TEST(Verdicts, ADeadlineThatAHostMissedWhileAwayStaysOnRecord) {
  Rig rig;
  rig.Fill(0, 20, "value");
  rig.world().RunFor(2 * Rig::kInterval);
  EXPECT_EQ(WorstMissedDeadline(rig), 0s);
  rig.machine(2).Kill();
  rig.world().RunFor(2 * Rig::kInterval);
  const Duration overdue = HealthOf(rig).most_overdue;
  ASSERT_GT(overdue, 0s);

  rig.Start(2);
  rig.world().RunFor(Rig::kInterval / 2);
  ASSERT_EQ(HealthOf(rig).most_overdue, 0s);
  EXPECT_GE(WorstMissedDeadline(rig), Rig::kInterval);
  EXPECT_LE(WorstMissedDeadline(rig), 2 * Rig::kInterval + 2s);
}

TEST(Verdicts, AFastClockMissesNoDeadline) {
  Rig rig;
  rig.Fill(0, 20, "value");
  rig.world().RunFor(Rig::kInterval);
  rig.machine(2).runtime().SetClockError(2 * Rig::kInterval);
  rig.world().RunFor(3 * Rig::kInterval);
  EXPECT_EQ(WorstMissedDeadline(rig), 0s);
}

TEST(Verdicts, ACatchUpThatKeepsToItsPlanIsNeverLate) {
  Rig rig;
  rig.Fill(0, 20, "value");
  rig.world().RunFor(Rig::kInterval);
  for (const std::size_t host : {0, 1, 2}) {
    rig.machine(host).LosePower();
    rig.machine(host).disk().conditions().latency = {10ms, 10ms};
  }
  rig.world().RunFor(2 * Rig::kInterval);
  for (const std::size_t host : {0, 1, 2}) rig.Start(host);
  ASSERT_TRUE(rig.Settle());
  std::size_t catching_up = 0;
  for (const Duration end = rig.world().elapsed() + Rig::kInterval; rig.world().elapsed() < end;) {
    const DatabaseView view = rig.Show("acme");
    if (!view.serving()) continue;
    ASSERT_NE(insight::PurgeOf(view), insight::Purge::kLate) << view.WhyOverdue();
    catching_up += insight::PurgeOf(view) == insight::Purge::kCatchingUp ? 1 : 0;
    rig.world().RunFor(5ms);
  }
  EXPECT_GT(catching_up, 0);
}

TEST(Verdicts, AnOldBackupThatIsRestoredHasHadNoOutage) {
  Rig rig;
  rig.Fill(0, 20, "value");
  auto& backup = rig.desk().disk();
  rig.Must(BackUp(rig.admin(), "acme", backup));
  rig.world().RunFor(3 * Rig::kInterval);
  rig.worker().Kill();
  rig.Must(Restore(rig.admin(), "copy", backup, {}));
  EXPECT_EQ(HealthOf(rig).backlog.bytes, 0);
  EXPECT_THAT(Why(rig, "copy"), Not(About("catching_up")));
}

TEST(Verdicts, WhyExplainsADroppedDatabaseWhoseErasureIsLate) {
  Rig rig;
  rig.Fill(0, 20, "value");
  rig.machine(2).Kill();
  rig.world().RunFor(3s);
  rig.Change([](catalog::Database& record) { record.dropped = true; });
  rig.world().RunFor(2 * Rig::kInterval);
  ASSERT_EQ(HealthOf(rig).late.size(), 1);
  EXPECT_THAT(Why(rig, "acme"), About("late"));
}

TEST(Verdicts, WorkThatBeginsAgainIsProgressButNotForEver) {
  Rig rig;
  rig.Reconnect({.patience = 10s});
  // Each try passes through five stages, of 4 s each.
  const auto tries = [&](int needed) {
    const Duration began = rig.world().elapsed();
    const auto attempt = [&]() -> Task<Result<>> {
      const auto stage = (rig.world().elapsed() - began) / 4s;
      if (stage < 5 * needed) co_return NotYet("{} to go", 5 - (stage % 5));
      co_return {};
    };
    return rig.world().Run(rig.admin().Persevere(attempt)).has_value();
  };
  EXPECT_TRUE(tries(2));
  EXPECT_FALSE(tries(5));
}

}  // namespace
}  // namespace neap::admin
