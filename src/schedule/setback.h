// schedule/setback.h: a stretch in which a database's time was ahead, because its clock was fast.
//
// A slice that was rewritten then bears a time that had yet to come, and keeps what was deleted in
// between. Once the clock has caught up, only this tells that time from a true one.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace neap::schedule {

struct Setback {
  // The true time that a purge through `figure`, by the database's time, is known to have reached.
  [[nodiscard]] Instant Discount(Instant figure) const {
    return figure > until ? figure : std::max(figure - error, Instant{});
  }
  // One that covers both this and a later one.
  [[nodiscard]] Setback With(Setback later) const {
    later.until = std::max(later.until, until);
    later.error = std::min(later.error + error, later.until.time_since_epoch());
    return later;
  }

  Instant until{};   // By the database's time.
  Duration error{};  // The most that it was ahead by. All of `until`, if nobody knows.

  auto operator<=>(const Setback&) const = default;
};

}  // namespace neap::schedule
