#include <gmock/gmock.h>

#include "insight/demand.h"
#include "insight/doctor.h"
#include "insight/why.h"
#include "tests/insight/fleet.h"

namespace neap::insight {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<Finding> Doctor(const admin::Survey& survey) {
  return Diagnose(survey, Assess(survey));
}

Finding OnlyFinding(const admin::Survey& survey) {
  const std::vector<Finding> findings = Doctor(survey);
  EXPECT_EQ(findings.size(), 1);
  return findings.at(0);
}

double DaysUntil(std::optional<Instant> time) {
  return ToSeconds(time.value() - kNow) / ToSeconds(24h);
}

class Insight : public testing::Test {
 protected:
  admin::Survey survey = WellFleet(6, 4, 20);
};

TEST_F(Insight, AnEmptiedCatalogWithEveryHostDownIsNotAnEmptyCluster) {
  survey.databases.clear();
  for (admin::HostView& host : survey.hosts) host.report = Fail(ErrorKind::kUnavailable, "down");
  EXPECT_TRUE(Assess(survey).complete);
  survey.catalog_knows_every_node = false;
  EXPECT_FALSE(Assess(survey).complete);
}

TEST_F(Insight, AWellFleetHasNothingToReport) {
  const Health health = Assess(survey);
  EXPECT_EQ(health.purge, Purge::kKept);
  EXPECT_DOUBLE_EQ(health.fullness().value(), 0.5);
  EXPECT_EQ(health.backlog.ends, std::nullopt);
  EXPECT_THAT(Doctor(survey), IsEmpty());
}

TEST_F(Insight, AHostWhoseIndexesDoNotFitIsToldWhatCacheItNeeds) {
  survey.hosts[1].report->wanted_cache_bytes = 12 * std::uint64_t{kGiB};
  EXPECT_THAT(Doctor(survey).at(0).what, HasSubstr("needs a cache of 12"));
}

TEST_F(Insight, ACatchUpEndsWithItsLastTurnUnlessThePoolIsSlower) {
  for (admin::DatabaseView& view : survey.databases) {
    MakeOverdue(view);
    EngineOf(view).catch_up_bytes = kDatabaseBytes;
    EngineOf(view).catch_up_until = kNow + 4 * 24h;
  }
  EXPECT_EQ(Assess(survey).purge, Purge::kCatchingUp);
  EXPECT_EQ(DaysUntil(Assess(survey).backlog.ends), 4);

  survey.workers[0].stats = Fail(ErrorKind::kUnavailable, "down");
  EXPECT_NEAR(DaysUntil(Assess(survey).backlog.ends), 7 / 1.5, 1e-6);
  survey.workers.resize(2);
  EXPECT_EQ(Assess(survey).backlog.ends, std::nullopt);
  EXPECT_THAT(Assess(survey).backlog.why_endless, HasSubstr("too small"));

  EngineOf(survey.databases[3]).held_up = 12h;
  EXPECT_EQ(Assess(survey).late.size(), 1);
}

TEST_F(Insight, WhyTellsOfACatchUpWhoseLastTurnHasCome) {
  admin::DatabaseView& view = survey.databases[0];
  MakeOverdue(view);
  EngineOf(view).catch_up_bytes = kDatabaseBytes;
  EngineOf(view).catch_up_until = kNow - 1s;
  EXPECT_EQ(Explain(view, survey).findings.at(0).topic, "catching_up");
}

TEST_F(Insight, ANewWorkerIsTakenToBeLikeTheOthers) {
  survey.workers[0].stats->capacity_bytes_per_s.reset();
  EXPECT_DOUBLE_EQ(Assess(survey).fullness().value(), 0.5);
  for (admin::WorkerView& worker : survey.workers) worker.stats->capacity_bytes_per_s.reset();
  EXPECT_EQ(Assess(survey).fullness(), std::nullopt);
}

TEST_F(Insight, ASlowAnswerIsNotAWrongClock) {
  survey.hosts[2].exchange.answered += 1900ms;
  survey.hosts[2].report->wall_time += 1900ms;
  EXPECT_THAT(Doctor(survey), IsEmpty());
  survey.workers[1].stats->wall_time -= 365 * 24h;
  EXPECT_EQ(OnlyFinding(survey).what, "The clock of worker-1 is 365d behind the others.");
}

TEST_F(Insight, TheWrongClockMayBeTheOperators) {
  for (admin::HostView& host : survey.hosts) host.report->wall_time += 1min;
  for (admin::WorkerView& worker : survey.workers) worker.stats->wall_time += 1min;
  EXPECT_THAT(OnlyFinding(survey).names, ElementsAre("this machine"));
}

TEST_F(Insight, TheOddVersionsAreNamed) {
  survey.hosts[4].report->version = survey.workers[0].stats->version = "0.9";
  EXPECT_THAT(OnlyFinding(survey).names, ElementsAre("host-4", "worker-0"));
}

TEST_F(Insight, AStalledDiskComesBeforeASlowOne) {
  survey.hosts[1].report->syncs.recent = 200ms;
  survey.hosts[5].report->log_stalled_for = 8s;
  EXPECT_EQ(OnlyFinding(survey).severity, Severity::kProblem);
  EXPECT_THAT(OnlyFinding(survey).names, ElementsAre("host-5", "host-1"));
}

TEST_F(Insight, ClonesAreAHerdOnlyIfTheirSlicesCannotFanOut) {
  for (std::size_t i = 0; i < 6; ++i) survey.databases[i].record.settings.identity.phase_seed = 1;
  EXPECT_THAT(Doctor(survey), IsEmpty());
  for (std::size_t i = 0; i < 6; ++i) EngineOf(survey.databases[i]).families[0].slices = 1;
  EXPECT_THAT(OnlyFinding(survey).what, HasSubstr("5 clones of it rewrite 480GiB"));
}

TEST_F(Insight, AFewLargeSlicesAreTooLumpyForAPoolThatFitsTheirAverage) {
  for (admin::DatabaseView& view : survey.databases) {
    view.record.settings.slice_bytes = 64 * kGiB;
    EngineOf(view).families[0].slices = 2;
  }
  EXPECT_THAT(OnlyFinding(survey).remedy, HasSubstr("--slice-size 128MiB"));
}

TEST_F(Insight, OfficeHoursCanLeaveAPoolTooSmall) {
  const auto minute = static_cast<std::uint32_t>(survey.taken.time_since_epoch() % 24h / 1min);
  survey.settings.office_hours = {.from_minute = (minute + 60) % 1440,
                                  .until_minute = (minute + 1380) % 1440};
  EXPECT_EQ(OnlyFinding(survey).topic, "office_hours");
}

TEST_F(Insight, HostsThatAnswerOnOnlyOneMachineOfSeveralCannotTellTheTime) {
  const auto found = [&] {
    return std::ranges::count(FindFaults(survey, Assess(survey)), "machines", &Finding::topic);
  };
  survey.on_one_machine = false;
  EXPECT_EQ(found(), 0);
  for (admin::HostView& host : survey.hosts) host.node.peer = "machine-0:1";
  EXPECT_EQ(found(), 1);
  survey.on_one_machine = true;
  EXPECT_EQ(found(), 0);
}

TEST_F(Insight, AStallNamesItsCause) {
  EngineOf(survey.databases[0]).why_slowed = "runs are waiting";
  const Finding stall = Explain(survey.databases[0], PoolHealth{.workers = 4}).findings.at(0);
  EXPECT_EQ(stall.what, "Its writes are held back: runs are waiting.");
  EXPECT_THAT(stall.remedy, HasSubstr("No worker is up"));
}

TEST_F(Insight, OnlyFilesMakeAQuotaRefuse) {
  admin::DatabaseView& view = survey.databases[0];
  const auto what = [&view] {
    std::string all;
    for (const Finding& finding : Explain(view, PoolHealth{}).findings) all += finding.what;
    return all;
  };
  EngineOf(view).unflushed_bytes = 1;
  view.record.settings.max_bytes = kDatabaseBytes + 1;
  EXPECT_THAT(what(), HasSubstr("may soon refuse"));
  view.record.settings.max_bytes = kDatabaseBytes;
  EXPECT_THAT(what(), HasSubstr("and refuses"));
}

TEST(Forecast, WhatThePoolCannotTakeWaits) {
  const Forecast forecast{.window = {.interval = 100s}, .outlook = {.demand = {0, 30, 20, 0, 10}}};
  EXPECT_EQ(forecast.LongestWait(10), 3s);
  EXPECT_EQ(forecast.LongestWait(30), 0s);
}

}  // namespace
}  // namespace neap::insight
