// Ordinary events on a whole simulated cluster whose pool has little to spare.
#include <gmock/gmock.h>

#include "base/units.h"
#include "insight/doctor.h"
#include "insight/why.h"
#include "tests/admin/rig.h"

namespace neap::insight {
namespace {

using admin::Rig;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kN = 200s;
const Duration kAllowed = schedule::Allowance(kN);

class PoolEvents : public testing::Test {
 protected:
  void Set(std::uint64_t slice_bytes, Duration interval = kN) {
    rig_.Change([&](catalog::Database& record) {
      record.settings.interval = interval;
      record.settings.slice_bytes = slice_bytes;
    });
  }

  // In no order, so that slices are born by splitting.
  void Load(std::size_t bytes, std::size_t values = 512) {
    for (std::size_t i = 0; i < values; ++i) {
      const std::string key = fmt::format("key-{:05}", i * 7919 % values);
      ASSERT_EQ(rig_.Do(0, {"SET", key, std::string(bytes / values, 'v')}), "OK");
    }
  }

  // The hosts don't know of this limit, as if it were the worker's own speed.
  const pool::Worker& SlowTheWorker(double bytes_per_s) {
    rig_.worker().Kill();
    return rig_.StartWorker(static_cast<std::uint64_t>(bytes_per_s));
  }
  // As `pool set --worker-rate`.
  void CapThePool(double bytes_per_s) {
    SlowTheWorker(bytes_per_s);
    rig_.Must(rig_.admin().catalog().UpdateSettings([&](catalog::ClusterSettings& settings) {
      settings.worker_bytes_per_s = static_cast<std::uint64_t>(bytes_per_s);
      return Result<>();
    }));
  }
  static double TwiceTheLoad(std::size_t bytes) {
    return 2 * static_cast<double>(bytes) / ToSeconds(kN);
  }

  // Of any slice of any database, over that time.
  Duration WorstLateness(Duration span) {
    Duration worst{};
    for (; span > 0s; span -= 1s) {
      world_.RunFor(1s);
      for (std::size_t host = 0; host < Rig::kHosts; ++host) {
        for (const auto& [id, replica] : rig_.replicas(host).all()) {
          if (replica->primary() == nullptr) continue;
          const auto purged = engine::PurgedThrough(replica->store().history().manifest());
          if (purged) worst = std::max(worst, world_.WallTime() - *purged - kN);
        }
      }
    }
    return worst;
  }

  std::size_t Slices() { return rig_.Show("acme").engine()->families[0].slices; }
  admin::Survey Survey() { return world_.Run(admin::SurveyFleet(rig_.admin())); }
  static std::uint64_t Input(const pool::Worker& worker) {
    return worker.stats().rewrite_input_bytes + worker.stats().merge_input_bytes;
  }

  // Waits until the database is late, and returns the cure that `why` and `doctor` both give.
  std::string AwaitCure() {
    const auto late = [](const std::vector<Finding>& findings) {
      const auto found = std::ranges::find(findings, "late", &Finding::topic);
      return found == findings.end() ? "" : found->remedy;
    };
    for (Duration left = 4 * kN; left > 0s; left -= 1s) {
      world_.RunFor(1s);
      const admin::Survey survey = Survey();
      const std::string cure = late(Explain(survey.databases.at(0), survey).findings);
      EXPECT_EQ(late(Diagnose(survey, Assess(survey))), cure);
      if (!cure.empty()) return cure;
    }
    return "it was never late";
  }

