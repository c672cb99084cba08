// What a restart of the fleet asks of the store.
#include <gtest/gtest-spi.h>

#include "tests/archive/rig.h"

namespace neap::archive {
namespace {

TEST(ArchiveRestart, AnIdleDatabaseShouldNotAskAtOnce) {
  Rig rig;
  rig.RewriteSeldom();
  ASSERT_TRUE(rig.TurnOn());
  rig.FillAndArchive("idle");
  rig.world().RunFor(2 * Rig::kKeep);
  const auto requests_in = [&](Duration time) {
    const std::uint64_t before = rig.bucket.requests;
    rig.world().RunFor(time);
    return rig.bucket.requests - before;
  };
  const std::uint64_t usual = requests_in(5s);

  for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).LosePower();
  for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.Restart(host);
  const std::uint64_t requests = requests_in(5s);
  testing::Test::RecordProperty("usual", std::to_string(usual));
  testing::Test::RecordProperty("requests", std::to_string(requests));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(requests, usual) << "bug 16.173", "bug 16.173");
}

}  // namespace
}  // namespace neap::archive
