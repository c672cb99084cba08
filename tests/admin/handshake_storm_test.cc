// A fleet on machines so crowded that a handshake takes a good part of a second.
#include <gtest/gtest.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

// Bug 17.61.
TEST(HandshakeStorm, DiesDown) {
  constexpr std::size_t kHosts = 40;
  Cluster fleet(kHosts);
  fleet.world().RunFor(5s);
  const auto dials_in = [&](Duration time) {
    std::uint64_t dials = 0;
    for (std::size_t host = 0; host < kHosts; ++host)
      dials -= fleet.machine(host).network().dials();
    fleet.world().RunFor(time);
    for (std::size_t host = 0; host < kHosts; ++host)
      dials += fleet.machine(host).network().dials();
    return dials;
  };
  for (std::size_t host = 0; host < kHosts; ++host) {
    fleet.machine(host).network().conditions().handshake_cost = 250ms;
    fleet.machine(host).network().ResetConnections();
  }
  EXPECT_GT(dials_in(20s), 5 * kHosts);
  const std::uint64_t later = dials_in(20s);
  RecordProperty("later_dials", std::to_string(later));
  EXPECT_LT(later, 5 * kHosts);
}

}  // namespace
}  // namespace neap::host
