// The pace, on a model of a device whose waits grow with the background work that it is given.
#include "files/pace.h"

#include <gtest/gtest.h>

#include "files/errand.h"
#include "sim/world.h"

namespace neap::files {
namespace {

class PaceTest : public testing::Test {
 protected:
  PaceTest() {
    tasks_.Spawn(ServeTenants());
    world_.RunFor(2s);
  }

  Task<> ServeTenants() {
    constexpr double kMemoryMs = 10;
    for (;; co_await io::Sleep(runtime_, 1ms)) {
      mb_per_s_ += ((std::exchange(fresh_bytes_, 0) / 1e3) - mb_per_s_) / kMemoryMs;
      // The device is free again soon after it was last given a piece.
      const bool busy = runtime_.Now() - last_piece_ < 10ms;
      const double load = busy ? mb_per_s_ / doubling_mb_per_s_ : 0;
      pace_.OnTenant();
      for (const Wait wait : {Wait::kCommit, Wait::kRead, Wait::kRoundTrip}) {
        const double slower = wait == suffers_ ? 1 + load : 1;
        pace_.OnWait(wait, Scale(runtime_.random().Between(calm_ / 2, calm_), slower));
      }
    }
  }

  void Start(Priority priority, Duration within = std::chrono::days(100)) {
    tasks_.Spawn([](PaceTest& test, ErrandRef errand) -> Task<> {
      for (;; co_await io::Sleep(test.runtime_, 50us)) {
        co_await errand->TurnToRead(3 * kPieceBytes);  // That costs as much as writing one piece.
        test.last_piece_ = test.runtime_.Now();
        test.fresh_bytes_ += kPieceBytes;
        test.done_mb_[errand->terms().priority] += kPieceBytes / 1e6;
      }
    }(*this, errands_.Begin(
                 {.within = within, .read_bytes = 30'000'000'000, .priority = priority})));
  }

  double SettledMbPerS(Priority priority) {
    world_.RunFor(15s);
    done_mb_.clear();
    world_.RunFor(11s);
    return done_mb_[priority] / 11;
  }

  sim::World world_{1};
  sim::Machine& machine_ = world_.AddMachine("host");
  sim::Runtime& runtime_ = machine_.runtime();
  Errands& errands_ = machine_.Start<Errands>(runtime_, machine_.disk());
  Pace& pace_ = errands_.pace();
  Duration calm_ = 5ms;
  Wait suffers_ = Wait::kCommit;
  double doubling_mb_per_s_ = 400;  // Of background work, at which that wait doubles.
  double mb_per_s_ = 0;
  double fresh_bytes_ = 0;
  Uptime last_piece_;
  std::map<Priority, double> done_mb_;
  Scope tasks_;
};

TEST_F(PaceTest, ARepairFindsTheSpeedThatDoublesTheTailOnAnyDisk) {
  Start(Priority::kRepair);
  for (const double doubling : {400, 60, 1500}) {
    doubling_mb_per_s_ = doubling;
    EXPECT_NEAR(SettledMbPerS(Priority::kRepair), doubling, 0.2 * doubling);
  }
}

TEST_F(PaceTest, ACopyBacksOffForWhicheverWaitSuffers) {
  Start(Priority::kCopy);
  for (const Wait wait : {Wait::kCommit, Wait::kRead, Wait::kRoundTrip}) {
    suffers_ = wait;
    EXPECT_NEAR(SettledMbPerS(Priority::kCopy), 0.25 * doubling_mb_per_s_, 15);
  }
}

TEST_F(PaceTest, RewritesGoFasterOnAFastDiskAndSlowerOnASlowOne) {
  Start(Priority::kRoutine);
  for (const double doubling : {2000, 200}) {
    doubling_mb_per_s_ = doubling;
    EXPECT_NEAR(SettledMbPerS(Priority::kRoutine), 0.08 * doubling, 0.025 * doubling);
  }
}

TEST_F(PaceTest, ANoisyTenantIsNotTakenForHarm) {
  Start(Priority::kCopy);
  const double before = SettledMbPerS(Priority::kCopy);
  calm_ *= 4;
  world_.RunFor(1min);
  EXPECT_NEAR(SettledMbPerS(Priority::kCopy), before, 0.2 * before);
}

TEST_F(PaceTest, RewritesGiveWayToARepairButOnlyAsFarAsTheirLoadAllows) {
  Start(Priority::kRoutine);
  Start(Priority::kRepair);
  EXPECT_LT(SettledMbPerS(Priority::kRoutine), 10);
  EXPECT_GT(SettledMbPerS(Priority::kRepair), 320);
  // A host of 10 TB. Reading and freeing a byte cost two thirds of writing it.
  constexpr double kLoadMbPerS = 16.5;
  pace_.set_rewrite_load(kLoadMbPerS * 1e6);
  EXPECT_GT(SettledMbPerS(Priority::kRoutine), 2 * kLoadMbPerS * 5 / 3);
  EXPECT_GT(SettledMbPerS(Priority::kRepair), 260);
}

TEST_F(PaceTest, ADueTimeOutranksAnyHarm) {
  doubling_mb_per_s_ = 10;
  Start(Priority::kRoutine, 100s);
  EXPECT_NEAR(SettledMbPerS(Priority::kRoutine), 100, 2);
}

}  // namespace
}  // namespace neap::files
