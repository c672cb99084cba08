// schedule/advice.h: what a worker's reply suggests to the engine whose rewrite it has just done.
//
// A slice can't tell a burst of its own from one that hit a third of the fleet. A worker can, since
// it sees a fair sample of all rewrites. Advice only ever moves a trigger earlier.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

#include "base/time.h"

namespace neap::schedule {

// What a rewrite tells the worker about its slice.
struct Drift {
  double gap = 0;          // To its phase, in intervals. Zero unless the slice drifts.
  bool displaced = false;  // Writes or an erasure caused this rewrite, and not its trigger.

  bool operator==(const Drift&) const = default;
};

// The defaults are for a worker that gives none. They waste 1.5%, however often bursts come.
struct Advice {
  double after_burst = 0.03;  // The share of its gap that a slice closes if it was just displaced,
  double adrift = 0.03;       // and if that was in an earlier cycle.
  bool calm = false;          // Bursts have become so rare that drifting slices can go home.
  bool idle = false;          // The pool has room for slices that wait for a turn in a catch-up.

  bool operator==(const Advice&) const = default;
};

// An idle worker's reply starts this many of its host's waiting slices, those with the latest
// turns, if the host has room.
inline constexpr int kCalledForward = 2;

// One in each worker. It spends a budget for waste where that does most good, and may be forgotten.
class Adviser {
 public:
  struct Job {
    Drift drift;
    std::uint64_t bytes = 0;
    Duration interval{};
  };

  struct Pressure {
    double busy = 0;  // As in Load.
    std::size_t queued = 0;
  };

  // Call as each rewrite finishes.
  [[nodiscard]] Advice Advise(const Job& job, Pressure pressure, Uptime now);

 private:
  // Of the tenants with about one interval. Amounts are shares of their usual bytes in an interval.
  struct Ledger {
    void Add(const Job& job, double elapsed);
    [[nodiscard]] double AfterBurst() const;

    Uptime updated{};
    double watched = 0;  // Rises to 1, as the averages cover more of the past.
    double bytes = 0;
    double share = 0;      // Of the latest job.
    double displaced = 1;  // Lately. A new worker has to see a calm before it believes in one.
    double crowd = 0;      // Rewritten so close together that it will come due as a herd.
    double largest_crowd = 0;
    double savings = 0;  // A crowd may overdraw them.
    double owed = 0;     // For slices that it sent home. What it can't save pays this off.
  };

  std::map<int, Ledger> ledgers_;  // By the interval's power of two.
  std::uint64_t jobs_ = 0;
};

// One in each host. It follows advice only as far as the last two replies agree, so a worker that
// is wrong does little harm.
class SecondOpinion {
 public:
  [[nodiscard]] Advice Weigh(const Advice& advice);

 private:
  Advice last_;
};

}  // namespace neap::schedule