  Rig rig_;
  sim::World& world_ = rig_.world();
};

TEST_F(PoolEvents, SlicesTooLargeForACappedWorkerStartEarlyOnceAndAreCutDown) {
  Set(12 * kMiB);
  Load(48 * kMiB);
  world_.RunFor(6 * kN);
  ASSERT_LT(Slices(), 9);
  CapThePool(TwiceTheLoad(48 * kMiB));
  EXPECT_LT(WorstLateness(5 * kN), kAllowed);
  EXPECT_GT(Slices(), 35);
  const double wasted = rig_.Report(0).engines.wasted_bytes;
  world_.RunFor(kN);
  EXPECT_LT(rig_.Report(0).engines.wasted_bytes - wasted, 0.02 * 48 * kMiB);

  CapThePool(0);
  world_.RunFor(6 * kN);
  EXPECT_LT(Slices(), 20);
}

TEST_F(PoolEvents, TheSliceSizeThatIsAdvisedCuresLongJobs) {
  Set(4 * kMiB);
  Load(8 * kMiB);
  world_.RunFor(6 * kN);
  SlowTheWorker(TwiceTheLoad(8 * kMiB));
  ASSERT_THAT(AwaitCure(), HasSubstr("`neap db set acme --slice-size 128KiB`"));
  Set(128 * kKiB);
  world_.RunFor(2 * kN);
  EXPECT_LT(WorstLateness(3 * kN), kAllowed);
}

TEST_F(PoolEvents, ThePoolThatIsAdvisedCuresASmallOne) {
  Set(4 * kKiB);
  Load(512 * kKiB, 2048);
  world_.RunFor(6 * kN);
  const double steady = AssessPool(Survey()).load.Steady();
  SlowTheWorker(0.75 * steady);
  world_.RunFor(2 * kN);
  ASSERT_THAT(AwaitCure(), HasSubstr("raise `--worker-rate`"));
  SlowTheWorker(steady);
  world_.RunFor(2 * kN);
  EXPECT_LT(WorstLateness(3 * kN), kAllowed);
}

TEST_F(PoolEvents, TheLoadOutlivesEitherTheHostThatAskedOrTheWorker) {
  Set(16 * kKiB);
  Load(512 * kKiB);
  world_.RunFor(6 * kN);
  const auto erase_twice = [&] {
    for (int i = 0; i < 2; ++i) rig_.Must(admin::PurgeDatabase(rig_.admin(), "acme", true));
    return AssessPool(Survey()).load.Total();
  };
  double before = erase_twice();
  rig_.machine(0).Kill();
  world_.RunFor(5s);
  EXPECT_NEAR(AssessPool(Survey()).load.Total() / before, 1, 0.05);

  rig_.Start(0);
  world_.RunFor(2 * kN);
  before = erase_twice();
  SlowTheWorker(0);
  EXPECT_NEAR(AssessPool(Survey()).load.Total() / before, 1, 0.05);
}

TEST_F(PoolEvents, AnErasureIsNotSetBackByLaterOnes) {
  Set(4 * kKiB, 24h);
  Load(256 * kKiB, 1024);
  world_.RunFor(1min);
  SlowTheWorker(static_cast<double>(rig_.Show("acme").Bytes()) / 7);
  const Instant first = world_.WallTime();
  for (int i = 0; i < 5; ++i) {
    rig_.Must(admin::PurgeDatabase(rig_.admin(), "acme", /*wait=*/false));
    world_.RunFor(2s);
  }
  EXPECT_GE(rig_.Show("acme").engine()->families[0].purged_through, first);
}

TEST_F(PoolEvents, ADroppedDatabasesJobGivesUpItsSlotAndItsFiles) {
  Set(kMiB, 24h);
  Load(kMiB);
  const pool::Worker& worker = SlowTheWorker(8 * kKiB);
  rig_.Must(admin::PurgeDatabase(rig_.admin(), "acme", false));
  world_.RunFor(1min);
  ASSERT_GT(worker.stats().running, 0);
  const Duration asked = world_.elapsed();
  rig_.Must(admin::DropDatabase(rig_.admin(), Rig::kDb));
  EXPECT_LT(world_.elapsed() - asked, 5s);
  EXPECT_EQ(worker.stats().running, 0);
  EXPECT_THAT(rig_.Search("vvvvvvvv"), IsEmpty());
}

TEST_F(PoolEvents, AMoveWaitsForAJobOfSeveralMinutes) {
  Set(kMiB, 24h);
  Load(kMiB);
  world_.RunFor(1min);
  const pool::Worker& worker = SlowTheWorker(4 * kKiB);
  rig_.Must(admin::PurgeDatabase(rig_.admin(), "acme", false));
  world_.RunFor(30s);
  rig_.Change([](catalog::Database& record) { std::swap(record.wanted[0], record.wanted[1]); });
  for (int i = 0; i < 400; ++i) {
    ASSERT_EQ(rig_.Do(2, {"INCR", "n"}), std::to_string(i + 1));
    world_.RunFor(1s);
  }
  EXPECT_EQ(rig_.Record().config.primary, "host-1");
  EXPECT_EQ(worker.stats().jobs_failed, 0);
}

TEST_F(PoolEvents, AMoveWaitsForAGapBetweenRewritesAndSoHoldsNoneBack) {
  Set(64 * kKiB);
  Load(kMiB);
  world_.RunFor(6 * kN);
  SlowTheWorker(TwiceTheLoad(kMiB));
  const Duration usual = WorstLateness(kN);
  for (int move = 0; move < 20; ++move) {
    rig_.Change([](catalog::Database& record) { std::swap(record.wanted[0], record.wanted[1]); });
    EXPECT_LT(WorstLateness(37s), usual + 2s);
    EXPECT_EQ(rig_.Record().config.primary, rig_.Record().wanted[0]);
  }
}

// Were they to keep their common deadline, the last would be half an interval late.
class BornTogether : public PoolEvents {
 protected:
  static constexpr std::size_t kBytes = 512 * kKiB;

  void ExpectOnTime(std::size_t databases = 1) {
    CapThePool(TwiceTheLoad(databases * rig_.Show("acme").Bytes()));
    EXPECT_LT(WorstLateness(3 * kN), kAllowed);
    EXPECT_GT(Slices(), 50);
  }
};

TEST_F(BornTogether, ByALoadInNoOrder) {
  Set(4 * kKiB);
  Load(kBytes, 2048);
  world_.RunFor(kN / 5);
  ExpectOnTime();
}

TEST_F(BornTogether, ByALoadInKeyOrder) {
  Set(4 * kKiB);
  for (std::size_t i = 0; i < 2048; ++i)
    ASSERT_EQ(rig_.Do(0, {"SET", fmt::format("{:05}", i), std::string(256, 'v')}), "OK");
  world_.RunFor(kN / 5);
  ExpectOnTime();
}

TEST_F(BornTogether, ByASmallerSliceSize) {
  Set(kMiB);
  Load(kBytes, 2048);
  world_.RunFor(6 * kN);
  Set(4 * kKiB);
  world_.RunFor(5s);
  ExpectOnTime();
}

TEST_F(BornTogether, FromATemplate) {
  Set(4 * kKiB);
  Load(kBytes, 2048);
  world_.RunFor(kN / 5);
  std::vector<admin::Created> created;
  rig_.Must(
      admin::CreateDatabases(rig_.admin(), {.names = {"a", "b", "c"}, .from = "acme"}, created));
  ExpectOnTime(4);
}

TEST_F(BornTogether, FromABackup) {
  Set(4 * kKiB);
  Load(kBytes, 2048);
  world_.RunFor(kN / 5);
  rig_.Must(admin::BackUp(rig_.admin(), "acme", rig_.desk().disk()));
  rig_.Must(admin::Restore(rig_.admin(), "copy", rig_.desk().disk(), std::nullopt));
  ExpectOnTime(2);
}

}  // namespace
}  // namespace neap::insight
