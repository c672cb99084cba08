// schedule/advice.h: what a worker's reply suggests to the engine whose rewrite it has just done.
//
// A slice can't tell a burst of its own from one that hit a third of the fleet. A worker can, since
// it sees a fair sample of all rewrites. Advice only ever moves a trigger earlier.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>

#include "base/time.h"

namespace neap::schedule {

// What a rewrite tells the worker about its slice.
struct Drift {
  double gap = 0;          // To its phase, in intervals. Zero unless the slice drifts.
  bool displaced = false;  // Writes or an erasure caused this rewrite, and not its trigger.

  bool operator==(const Drift&) const = default;
};

// Fractions are of a slice's gap. The defaults are for a worker that gives no advice. They waste
// 1.5%, however often bursts come.
struct Advice {
  static constexpr bool kAdvisory = true;

  // The fraction for a slice with this gap that was just displaced, and for one that flattens.
  [[nodiscard]] double ForDisplaced(double gap) const;
  [[nodiscard]] double ToFlatten(double gap) const;

  double after_burst = 0.03;
  double room = 0;       // In intervals: what the crowd before it takes up, ahead of the deadline.
  double adrift = 0.03;  // For one that was displaced in an earlier cycle.
  double flatten = 0;    // For such a slice, once. Zero until the bursts have stopped.
  bool home = false;     // Drifting slices can go all the way, and steer again.
  // The pool has room for this many of the host's slices that wait for a turn in a catch-up.
  std::uint8_t calls = 0;
  // It has seen no bursts, but has not watched for long enough to say that they have stopped.
  // A host passes that on if it is as young itself.
  bool unsure = false;

  bool operator==(const Advice&) const = default;
};

// One in each worker. It spends a budget for waste where that does most good, and may be forgotten.
class Adviser {
 public:
  struct Job {
    Drift drift;
    std::uint64_t bytes = 0;
    Duration interval{};
    Duration due_in{};  // As in Claim.
  };

  struct Pressure {
    double busy = 0;  // As in Load.
    std::size_t queued = 0;
    bool full = false;  // No slot was free while this job ran.
  };

  // Call as each rewrite finishes.
  [[nodiscard]] Advice Advise(const Job& job, Pressure pressure, Uptime now);

 private:
  // Of the tenants with about one interval. Amounts are shares of their usual bytes in an interval.
  struct Ledger {
    void Add(const Job& job, double elapsed);
    [[nodiscard]] bool Quiet() const;
    // `lot` is in [0, 1).
    [[nodiscard]] Advice Advise(double lot) const;

    Uptime updated{};
    double watched = 0;  // The intervals that `bytes` stands for.
    double bytes = 0;
    double share = 0;      // Of the latest job.
    double displaced = 0;  // In the last interval or so,
    double usual = 0;      // and what that has been in the long run.
    double herd = 0;       // The most by which it has passed that, slowly forgotten.
    double crowd = 0;      // Rewritten so close together that it will come due all at once.
    double sudden = 0;     // The largest crowd, forgotten like the herd.
    double lump = 0;       // What the latest rewrites have added to an even load,
    double adrift = 0;     // and the part of all in the last interval or so that drifts.
    double paid_for = 0;   // For how many intervals there has been no herd, and no burst.
    double savings = 0;    // A crowd may overdraw them.
  };

  std::map<int, Ledger> ledgers_;  // By the interval's power of two.
  std::uint64_t jobs_ = 0;         // Since it started, or a backlog reached it.
  std::optional<Uptime> late_;     // When it last did a job that was late,
  Uptime worked_{};                // any job,
  Uptime woke_{};                  // and the first after a while with none.
};

// One in each host. It follows advice only as far as the last two replies agree, so a worker that
// is wrong does little harm. Where a worker is unsure, it goes by the host's own rewrites.
class SecondOpinion {
 public:
  [[nodiscard]] Advice Weigh(Advice advice, const Adviser::Job& job = {}, Uptime now = {});

 private:
  Adviser own_;
  Advice last_;
};

}  // namespace neap::schedule
