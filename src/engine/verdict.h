// engine/verdict.h: what to do with a transaction whose body has run: log it, run it again, or
// wait.
//
// A transaction has one moment. For most that is when they are logged: what they read must still
// hold then, and their times to live are put off until then. A write that tells or stores its time
// is *dated*, and its moment is its start. That is true only if nobody has *passed* it, by reading
// or writing one of its keys at a later time. See journal/one-moment.md.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace neap::engine {

// Times this close count as one moment. Of the 0.2 s by which a key may expire early, differences
// between clocks take 0.15 s.
inline constexpr Duration kOneMoment = 25ms;
// Half of the time that a request may last.
inline constexpr Duration kLongestToRunTwice = 2s;

// Whom a run holds off. One that holds off writers cannot be outdated, since expiry is held still
// too. One that holds off everyone cannot be passed.
enum class Hold : std::uint8_t { kNobody, kWriters, kEveryone };

// What is known of a run whose body has ended.
struct RunFacts {
  Hold hold = Hold::kNobody;
  bool first = true;
  bool awaited_clocks = false;  // See engine/time_check.h.

  bool torn = false;           // A very large write came between, so even its errors mean nothing.
  bool must_give_way = false;  // To a blocked client, who needs the writers' turn to be served.
  bool needs_turn = false;     // Somebody else has the writers' turn, or waits for it.
  bool needs_room = false;     // It is large, and others may have used up the room that it saw.
  bool outdated = false;       // What it read may have changed.
  bool dated = false;          // See above.
  bool passed = false;         // Likewise.
  Duration worked{};
  Duration waited{};  // For the turn, for the clocks, or for blocked clients.
};

struct Verdict {
  enum class Step : std::uint8_t {
    kLog,
    kAwaitTurn,  // And then ask again.
    kAwaitRoom,  // Likewise.
    kRunAgain,
    kRefuse,  // It must hold off everyone, and there is no time for a second run.
  };

  Step step = Step::kLog;
  Hold hold = Hold::kNobody;  // Of the next run.

  bool operator==(const Verdict&) const = default;
};

[[nodiscard]] Verdict Decide(const RunFacts& run);

}  // namespace neap::engine
