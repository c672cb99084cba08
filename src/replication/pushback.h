// replication/pushback.h: how a host whose replicas take too much memory slows their writers.
//
// Each primary keeps to its own host's budget, but any number of them may have their followers on
// one host. That host tells them how full it is, and they go by the rule for their own memory.
#pragma once

#include <map>

#include "engine/memory_budget.h"
#include "rpc/channel.h"

namespace neap::replication {

// From format 7, over each link that it follows by: at every tick while it is past its limit,
// whenever it has filled by a step, and once more at the end. A small host also begins each link
// with one, so that its limit is known.
struct ShortOfMemory {
  static constexpr rpc::Type kType = 127;
  engine::Fullness fullness;
};

// What one loop's primaries have heard.
class Pushback {
 public:
  // The channel is only a name. Null stands for this host.
  void Hear(const rpc::Channel* from, const engine::Fullness& fullness, Uptime now);

  [[nodiscard]] bool empty() const { return heard_.empty(); }
  // The last that it gave, however long ago. SIZE_MAX if it gave none.
  [[nodiscard]] std::size_t LimitOf(const rpc::Channel* from) const;
  // See Fullness::PressureOn.
  [[nodiscard]] double PressureOn(const rpc::Channel* from, std::size_t bytes, Uptime now) const;

 private:
  struct Word {
    engine::Fullness fullness;
    Uptime until;
  };

  std::map<const rpc::Channel*, Word> heard_;
};

}  // namespace neap::replication
