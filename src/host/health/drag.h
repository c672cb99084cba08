// host/health/drag.h: what hosts tell each other of how slow they are, and what counts. See gait.h.
#pragma once

#include <algorithm>

#include "base/units.h"
#include "rpc/channel.h"

namespace neap::host {

struct AskDrag {
  static constexpr rpc::Type kType = 82;
  // The call ends sooner if its link falls silent. The slowest answers matter most.
  static constexpr Duration kLimit = 1min;
  struct Reply {
    static constexpr bool kAdvisory = true;

    Duration
        drag{};  // The most of the last few seconds, since that from lost packets comes and goes.
    Duration lateness{};  // Of its loop.
    Duration worst_lateness{};
    io::Stream::Packets packets;  // On this link, since only a sender can count its losses.
  };
  bool busy = false;      // The caller has tenants, so the callee should keep measuring.
  bool strained = false;  // The caller's loop is late, so both should try their processors.

  static constexpr std::size_t kFieldsInV4 = 2;
  static constexpr bool kAdvisory = true;

  Duration backlog{};  // Of the caller's link, as far as it is the callee's fault. See backlogs.h.
  // If set, the callee sends that much padding to that host, and its reply's drag is that of this.
  std::uint64_t trial_bytes = 0;
  NodeName trial_with;
  Bytes padding;
};

// Less is within what a busy machine does by itself, and not worth a copy.
inline constexpr Duration kLeastDrag = 40ms;
// What is timed on a loop may wait for the end of one turn, and for its place in the next.
inline constexpr int kTurnsWaited = 2;
// What a peer said outlasts a link that is dropped and dialled anew.
inline constexpr Duration kWordLasts = 3s;

[[nodiscard]] inline Duration Beyond(Duration taken, Duration excused) {
  return std::max(taken - excused, 0us);
}

// A disk or a link that carries 20 MiB a second is not slow, however long its queue.
[[nodiscard]] inline Duration TimeToCarry(double bytes) { return Scale(1s, bytes / (20 * kMiB)); }

}  // namespace neap::host
