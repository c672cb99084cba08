// host/common_time.h: the time by which an old password ends, at a host whose clock may be wrong.
//
// One clock at most is wrong, so the middle of three is right. The others are those of any two
// machines that this host has links to.
#pragma once

#include <optional>
#include <vector>

#include "replication/context.h"

namespace neap::host {

class CommonTime {
 public:
  explicit CommonTime(replication::Context& context) : context_(context) {}

  // With too few clocks to hand, it goes on from what they last agreed. Failing that, it takes the
  // later of two.
  [[nodiscard]] Instant Now() const;
  // Dials other hosts, these first, unless enough clocks have been heard lately.
  Task<> Consult(std::vector<NodeName> hosts);

 private:
  struct Agreed {
    Instant time;
    Uptime at;
  };

  // Its own and up to two more, in order.
  [[nodiscard]] std::vector<Instant> Clocks() const;
  bool Agree();

  replication::Context& context_;
  std::optional<Agreed> agreed_;
  Uptime dial_after_{};
  Semaphore consulting_{1};
};

}  // namespace neap::host
