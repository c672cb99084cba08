#include <gmock/gmock.h>

#include "insight/doctor.h"
#include "insight/why.h"
#include "tests/insight/fleet.h"

namespace neap::insight {
namespace {

using testing::HasSubstr;
using testing::Not;

class PoolFigures : public testing::Test {
 protected:
  Finding DoctorOn(std::string_view topic) {
    const std::vector<Finding> findings = Diagnose(survey_, Assess(survey_));
    const auto found = std::ranges::find(findings, topic, &Finding::topic);
    return found == findings.end() ? Finding{} : *found;
  }
  // What `why` says of a late database, which must be what `doctor` says.
  Finding WhyLate() {
    MakeOverdue(survey_.databases[0]);
    EngineOf(survey_.databases[0]).due_slices = 1;
    Finding why = Explain(survey_.databases[0], AssessPool(survey_)).findings.at(0);
    EXPECT_EQ(why.remedy, DoctorOn("late").remedy);
    EXPECT_THAT(DoctorOn("late").what, HasSubstr(why.what.substr(why.what.find(". "))));
    return why;
  }
  void CloseForHalfTheDay(Duration from_now) {
    const auto minute =
        static_cast<std::uint32_t>((survey_.taken + from_now).time_since_epoch() % 24h / 1min);
    survey_.settings.office_hours = {.from_minute = minute, .until_minute = (minute + 720) % 1440};
  }

