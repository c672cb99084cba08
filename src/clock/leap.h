// clock/leap.h: how far a clock has been set forward, with no other machine's to say that it
// should.
//
// It may be fast by that much, and may then stand still until it is right, which nothing shows.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/time.h"

namespace neap::clock {

struct Leap {
  static constexpr std::size_t kFieldsInV4 = 2;

  Instant from{};  // What it last read before.
  Duration length{};
  // It counts for no later time. Only version 0.5 sets this, for a database with one replica.
  std::optional<Instant> until;
};

// A true time that had come when the clock read `time`, unless it was fast before the first.
[[nodiscard]] Instant Discount(std::span<const Leap> leaps, Instant time);
// Whether they are equally long, whenever they came.
[[nodiscard]] bool SameSteps(std::span<const Leap> one, std::span<const Leap> other);

// Those of one boot.
struct Leaps {
  // A step back undoes the latest, and is no credit against any to come. Returns whether `steps`
  // has changed.
  bool Note(Uptime now, Instant wall);

  Uptime read_at;
  Instant read{};
  std::vector<Leap> steps;  // Oldest first.
};

}  // namespace neap::clock
