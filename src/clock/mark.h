// clock/mark.h: what a clock read at one moment of its machine's boot. For as long as that boot
// lasts, this shows whether the clock has been set back since, even once it has caught up.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace neap::clock {

struct Mark {
  static constexpr std::size_t kFieldsInV3 = 3;

  std::uint64_t boot = 0;  // Stands for one boot of one machine. Zero matches none.
  Uptime uptime;
  Instant time{};
  Duration unadjusted{};  // See io::Runtime::Unadjusted. Zero if it is not known. From format 4.

  bool operator==(const Mark&) const = default;
};

// What the clock of `mark` would read at `now`, if it had been neither stepped nor slewed. Absent
// if `now` is of another boot.
[[nodiscard]] std::optional<Instant> Unstepped(const Mark& mark, const Mark& now);

}  // namespace neap::clock
