// clock/setback.h: how far a database's times are ahead of the truth, because a clock was fast.
//
// A slice that was rewritten then bears a time that had yet to come, and keeps what was deleted in
// between. Once the clock has caught up, only this tells that time from a true one.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace neap::clock {

struct Setback {
  static constexpr std::size_t kFieldsInV3 = 2;

  // One by which nothing is known of the times up to `until`.
  [[nodiscard]] static Setback Unmeasured(Instant until) {
    return {until, until.time_since_epoch()};
  }

  // The true time that a purge through `time`, by the database's time, is known to have reached.
  [[nodiscard]] Instant Discount(Instant time) const {
    return time > until ? time - offset : DiscountNoted(time);
  }
  // The same for a time of day, such as the catalog's figure, that a fast clock may have given.
  [[nodiscard]] Instant DiscountNoted(Instant noted) const {
    if (noted > until) return noted;
    return noted > unknown_until ? std::max(noted - error, Instant{}) : Instant{};
  }
  // The time of day that the database's `time` stands for, or a later one if that is not known.
  [[nodiscard]] Instant TimeOfDay(Instant time) const {
    return time > until ? time - offset : time;
  }
  [[nodiscard]] bool measured() const { return error < until.time_since_epoch(); }
  // One that covers both this and a later step.
  [[nodiscard]] Setback With(Setback step) const;

  Instant until{};    // By the database's time.
  Duration error{};   // The most that it was ahead by until then. All of `until`, if nobody knows.
  Duration offset{};  // How far it is ahead of the clocks after that. From format 4.
  Instant unknown_until{};  // Nobody knows the error of times up to this. From format 4.

  auto operator<=>(const Setback&) const = default;
};

}  // namespace neap::clock
