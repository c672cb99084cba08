#include "schedule/backoff.h"

#include <algorithm>

namespace neap::schedule {

Backoff Backoff::Periodic(const Identity& identity, std::uint64_t salt, Duration interval) {
  return {identity, salt, std::max(interval / 2000, 1us), std::max(interval / 50, 1us)};
}

Backoff Backoff::Urgent(const Identity& identity, std::uint64_t salt) {
  return {identity, salt, 20ms, 2s};
}

Backoff::Backoff(const Identity& identity, std::uint64_t salt, Duration least, Duration most)
    : random_(Random(Random(identity.phase_seed).Next() ^ identity.copy_seed).Next() ^ salt),
      least_(least),
      most_(most),
      ceiling_(least) {}

Duration Backoff::Next() {
  ceiling_ = std::min(ceiling_ * 2, most_);
  return random_.Between(least_, ceiling_);
}

}  // namespace neap::schedule
