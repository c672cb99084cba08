// When a slice asks for its rewrite, if its oldest run will expire before the deadline.
#include <gtest/gtest.h>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

constexpr Duration kN = 240s;
constexpr std::size_t kTenants = 20;

// All at once, each writes 100 kB that live that long, and a little later a key that lasts.
std::vector<const Stored*> BeginTenants(Rig& rig, Duration life) {
  std::vector<const Stored*> tenants;
  while (tenants.size() < kTenants) {
    const Stored& db = *tenants.emplace_back(&rig.Create({.interval = kN}));
    EXPECT_TRUE(rig.Write(db, [&](Transaction& transaction) {
      for (int key = 0; key < 100; ++key) {
        transaction.Put(0, fmt::format("key{:03}", key), Noise(rig.world.random(), 1000),
                        std::chrono::floor<Expiry::duration>(transaction.now() + life));
      }
    }));
    rig.Flush(db);
  }
  rig.world.RunFor(kN / 20);
  for (const Stored* db : tenants) {
    EXPECT_TRUE(rig.world.Run(rig.Put(*db, "key050", "lasting")));
    rig.Flush(*db);
  }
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
  for (const Stored* db : tenants)
    EXPECT_LT(rig.world.WallTime() - *PurgedThrough(db->manifest), kN);
}

}  // namespace
}  // namespace neap::engine
