// clock/record.h: what a database's manifest says of the clocks that its times have gone by.
#pragma once

#include <optional>

#include "clock/mark.h"

namespace neap::clock {

// With neither a mark nor `vouched`, they went by the clocks of several machines, or else by one
// that nothing noted, as before format 4.
struct Record {
  // If they go by one machine's clock: none of them is later than that, run on from here.
  std::optional<Mark> mark;
  bool vouched = false;  // Or else they are known to have gone by several machines'.
  // After a step back: keys that end by this time of day have expired, though it has yet to come.
  Instant expired_through{};

  bool operator==(const Record&) const = default;
};

}  // namespace neap::clock
