// When a slice asks for its rewrite, if its oldest run will expire before the deadline.
#include <gtest/gtest.h>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

constexpr Duration kN = 240s;
constexpr std::size_t kTenants = 20;

// One run, of values of 1 kB.
void Load(Rig& rig, const Stored& db, int keys, std::optional<Duration> life) {
  EXPECT_TRUE(rig.Write(db, [&](Transaction& transaction) {
    std::optional<Expiry> expiry;
    if (life) expiry = std::chrono::floor<Expiry::duration>(transaction.now() + *life);
    for (int key = 0; key < keys; ++key)
      transaction.Put(0, fmt::format("key{:05}", key), Noise(rig.world.random(), 1000), expiry);
  }));
  rig.Flush(db);
}

// All at once, each writes 100 kB that live that long, and a little later one more key.
std::vector<const Stored*> BeginTenants(Rig& rig, Duration life) {
  std::vector<const Stored*> tenants;
  while (tenants.size() < kTenants)
    Load(rig, *tenants.emplace_back(&rig.Create({.interval = kN})), 100, life);
  rig.world.RunFor(kN / 20);
  for (const Stored* db : tenants) Load(rig, *db, 1, life);
  return tenants;
}

// Nothing drops so small a database's expired runs, so it will need its rewrite after all.
TEST(ExpiringRuns, DoNotKeepSmallDatabasesInTheirHerd) {
  Rig rig({});
  const Instant began = rig.world.WallTime();
  BeginTenants(rig, kN * 7 / 10);
  rig.world.RunFor(kN);
  ASSERT_GE(rig.rewrites.size(), kTenants);
  const auto at_the_deadline = [&](const schedule::Rewrite& rewrite) {
    return abs(rewrite.asked - (began + kN)) < kN / 100;
  };
  EXPECT_LT(std::ranges::count_if(rig.rewrites, at_the_deadline), kTenants / 4);
}

// The run would leave in the closed hours, and the next deadline would come before they end.
TEST(ExpiringRuns, DoNotPutARewriteOffUntilThePoolHasClosed) {
  constexpr Duration kHour = kN / 24;
  Rig rig({.memory = {.flush_bytes = 256 * kKiB}});
  const auto clock = std::make_shared<const schedule::PoolClock>(
      schedule::PoolClock::For({.from_minute = 8 * 60, .until_minute = 18 * 60, .day = kN})
          .value());
  rig.shared().pool_clock = clock;
  const Instant closing = clock->Next(rig.world.WallTime() + kN).first;
  rig.world.RunFor(closing + kHour - rig.world.WallTime());
  const std::vector<const Stored*> tenants = BeginTenants(rig, kN - (kHour / 2));

  rig.world.RunFor(closing + kN - rig.world.WallTime());
  rig.StopPool();
  rig.world.RunFor(10 * kHour);
  const Instant now = rig.world.WallTime();
  for (const Stored* db : tenants) EXPECT_LT(now - PurgedThrough(db->manifest).value_or(now), kN);
}

// The run above would need a long job, just after the one below had left.
TEST(ExpiringRuns, DoNotPutOffTheCuttingOfWhatOutlivesThem) {
  constexpr std::uint64_t kCap = 100 * kKiB;
  for (const std::optional<Duration> life : {std::optional<Duration>(), std::optional(2 * kN)}) {
    Rig rig({.memory = {.flush_bytes = 16 * kMiB}});
    rig.shared().worker_bytes_per_s = kCap;
    for (const std::size_t worker : {0, 1}) rig.StartWorker(worker, kCap);
    const Stored& db = rig.Create({.interval = kN});
    Load(rig, db, 1100, kN * 95 / 100);
    rig.world.RunFor(1s);
    Load(rig, db, 8000, life);
    Duration worst{};
    for (Duration left = kN * 3 / 2; left > 0s; left -= 1s) {
      rig.world.RunFor(1s);
      worst = std::max(worst, rig.world.WallTime() - *PurgedThrough(db.manifest) - kN);
    }
    EXPECT_LT(worst, schedule::Allowance(kN));
  }
}

// The job takes 12 s, and would take 36 s on a crowded worker. Its inputs have 35 s left.
TEST(ExpiringRuns, ThatOutliveTheDeadlineKeepNoJobFromAnIdlePool) {
  constexpr std::uint64_t kCap = 100 * kKiB;
  Rig rig({.memory = {.flush_bytes = 16 * kMiB}});
  rig.shared().worker_bytes_per_s = kCap;
  rig.StopPool();
  const Stored& db = rig.Create({.interval = kN});
  Load(rig, db, 1230, kN + 30s);
  const Instant loaded = *PurgedThrough(db.manifest);
  rig.world.RunFor(kN - 5s);
  for (const std::size_t worker : {0, 1}) rig.StartWorker(worker, kCap);
  rig.world.RunFor(5s + schedule::Allowance(kN));
  EXPECT_GT(PurgedThrough(db.manifest), loaded);
}

}  // namespace
}  // namespace neap::engine
