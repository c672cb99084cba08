// clock/outvoted.h: a clock that two others have shown to be fast. No I/O.
//
// Two clocks that differ can't tell which is wrong. But for as long as nobody sets this one, and it
// stays as far ahead, it still is. Less its error, it can then bear a time out like any other.
#pragma once

#include <optional>
#include <span>

#include "clock/mark.h"
#include "clock/reading.h"

namespace neap::clock {

struct Outvoted {
  // Whether the clock has been left alone since `mark`.
  [[nodiscard]] bool Holds(const Mark& now) const;
  [[nodiscard]] Reading Correct(const Reading& clock) const {
    return {clock.earliest - most_error, clock.latest - least_error};
  }

  Mark mark;
  Duration least_error{};
  Duration most_error{};
};

// Reviews what was found `before` of a clock that read `clock` at `mark`. The others are of other
// machines and the same moment. They must have been read after it, or a standstill could make them
// seem early.
[[nodiscard]] std::optional<Outvoted> Judge(std::optional<Outvoted> before, const Mark& mark,
                                            const Reading& clock, std::span<const Reading> others);

}  // namespace neap::clock
