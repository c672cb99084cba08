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