  admin::Survey survey_ = WellFleet(10, 20, 100);
  pool::Spending& spending_ = survey_.hosts[0].report->spending;
  double nominal_ = AssessPool(survey_).load.nominal;
};

TEST_F(PoolFigures, TheLoadIsAllOfTheWork) {
  spending_.bytes_per_s = {.merges = nominal_, .splits = nominal_ / 2, .thrown_away = nominal_ / 4};
  spending_.spared_bytes_per_s = nominal_ / 4;
  const Health health = Assess(survey_);
  EXPECT_NEAR(*health.fullness(), 1.25, 1e-9);
  EXPECT_EQ(health.pool.WorkersFor(health.pool.load.CatchUp()), 36);
  EXPECT_EQ(DoctorOn("pool").severity, Severity::kProblem);
  EXPECT_THAT(WhyLate().remedy, HasSubstr("workers like these instead of 20 (36 to catch up"));
}

TEST_F(PoolFigures, OfficeHoursCrowdTheWorkIntoTheRestOfTheDay) {
  const Load usual = AssessPool(survey_).load;
  const admin::SettingsChange shorter{
      .interval = Scale(survey_.databases[0].record.settings.interval, 0.9)};
  ASSERT_TRUE(CostOf(shorter, survey_).affordable);
  CloseForHalfTheDay(2h);

  const Health health = Assess(survey_);
  // Rewrites stop 40 minutes before the hours.
  const double crowding = 24 / (12 - (40.0 / 60));
  EXPECT_NEAR(health.pool.load.Steady() / usual.Steady(), crowding, 1e-6);
  EXPECT_NEAR(health.pool.load.CatchUp() / usual.CatchUp(), crowding, 1e-6);
  EXPECT_NEAR(*health.fullness(), 0.5 * crowding, 1e-6);
  EXPECT_THAT(health.why_at_risk, HasSubstr("too small"));
  EXPECT_THAT(DoctorOn("office_hours").remedy, HasSubstr("Run 26 workers"));
  EXPECT_FALSE(CostOf(shorter, survey_).affordable);
}

TEST_F(PoolFigures, APoolThatIsTooSmallForTheRestOfTheDayIsSoInOfficeHoursToo) {
  CloseForHalfTheDay(2h);
  const Health outside = Assess(survey_);
  CloseForHalfTheDay(22h);
  const Health health = Assess(survey_);
  EXPECT_NEAR(*health.fullness(), *outside.fullness(), 1e-9);
  EXPECT_THAT(health.why_at_risk, HasSubstr("too small"));
  EXPECT_THAT(DoctorOn("office_hours").remedy,
              HasSubstr("Run 26 workers like these instead of 20"));
  const Duration shorter = Scale(survey_.databases[0].record.settings.interval, 0.9);
  EXPECT_FALSE(CostOf({.interval = shorter}, survey_).affordable);
}

TEST_F(PoolFigures, WorkersThatAreAwayCountOnlyInOfficeHours) {
  survey_.workers.erase(survey_.workers.begin() + 3, survey_.workers.end());
  survey_.workers[0].stats = Fail(ErrorKind::kUnavailable, "down");
  survey_.stopped_workers = 23;
  CloseForHalfTheDay(22h);
  EXPECT_EQ(Assess(survey_).why_at_risk, "");
  EXPECT_EQ(DoctorOn("office_hours").what, "");
  --survey_.stopped_workers;
  EXPECT_THAT(DoctorOn("office_hours").remedy,
              HasSubstr("Run 26 workers like these instead of 25"));
  CloseForHalfTheDay(2h);
  EXPECT_THAT(DoctorOn("pool").remedy, HasSubstr("Run 26 workers like these instead of 2 "));
}

TEST_F(PoolFigures, TheLeastFullnessCountsWorkersThatAreDownAndANewCap) {
  const double each = *AssessPool(survey_).capacity / 20;
  survey_.workers[0].stats = Fail(ErrorKind::kUnavailable, "down");
  EXPECT_NEAR(*LeastFullness(survey_, 0), 0.5, 1e-6);
  EXPECT_NEAR(*LeastFullness(survey_, static_cast<std::uint64_t>(2 * each)), 0.5, 1e-6);
  for (admin::WorkerView& worker : survey_.workers)
    worker.stats = Fail(ErrorKind::kUnavailable, "down");
  EXPECT_NEAR(*LeastFullness(survey_, static_cast<std::uint64_t>(each / 2)), 1, 1e-3);
  EXPECT_EQ(LeastFullness(survey_, 0), std::nullopt);
}

TEST_F(PoolFigures, EitherSetOfBooksStandsInForTheOther) {
  const pool::Spending books{.bytes_per_s = {.periodic = nominal_, .merges = nominal_}};
  std::optional<pool::Spending>& workers = survey_.workers[0].stats->spending;
  for (const auto& [host_kept, worker_kept] :
       {std::pair(true, true), {true, false}, {false, true}}) {
    spending_ = host_kept ? books : pool::Spending{.seen = 0.1};
    workers = worker_kept ? books : pool::Spending{.seen = 0.1};
    EXPECT_NEAR(*Assess(survey_).fullness(), 1, 1e-9);
  }
}

TEST_F(PoolFigures, ANewFleetsMergesAreJudgedByThePartOfAnHourThatItHasRun) {
  for (admin::HostView& host : survey_.hosts) host.report->spending.seen = 0.25;
  spending_.bytes_per_s.merges = nominal_ / 4;
  EXPECT_NEAR(*Assess(survey_).fullness(), 1, 1e-9);
}

TEST_F(PoolFigures, PeriodicRewritesCountAsMeasuredIfThatIsMore) {
  spending_.bytes_per_s.periodic = 1.3 * nominal_;
  EXPECT_NEAR(*Assess(survey_).fullness(), 0.65, 1e-9);
}

TEST_F(PoolFigures, ACatchUpAllowsForSlicesThatGrowMeanwhile) {
  EXPECT_NEAR(AssessPool(survey_).load.CatchUp() / nominal_, 1.8, 1e-9);
  spending_.bytes_per_s.periodic = 1.2 * nominal_;
  EXPECT_NEAR(AssessPool(survey_).load.CatchUp() / nominal_, 1.8 * 1.5, 1e-9);
}

TEST_F(PoolFigures, AJobThatTakesTooLongIsNotCuredByMoreWorkers) {
  EXPECT_EQ(DoctorOn("jobs").topic, "");
  for (admin::WorkerView& worker : survey_.workers) worker.stats->job_bytes_per_s = 100 * kKiB;
  EngineOf(survey_.databases[0]).largest_slice_bytes = 8 * kGiB;
  EXPECT_THAT(DoctorOn("jobs").names, testing::ElementsAre("tenant-0"));
  EXPECT_THAT(WhyLate().remedy, HasSubstr("neap db set tenant-0 --slice-size 512MiB"));
}

TEST_F(PoolFigures, APoolWithRoomIsNotBlamed) {
  EXPECT_THAT(WhyLate().remedy, Not(HasSubstr("workers")));
}

TEST_F(PoolFigures, AChangeIsWeighedBeforehand) {
  const Cost shorter = CostOf({.interval = kWeek / 3}, survey_);
  EXPECT_FALSE(shorter.affordable);
  EXPECT_THAT(shorter.text, HasSubstr("from 50% full to 150%"));
  EXPECT_TRUE(CostOf({.interval = kWeek * 9 / 10}, survey_).affordable);
  EXPECT_TRUE(CostOf({.interval = kWeek * 2}, survey_).affordable);
  EXPECT_THAT(CostOf({.slice_bytes = 128 * kMiB}, survey_).text, HasSubstr("rewritten at once"));
}

TEST(AWorkerThatHasTimedNoJob, IsTakenToRunAtItsCap) {
  admin::Survey survey = WellFleet(3, 1, 1);
  survey.workers[0].stats->rate_bytes_per_s = kKiB;
  EXPECT_EQ(AssessPool(survey).job_speed, kKiB);
}

}  // namespace
}  // namespace neap::insight
