// rpc/dial_pacing.h: paces a loop's dials, so that no call's time runs out behind its own
// handshakes.
#pragma once

#include "rpc/dialer.h"

namespace neap::rpc {

// `turns` has one permit, and is shared by all who call through the dialer.
inline Task<> AwaitTurnToDial(io::Runtime& runtime, const Dialer& dialer, Semaphore& turns,
                              Peer peer) {
  // A turn of the loop takes a step of some handshake if any is waiting, and one has fewer steps
  // than this. So they end as fast as they begin, however slow this machine is. An idle turn costs
  // nothing.
  constexpr int kTurnsPerDial = 4;
  if (dialer.IsOpen(peer)) co_return;
  const Semaphore::Permit turn = co_await turns.Acquire();
  for (int taken = 0; taken < kTurnsPerDial && !dialer.IsOpen(peer); ++taken)
    co_await io::Yield(runtime);
}

}  // namespace neap::rpc
