// replication/timing.h: the durations of replication, side by side because they depend on each
// other. Reads by lease are safe only if each grant outlasts its lease. The rest decides how soon a
// fault is noticed.
#pragma once

#include "base/time.h"
#include "clock/own_clock.h"

namespace neap::replication {

// ---- Confirming reads

// A heartbeat that reads wait for leaves at once on a link that has none under way. Otherwise it
// keeps this far behind the last, for each of those. So a near peer gets one at a time, and a
// distant one a few in each round trip.
inline constexpr Duration kBeatGap = 100us;
// A heartbeat may take this much longer than the last, and still bear out the time that came of
// that.
inline constexpr Duration kJitter = 20ms;
// A reply waits no longer for a time that slow heartbeats have put off.
inline constexpr Duration kClockPatience = 2s;
static_assert(kJitter < clock::kLeeway && kClockPatience <= clock::kDoubt);
// A desk's read that is not confirmed within this is run again on the loop.
inline constexpr Duration kConfirmPatience = 300ms;

// ---- Leases

// Each heartbeat asks for a lease, which its sender trusts from sending it. The follower that
// answers lets nobody else lead for AtMost(lease) from receiving it, which allows for clocks that
// run at different rates. These are the longest, which a host that has restarted must assume.
inline constexpr Duration kLease = 800ms;
inline constexpr Duration kGrant = 900ms;
static_assert(kLease < kGrant);

using clock::AtLeast;
using clock::AtMost;

// A dead primary's successor waits out the lease, so it is as short as the link allows: this, or
// so many of its round trips.
inline constexpr Duration kShortLease = 200ms;
inline constexpr int kTripsPerLease = 4;
// Requests renew a lease this often, and each tick does for a while after the last of them.
inline constexpr Duration kRenewal = kShortLease / 4;
inline constexpr Duration kBusyFor = 10s;
// What waits for a lease to end, or for the clocks to settle, looks this often for what else may
// have changed.
inline constexpr Duration kLeasePause = 10ms;
static_assert(kShortLease <= kLease && AtMost(kShortLease) > kShortLease);
static_assert(AtLeast(AtMost(kShortLease)) >= kShortLease && AtLeast(kGrant) >= kLease);

// ---- Noticing faults

// Silence is counted in ticks of the listener's own loop, so a host that was itself held up does
// not blame its peers.
inline constexpr Duration kTick = 100ms;
inline constexpr int kTicksPerPing = 3;
inline constexpr int kSilentTicks = 10;
inline constexpr Duration kSilence = kSilentTicks * kTick;
// A link that brings no newer reading of its peer's clock is dropped before a step is believed.
static_assert(2 * kSilence <= clock::kDoubt);
// A link that nothing uses is closed after this.
inline constexpr int kUnusedTicks = 50;

// A host whose commit or read has been stuck this long falls silent, so that others take over from
// it. Other calls get longer, since a sound disk may take seconds to list or free much.
inline constexpr Duration kLogStall = 3s;
inline constexpr Duration kBulkStall = 10s;

// How long an in-sync follower that can be heard may take to catch up before it is evicted.
inline constexpr Duration kCatchUp = 5s;

static_assert(kRenewal < kTick && 2 * kTick <= kShortLease && 2 * kTicksPerPing * kTick < kLease);
static_assert(kLease < kSilence && kSilence < kLogStall && kLogStall < kCatchUp);

// ---- Elections

// A primary that is alive, or was just elected, attaches within this.
inline constexpr Duration kFirstWait = 3 * kTick;
inline constexpr Duration kPollLimit = 500ms;
// A better candidate is left alone for this long. Polls would only hold its host up.
inline constexpr Duration kDeference = 5 * kTick;
// It gets this head start. It may never win, if it cannot reach the catalog.
inline constexpr Duration kHeadStart = 1s;
// Or this, when a whole fleet may be electing and no client is waiting.
inline constexpr Duration kCrowdedHeadStart = 10s;
// A replica that reaches nobody is probably the one cut off. The others should evict it first.
inline constexpr Duration kAlone = 10s;
static_assert(kPollLimit < kSilence && kFirstWait < kDeference && kDeference < kHeadStart);
static_assert(kAlone > kSilence + kCatchUp);

// ---- Membership

// An evicted follower must keep up for this long, and twice as long each time that it fails again.
inline constexpr Duration kFirstProbation = 250ms;
inline constexpr Duration kLongestProbation = 30s;
inline constexpr Duration kForgiveness = 1min;
// The preferred primary gets its database back once it has been sound for this long.
inline constexpr Duration kHeirSettled = 1s;
inline constexpr Duration kCatalogPause = 500ms;
static_assert(kFirstProbation < kLongestProbation && kLongestProbation < kForgiveness);

// ---- Requests

// A client's request ends within this, which is less than stock clients wait before they resend.
inline constexpr Duration kRequestLimit = 4s;
// One that needs a second machine's clock waits only if that has been unheard for less than this,
// as in a restart.
inline constexpr Duration kClockAwaited = 3s;
static_assert(kClockAwaited < kRequestLimit);
// A handover waits this long for the writes in flight. Any new write would have waited for them
// too.
inline constexpr Duration kDrainLimit = 2s;
// It then holds requests back for no longer, even if the catalog is slow to answer.
inline constexpr Duration kLongestPause = 1s;
// So that neither a handover nor a failover makes a request fail that had not been logged.
static_assert(kDrainLimit + kLongestPause < kRequestLimit);
static_assert(kSilence + kPollLimit + kHeadStart + kGrant < kRequestLimit);

}  // namespace neap::replication
