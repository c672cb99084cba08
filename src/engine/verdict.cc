#include "engine/verdict.h"

#include <algorithm>

#include "base/check.h"

namespace neap::engine {

Verdict Decide(const RunFacts& run) {
  using enum Verdict::Step;
  NEAP_CHECK(run.dated || !run.passed);
  if (run.torn) return {kRunAgain, std::max(run.hold, Hold::kWriters)};
  if (run.must_give_way) return {kRunAgain, Hold::kNobody};
  if (run.needs_turn) return {kAwaitTurn};
  if (run.needs_room) return {kAwaitRoom};
  if (run.hold == Hold::kEveryone) return {kLog};

  // A quick run is over before anyone can pass it, so readers need not wait for that.
  const bool slow = run.worked > kOneMoment;
  if (run.passed || (run.outdated && run.hold == Hold::kNobody)) {
    if (!run.dated || (!slow && run.hold == Hold::kNobody)) return {kRunAgain, Hold::kWriters};
    return run.worked > kLongestToRunTwice ? Verdict{kRefuse} : Verdict{kRunAgain, Hold::kEveryone};
  }

  // It may be logged, but a lock that it has dated would have spent a part of its life waiting.
  if (run.dated && run.waited > kOneMoment && run.hold == Hold::kNobody) {
    if (!slow) return {kRunAgain, Hold::kWriters};
    // If it held the turn for that long, those behind it would be run again too, without end.
    if (run.first && (2 * run.worked) + run.waited < kLongestToRunTwice) {
      return {kRunAgain, Hold::kNobody};
    }
  }
  return {kLog};
}

}  // namespace neap::engine
