// replication/timing.h: the timeouts of replication, side by side because they depend on each
// other. Safety rests only on kLease < kGrant. The rest decides how soon a fault is noticed.
#pragma once

#include "base/time.h"

namespace neap::replication {

// A primary trusts a heartbeat for kLease from sending it. The backup that answered lets nobody
// else lead for kGrant from receiving it. The difference allows for clocks that run at different
// rates.
inline constexpr Duration kLease = 800ms;
inline constexpr Duration kGrant = 900ms;
static_assert(kLease < kGrant);

// While one clock counts `time`, another counts at least the first of these and at most the second.
constexpr Duration AtLeast(Duration time) { return time * (kLease / 1ms) / (kGrant / 1ms); }
constexpr Duration AtMost(Duration time) { return time * (kGrant / 1ms) / (kLease / 1ms) + 1us; }

// Silence is counted in ticks of the listener's own loop, so a host that was itself held up does
// not blame its peers.
inline constexpr Duration kTick = 100ms;
inline constexpr int kTicksPerPing = 3;
inline constexpr int kSilentTicks = 10;
inline constexpr Duration kSilence = kSilentTicks * kTick;

// A primary that is alive, or was just elected, attaches within this.
inline constexpr Duration kFirstWait = 3 * kTick;

// A host whose log has been stuck this long falls silent, so that others take over from it.
inline constexpr Duration kLogStall = 3s;

// How long an in-sync backup that can be heard may take to catch up before it is evicted.
inline constexpr Duration kCatchUp = 5s;

static_assert(kTicksPerPing * kTick * 2 < kLease && kSilence < kLogStall && kLogStall < kCatchUp);

// A client's request ends within this, which is less than stock clients wait before they resend.
inline constexpr Duration kRequestLimit = 4s;

}  // namespace neap::replication
