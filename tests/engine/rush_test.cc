// A rewrite that the pool refuses in a rush keeps its inputs, and asks again.
#include <gtest/gtest.h>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

class Rush : public testing::Test {
 protected:
  // At an interval of a week, the wait after a refusal is ten minutes or more.
  Rush() {
    EXPECT_TRUE(rig_.Write(db_, [&](Transaction& transaction) {
      for (int key = 0; key < 5000; ++key) {
        transaction.Put(0, fmt::format("key{:06}", key), Noise(rig_.world.random(), 1000), {});
      }
    }));
    rig_.Flush(db_);
    rig_.world.RunFor(1min);

    // A rewrite waits far longer for its edit than for the pool.
    const Counters& counters = rig_.shared().counters;
    const std::uint64_t rewrites = counters.rewrites;
    Semaphore::Permit hold = rig_.world.Run(rig_.copy(db_).HoldEdits());
    RunUntil([&] { return rig_.engine(db_).Report().rewrites_running > 0; });
    rig_.world.RunFor(1s);
    hold.reset();
    RunUntil([&] { return counters.rewrites > rewrites; });

    // The next ones fill the worker, which finishes none for hours.
    const std::uint64_t refused = counters.jobs_refused;
    RestartWorker(1);
    RunUntil([&] { return counters.jobs_refused > refused; });
  }

  void RunUntil(const std::function<bool()>& done) {
    for (Duration waited{}; waited < db_.settings.interval && !done(); waited += 1s) {
      rig_.world.RunFor(1s);
    }
    EXPECT_TRUE(done());
  }
  void RestartWorker(std::uint64_t rate_bytes_per_s) {
    rig_.StopWorker(0);
    rig_.StartWorker(0, rate_bytes_per_s);
  }

  Rig rig_{{.workers = 1, .worker_limits = {1, 1}}};
  Stored& db_ = rig_.Create({.interval = 168h, .slice_bytes = 16 * kKiB});
};

TEST_F(Rush, AnErasureDoesNotWaitLongForIt) {
  RestartWorker(0);
  db_.settings.purge_before = rig_.world.WallTime();
  rig_.engine(db_).OnSettings();
  rig_.world.RunFor(2min);
  EXPECT_GE(PurgedThrough(db_.manifest), db_.settings.purge_before);
}

TEST_F(Rush, ItDoesNotStartOnceThePoolIsPaused) {
  rig_.shared().pool_paused = true;
  rig_.engine(db_).OnSettings();
  RestartWorker(0);
  rig_.world.RunFor(1min);
  const std::uint64_t rewrites = rig_.shared().counters.rewrites;
  rig_.world.RunFor(3h);
  EXPECT_EQ(rig_.shared().counters.rewrites, rewrites);
}

}  // namespace
}  // namespace neap::engine
