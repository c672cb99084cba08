// host/backlogs.h: finds this host's links that are too narrow for what they are given, and whose
// end of them is.
//
// Only the sender has the queue, so a host can't see for itself that the way to it has narrowed.
// And an idle link is quick however narrow, so a link is compared only with those that carry about
// as much. If one of those is quick, the queue is the peer's fault, and the peer is told. What they
// all have in common is this host's.
#pragma once

#include <map>
#include <optional>

#include "host/gauge.h"
#include "replication/context.h"

namespace neap::host {

class Backlogs {
 public:
  explicit Backlogs(replication::Context& context) : context_(context) {}

  // Call several times a second. `lateness` is that of this host's loop. A host that is `ailing`
  // blames nobody.
  void Sample(Duration lateness, bool ailing);
  void Stop() { queues_.clear(); }
  // A peer's writes wait this long in its link to this host.
  void OnBlamed(Duration wait);

  // What this host's end of its links adds to a write.
  [[nodiscard]] Duration drag() const;

 private:
  struct Queue {
    Gauge wait;
    Uptime sampled;
    std::uint64_t carried_bytes = 0;
    double bytes_per_s = 0;            // A moving mean.
    std::optional<Duration> lateness;  // Of the peer's loop, once it has been asked.
    Duration blame{};
    Scope telling;
  };

  void Measure(Queue& queue, const replication::Link& link) const;
  [[nodiscard]] Duration DragOf(const Queue& queue, Duration lateness) const;
  Task<> Tell(NodeName peer, Queue& queue);

  replication::Context& context_;
  std::map<NodeName, Queue> queues_;
  Duration common_{};
  Duration blamed_{};
  Uptime blamed_until_{};
};

}  // namespace neap::host
