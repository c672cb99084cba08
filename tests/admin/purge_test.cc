#include "base/rare.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

// The followers fetch a merge's output before the primary learns that a rewrite took its inputs.
TEST(Purge, DoesNotWaitForTheOutputOfAMergeThatItOvertook) {
  const auto& overtaken = rare_count<"engine: merge overtaken">;
  const std::uint64_t before = overtaken;
  Rig rig;
  rig.Change([](catalog::Database& record) {
    record.settings.interval = 24h;
    record.settings.slice_bytes = 64 * kKiB;
  });
  rig.worker().runtime().Pause();
  for (int flushes = 0; flushes < 8; ++flushes) {
    rig.Fill(0, Rig::kKeys, "value");
    rig.Must(rig.admin().Call("host-0", host::Scour{Rig::kDb}, 1min));
  }
  // A merge soon gives up on a silent worker, so the purge comes just after a new one has begun.
  const auto merging = [&] {
    return rig.replica(0).primary()->engine()->Report().merges_running > 0;
  };
  ASSERT_TRUE(rig.world().RunUntil([&] { return !merging(); }));
  ASSERT_TRUE(rig.world().RunUntil(merging));
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/false));
  rig.world().RunFor(10ms);
  rig.worker().runtime().Resume();
  ASSERT_TRUE(rig.world().RunUntil([&] { return overtaken > before; }));

  const Duration asked = rig.world().elapsed();
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  EXPECT_LT(rig.world().elapsed() - asked, 5s);
}

}  // namespace
}  // namespace neap::admin
