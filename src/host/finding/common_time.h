// host/finding/common_time.h: the time by which an old password ends, at a host whose clock may be
// wrong.
//
// One clock at most is wrong, so the middle of three is right. The others are those of any two
// machines that this host has links to. With only two, the time that has passed since there were
// three decides between them.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "replication/context.h"

namespace neap::host {

class CommonTime {
 public:
  explicit CommonTime(replication::Context& context) : context_(context) {}

  // Where nothing can decide, it takes the later time, so that no old password lasts too long.
  [[nodiscard]] Instant Now() const;
  // Whether three clocks have shown that this time has passed.
  [[nodiscard]] bool HasPassed(Instant time) const { return agreed_ && time <= agreed_->time; }
  // Dials other hosts, these first, unless enough clocks are to hand. Their links stay up a while.
  Task<> Consult(std::vector<NodeName> hosts);

 private:
  struct Agreed {
    Instant time;
    Uptime at;
    std::map<NodeName, Uptime> peers_at;  // By their own times since boot.
  };

  // Its own and up to two more, in order.
  [[nodiscard]] std::vector<Instant> Clocks() const;
  bool Agree();
  [[nodiscard]] Instant Reckon(const Agreed& agreed) const;
  [[nodiscard]] std::vector<NodeName> Choose(std::vector<NodeName> hosts) const;
  Task<> Release();

  replication::Context& context_;
  std::optional<Agreed> agreed_;
  Uptime dial_after_{};
  Semaphore consulting_{1};
  std::map<NodeName, std::shared_ptr<replication::Link>> held_;
  Uptime hold_until_{};
  Scope releasing_;
};

}  // namespace neap::host
