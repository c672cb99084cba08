#include "schedule/catch_up.h"

#include <algorithm>
#include <cmath>

#include "base/random.h"

namespace neap::schedule {
namespace {

// In intervals. A pool of twice the average load clears a whole fleet in a half: this leaves it
// room.
constexpr double kLongestWindow = 0.57;
constexpr double kShortestWindow = 0.03;
constexpr double kWindowPerOutage = 1.5;
// What is missed by m waits this many m, which adds 0.75 to the usual load.
constexpr double kMirror = kLongestWindow / (1 - kLongestWindow);
// Oldest first, they add this much.
constexpr double kInOrderRate = 0.9;
// Drifting slices go at up to this rate once those that were not missed have gone, and beside them
// at no less than this. Most databases take an outage for longer than it was, so both lean late.
constexpr double kAfterTheUnmissed = 2.15;
constexpr double kBesideTheUnmissed = 0.2;
// Further outages put the first end off by at most this many times the time between two starts. So
// the more often a database restarts, the less that can delay it.
constexpr int kPutOffPerStart = 5;
// After a change of interval, slices go to their new phases over this many cycles. A cut leaves the
// pool less room.
constexpr int kLots = 3;
constexpr int kLotsAfterACut = 8;
// Any large number draws those lots evenly from the phases.
constexpr double kShuffle = 7919;

// Slices that were not missed fill the start of the window. Those at their phases leave them room
// by themselves, since the places that come round then are not theirs. The others have to be moved.
Duration MakeRoom(const CatchUp& catch_up, const Timeline& time, Duration wait) {
  const double start = ToSeconds(catch_up.attended);
  const double window = ToSeconds(catch_up.window);
  const double missed = ToSeconds(time.cycle()) - start;
  const double ahead = missed * ToSeconds(wait) / window;
  const double in_start =
      std::max(missed - (kAfterTheUnmissed * (window - start)), kBesideTheUnmissed * start);
  if (ahead < in_start) return Scale(1s, start * ahead / in_start);
  return Scale(1s, std::lerp(start, window, (ahead - in_start) / (missed - in_start)));
}

// A slice whose place comes round soon enough just waits for it. The others missed theirs lately,
// and mirror that into the same stretch. Since places are even, so are the waits.
Duration WaitIn(const CatchUp& catch_up, const Timeline& time, Straggler slice, bool mirror) {
  const Duration since = (slice.since_place % time.cycle() + time.cycle()) % time.cycle();
  Duration wait = time.cycle() - since;
  if (mirror) wait = std::min(wait, Scale(since, kMirror));
  if (slice.adrift && catch_up.attended > 0s && !catch_up.in_order)
    wait = MakeRoom(catch_up, time, wait);
  if (catch_up.in_order) wait = catch_up.window - Scale(slice.since_trigger, 1 / kInOrderRate);
  if (wait >= 0s && wait <= catch_up.window) return wait;
  return Scale(catch_up.window, Random(since.count()).Fraction());
}

Duration WindowFor(const Timeline& time, Duration outage) {
  return std::min(Scale(time.cycle(), kShortestWindow) + Scale(outage, kWindowPerOutage),
                  Scale(time.cycle(), kLongestWindow));
}

}  // namespace

CatchUp BeginCatchUp(const Timeline& time, Instant now, Duration outage, bool in_order,
                     std::optional<Duration> at_most) {
  const Duration window = Scale(outage, 1 / kInOrderRate);
  if (in_order && window < Scale(time.cycle(), kLongestWindow)) return {now, window, true};
  CatchUp catch_up{now, WindowFor(time, outage)};
  if (at_most && IsLong(catch_up, time)) {
    const Duration likely = outage + ((*at_most - outage) / 2);
    catch_up.attended = std::clamp(time.cycle() - likely, Duration{}, catch_up.window);
  }
  return catch_up;
}

CatchUp BeginChange(const Timeline& time, Instant now, Duration cut) {
  const Duration lost = time.In(now) - time.In(now - std::max(cut, Duration{}));
  return {now, std::min(Scale(lost, 1 / kInOrderRate), Scale(time.cycle(), kLongestWindow)), true};
}

Duration CutBy(const CatchUp& change) { return Scale(change.window, kInOrderRate); }

void CatchUpOn(CatchUps& catch_ups, const Timeline& time, Instant left, Instant now,
               Duration outage) {
  const CatchUp last = catch_ups.back();
  CatchUp next{now, Rest(last, time, now), last.in_order};
  if (outage > Scale(time.cycle(), kNegligibleOutage)) {
    // For the second outage the window stands still. After more, the phases that they skipped need
    // room.
    const Duration open = std::max(time.In(left) - time.In(last.returned), Duration{});
    const Duration limit = Rest(catch_ups.front(), time, now) + kPutOffPerStart * (open + outage);
    // One more outage like this must not cover the end, and leave all the rest to one moment.
    const Duration safe = std::min(limit, std::max(limit - outage, open));
    next.window = catch_ups.size() > 1 ? std::max(next.window, safe)
                                       : std::max(WindowFor(time, outage), next.window + outage);
    next.in_order = false;
  }
  next.window = std::min(next.window, Scale(time.cycle(), kLongestWindow));
  if (next.window <= 0s) return;
  catch_ups.resize(1);
  catch_ups.push_back(next);
}

bool IsLong(const CatchUp& catch_up, const Timeline& time) {
  return catch_up.window >= Scale(time.cycle(), kLongestWindow);
}

Duration Wait(std::span<const CatchUp> catch_ups, const Timeline& time, Straggler slice) {
  const CatchUp& first = catch_ups.front();
  const CatchUp& last = catch_ups.back();
  const Duration elapsed = time.In(last.returned) - time.In(first.returned);
  if (elapsed + last.window == first.window) {
    // No outage has put its end off, so the turns that are still to come stand.
    const Straggler then{slice.since_place - elapsed, slice.since_trigger - elapsed, slice.adrift};
    const Duration wait = WaitIn(first, time, then, true) - elapsed;
    if (wait >= 0s) return wait;
  }
  // What an interrupted catch-up left may lie anywhere, and only the longest window mirrors it all.
  return WaitIn(last, time, slice, IsLong(last, time));
}

// A cut's catch-up recurs in each cycle, and fills the pool until slices have left it. So few go at
// first, and those whose phases lie in it go last.
std::optional<double> ByLot(const CatchUp& change, const Timeline& time, Duration to_phase,
                            double phase) {
  const int lots = change.window > 0s ? kLotsAfterACut : kLots;
  const std::int64_t cycles = to_phase / time.cycle();
  // After a deep cut most slices were overdue, and went to their phases as they caught up.
  if (cycles > lots + 2 || IsLong(change, time)) return std::nullopt;
  const bool crowded = to_phase % time.cycle() < change.window;
  const auto drawn = static_cast<double>(crowded ? cycles - 1 : cycles + 1);
  return drawn > lots * std::sqrt(std::fmod(phase * kShuffle, 1)) ? 1 : 0;
}

}  // namespace neap::schedule
