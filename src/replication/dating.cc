#include "replication/dating.h"

#include <algorithm>

#include "base/rare.h"
#include "replication/timing.h"
#include "replication/witnesses.h"

namespace neap::replication {
namespace {

clock::Reading OwnClock(Context& context) {
  return context.links.clock().Read(context.runtime.Now(), context.runtime.WallTime());
}

// No clock gives two readings for longer than clock::kDoubt after its last step.
bool AnyLeapIsDoubted(Context& context, const Followers& followers) {
  const auto doubts = [](const clock::Reading& clock) { return clock.earliest < clock.latest; };
  const Witnesses others = followers.OtherClocks(context.runtime.Now());
  return doubts(OwnClock(context)) || std::ranges::any_of(others.links(), [&](const Link* link) {
           return doubts(link->sample().clock);
         });
}

}  // namespace

bool Dating::Archived() const {
  const std::optional<catalog::Archive>& archive = context.directory.settings().archive;
  return archive && !archive->state.off_since && !store.record().archiving.state.off_since;
}

bool Dating::MayLag() const {
  const Instant wall = context.runtime.WallTime();
  const Instant least = context.commons.arbiter.CorrectOwn({wall, wall}).latest - clock::kTolerance;
  // The first is enough for a busy database, and costs less.
  return store.setback().TimeOfDay(store.history().time()) < least &&
         store.setback().TimeOfDay(clock.Now()) < least;
}

Task<> Dating::Await() const {
  Rare<"replication: an entry waited for the time to catch up">();
  for (;; co_await io::Sleep(context.runtime, kLeasePause)) {
    const bool doubted = AnyLeapIsDoubted(context, followers);
    // Even a primary that reads by lease needs fresh readings for this.
    const Beat mark = context.commons.last_beat + 1;
    const clock::Premise premise{ReadClocks(context.runtime),
                                 store.setback().TimeOfDay(clock.Now()) + clock::kTolerance};
    confirmations.Ask(mark);
    if (co_await confirmations.AskClocks(mark, premise)) co_return;
    while (!confirmations.Answered(mark)) co_await confirmations.advanced().Wait();
    if (!MayLag() || (!doubted && !AnyLeapIsDoubted(context, followers))) co_return;
  }
}

}  // namespace neap::replication
