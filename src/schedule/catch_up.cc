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
// Further outages put the first end off by at most this many times the time between two starts. So
// the more often a database restarts, the less that can delay it.
constexpr int kPutOffPerStart = 5;
// After an interval is cut, slices go to their new phases over this many cycles.
constexpr int kLots = 8;
// Any large number draws those lots evenly from the phases.
constexpr double kShuffle = 7919;

// A slice whose phase comes round soon enough just waits for it. The others missed theirs lately,
// and mirror that into the same stretch. Since phases are even, so are the waits.
Duration WaitIn(const CatchUp& catch_up, const Timeline& time, Duration since_phase,
                Duration since_trigger, bool mirror) {
  Duration wait = time.cycle() - since_phase;
  if (mirror) wait = std::min(wait, Scale(since_phase, kMirror));
  if (catch_up.in_order) wait = catch_up.window - Scale(since_trigger, 1 / kInOrderRate);
  if (wait >= 0s && wait <= catch_up.window) return wait;
  return Scale(catch_up.window, Random(since_phase.count()).Fraction());
}

Duration WindowFor(const Timeline& time, Duration outage) {
  return std::min(Scale(time.cycle(), kShortestWindow) + Scale(outage, kWindowPerOutage),
                  Scale(time.cycle(), kLongestWindow));
}

}  // namespace

CatchUp BeginCatchUp(const Timeline& time, Instant now, Duration outage, bool in_order) {
  const Duration window = Scale(outage, 1 / kInOrderRate);
  if (in_order && window < Scale(time.cycle(), kLongestWindow)) return {now, window, true};
  return {now, WindowFor(time, outage)};
}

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

Duration Wait(std::span<const CatchUp> catch_ups, const Timeline& time, Duration since_phase,
              Duration since_trigger) {
  const CatchUp& first = catch_ups.front();
  const CatchUp& last = catch_ups.back();
  const Duration elapsed = time.In(last.returned) - time.In(first.returned);
  if (elapsed + last.window == first.window) {
    // No outage has put its end off, so the turns that are still to come stand.
    const Duration then = ((since_phase - elapsed) % time.cycle() + time.cycle()) % time.cycle();
    const Duration wait = WaitIn(first, time, then, since_trigger - elapsed, true) - elapsed;
    if (wait >= 0s) return wait;
  }
  // What an interrupted catch-up left may lie anywhere, and only the longest window mirrors it all.
  return WaitIn(last, time, since_phase, since_trigger, IsLong(last, time));
}

// The catch-up recurs in each cycle, and fills the pool until slices have left it. So few go at
// first, and those whose phases lie in it go last.
std::optional<double> ByLot(const CatchUp& cut, const Timeline& time, Duration to_phase,
                            double phase) {
  const std::int64_t cycles = to_phase / time.cycle();
  if (cycles > kLots + 2) return std::nullopt;
  const bool crowded = to_phase % time.cycle() < cut.window;
  const auto drawn = static_cast<double>(crowded ? cycles - 1 : cycles + 1);
  return drawn > kLots * std::sqrt(std::fmod(phase * kShuffle, 1)) ? 1 : 0;
}

}  // namespace neap::schedule
