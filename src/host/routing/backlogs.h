// host/routing/backlogs.h: finds this host's links that are too narrow for what they are given, and
// whose end of them is.
//
// Only the sender has the queue, so a host can't see for itself that the way to it has narrowed.
// And an idle link is quick however narrow, so a link is compared only with those that carry about
// as much. If one of those is quick, the queue is the peer's fault, and the peer is told. What they
// all have in common is this host's, unless a trial shows that its peers could carry that load no
// better.
#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "host/health/gauge.h"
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
  // How much longer than a sound link it takes to send this much. Nothing if the peer is gone.
  Task<Duration> TimeSending(NodeName peer, std::uint64_t bytes);

  // What this host's end of its links adds to a write.
  [[nodiscard]] Duration drag() const { return std::max(common_, blamed()); }
  // Only on the way in.
  [[nodiscard]] Duration blamed() const;
  // It has lately had a queue that would follow its databases, as far as it knows.
  [[nodiscard]] bool excused() const { return context_.runtime.Now() < excused_until_; }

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
  Task<> TryPeers(NodeName one, NodeName other);
  Task<bool> TooNarrow(NodeName from, NodeName to);

  replication::Context& context_;
  std::map<NodeName, Queue> queues_;
  Duration common_{};
  Duration blamed_{};
  Uptime blamed_until_{};
  Uptime peers_wider_until_{};
  Uptime excused_until_{};
  Scope trying_;
};

}  // namespace neap::host
