#include "host/routing/looks.h"

#include <algorithm>
#include <vector>

#include "base/rare.h"
#include "redis/attendance.h"

namespace neap::host {
namespace {

using replication::Link;
using Clocks = std::vector<std::shared_ptr<Link>>;

// For each clock that usually answers within half of this.
constexpr Duration kClockPatience = 100ms;

// Every link is told.
Uptime LastLeap(const replication::Links& links) {
  return links.all().empty() ? Uptime::min() : links.all().begin()->second->leapt();
}

// A link shows only the standstills since it was first answered. The neighbours' are always kept,
// and the nearest of the others serves unless it is new.
Clocks ClocksToAsk(const replication::Commons& commons) {
  const Uptime old = commons.services.runtime.Now() - redis::kBacklog - redis::kHeldUp;
  const auto rank = [old](const Link& link) {
    return std::pair(link.down_since() > old, link.least_trip());
  };
  std::shared_ptr<Link> nearest;
  for (const auto& [peer, link] : commons.links.all()) {
    if (link->channel() == nullptr || (nearest && rank(*nearest) <= rank(*link))) continue;
    if (!commons.links.SharesOurClock(*link)) nearest = link;
  }
  Clocks clocks;
  std::ranges::copy_if(commons.neighbours.links(), std::back_inserter(clocks),
                       [](const auto& link) { return link->answered_beat() > 0; });
  if (nearest && (clocks.empty() || nearest->down_since() <= old) &&
      std::ranges::count(clocks, nearest) == 0) {
    clocks.push_back(std::move(nearest));
  }
  return clocks;
}

// One that has just stepped may have stood still along with this host's, so it needs a second.
bool Heard(const Clocks& clocks, Uptime asked_after) {
  std::size_t heard = 0;
  for (const auto& link : clocks) {
    const clock::Sample& sample = link->sample();
    if (sample.asked > asked_after) heard += sample.clock.earliest < sample.clock.latest ? 1 : 2;
  }
  return heard >= std::min<std::size_t>(clocks.size(), 2);
}

// Those that have answered may all have stood still too. A peer hangs up on a host that has.
bool AnyIsDue(const Clocks& clocks, Uptime asked_after, Uptime now) {
  return now < asked_after + kClockPatience &&
         std::ranges::any_of(
             clocks,
             [&](const auto& link) {
               const bool alive = link->channel() != nullptr ||
                                  (!link->refused() && link->down_since() + redis::kBacklog > now);
               return alive && 2 * link->least_trip() <= kClockPatience &&
                      link->sample().asked <= asked_after;
             });
}

Task<> Relay(Signal& from, Signal& to) {
  for (;; to.NotifyAll()) co_await from.Wait();
}

}  // namespace

// Not one that is late already, whose next requests would then be late too.
void NoteStandstill(const replication::Context& context, redis::Caller& caller) {
  const Uptime leapt = LastLeap(context.links);
  if (leapt == Uptime::min()) return;
  const Uptime since = caller.waiting_since();
  const bool late = context.runtime.Now() - since >= redis::kHeldUp;
  if (!late && since < leapt + redis::kBacklog) caller.OnLostTime();
}

// The wall clock steps forward as a machine wakes, and that is doubted for a while.
Uptime ForwardedSince(replication::Context& context, Uptime heard, Duration began) {
  const Uptime since = heard + began;
  const Instant wall = context.runtime.WallTime();
  const bool stepped = context.links.clock().Read(context.runtime.Now(), wall).earliest < wall;
  const bool leapt = LastLeap(context.links) >= std::min(heard, since);
  return stepped || leapt ? since - redis::kHeldUp : since;
}

Uptime YoungUntil(redis::Caller& caller) { return caller.waiting_since() + redis::kHeldUp; }

bool IsDated(const replication::Context& context, redis::Caller& caller) {
  return caller.dated() && caller.waiting_since() >= LastLeap(context.links) + redis::kBacklog;
}

void AskClocks(replication::Commons& commons) {
  for (const auto& link : ClocksToAsk(commons)) link->Want(commons.last_beat + 1);
}

Task<bool> AwaitClocks(replication::Commons& commons, Uptime asked_after, Uptime limit) {
  io::Runtime& runtime = commons.services.runtime;
  const Clocks clocks = ClocksToAsk(commons);
  Signal answered;
  Scope relays;
  for (const auto& link : clocks) relays.Spawn(Relay(link->renewed(), answered));
  while (runtime.Now() < limit && commons.links.ExpectsAnotherClock()) {
    Uptime until = limit;
    if (Heard(clocks, asked_after)) {
      if (!AnyIsDue(clocks, asked_after, runtime.Now())) break;
      until = std::min(limit, asked_after + kClockPatience);
    }
    Rare<"host: the write of a client that has ended waits for another clock">();
    for (const auto& link : clocks) {
      if (link->sample().asked <= asked_after) link->Want(commons.last_beat + 1);
    }
    co_await io::WaitAtMost(runtime, until - runtime.Now(), answered);
  }
  co_return !commons.links.ExpectsAnotherClock() || Heard(clocks, asked_after);
}

Task<> DateByOlderLinks(replication::Context& context, redis::Caller& caller) {
  co_await AwaitClocks(context.commons, context.runtime.Now(), YoungUntil(caller));
  NoteStandstill(context, caller);
}

bool Arrival::StoodStillSince() const {
  const Duration counted = context_.runtime.Now() - at_;
  return context_.runtime.WallTime() - by_wall_ >= counted + redis::kLeastStall ||
         LastLeap(context_.links) > at_;
}

}  // namespace neap::host
