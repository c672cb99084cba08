#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

TEST(Move, AnHeirThatHearsFirstDoesNotWaitOutTheLease) {
  Rig rig;
  rig.world().RunFor(5s);
  rig.machine(0).consensus().conditions().latency = {30ms, 31ms};
  rig.machine(0).consensus().conditions().watch_lag = {30ms, 31ms};
  rig.Change([](catalog::Database& record) { std::swap(record.wanted[0], record.wanted[1]); });
  Duration longest{};
  for (const Duration end = rig.world().elapsed() + 2s; rig.world().elapsed() < end;) {
    const Duration sent = rig.world().elapsed();
    ASSERT_EQ(rig.Do(2, {"SET", "key", "value"}), "OK");
    longest = std::max(longest, rig.world().elapsed() - sent);
  }
  EXPECT_EQ(rig.Record().config.primary, "host-1");
  EXPECT_LT(longest, 200ms);
}

}  // namespace
}  // namespace neap::admin
