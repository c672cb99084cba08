// A fleet on machines so crowded that a handshake takes a good part of a second.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

class HandshakeStorm : public testing::Test {
 protected:
  static constexpr std::size_t kHosts = 40;

  HandshakeStorm() { world.RunFor(5s); }

  std::uint64_t DialsIn(Duration time) {
    std::uint64_t dials = 0;
    for (std::size_t host = 0; host < kHosts; ++host)
      dials -= fleet.machine(host).network().dials();
    world.RunFor(time);
    for (std::size_t host = 0; host < kHosts; ++host)
      dials += fleet.machine(host).network().dials();
    return dials;
  }

  Cluster fleet{kHosts};
  sim::World& world = fleet.world();
};

// Bug 17.61.
TEST_F(HandshakeStorm, DiesDown) {
  for (std::size_t host = 0; host < kHosts; ++host) {
    fleet.machine(host).network().conditions().handshake_cost = 250ms;
    fleet.machine(host).network().ResetConnections();
  }
  EXPECT_GT(DialsIn(20s), 5 * kHosts);
  const std::uint64_t later = DialsIn(20s);
  RecordProperty("later_dials", std::to_string(later));
  EXPECT_LT(later, 5 * kHosts);
}

// A link that is silent for a second is closed, though its host is only busy.
TEST_F(HandshakeStorm, StallsShouldBuyNoHandshakes) {
  for (std::size_t host = 0; host < kHosts; ++host) {
    sim::Runtime& runtime = fleet.machine(host).runtime();
    for (Duration at = world.random().Between(0s, 3s); at < 20s; at += 3s)
      world.timeline().After(at, [&runtime] { runtime.Work(1500ms); });
  }
  const std::uint64_t dials = DialsIn(20s);
  RecordProperty("dials", std::to_string(dials));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(dials, 5 * kHosts) << "bug 17.61", "bug 17.61");
}

}  // namespace
}  // namespace neap::host
