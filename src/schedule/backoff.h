// schedule/backoff.h: how long a refused job waits before it asks again.
#pragma once

#include <cstdint>

#include "base/random.h"
#include "base/time.h"
#include "schedule/identity.h"

namespace neap::schedule {

// Capped, decorrelated backoff for one job. Each due slice asks and retries by itself.
// `salt` is anything that differs between one database's jobs, such as a random number.
class Backoff {
 public:
  // For a periodic rewrite: the waits are small shares of the interval.
  [[nodiscard]] static Backoff Periodic(const Identity& identity, std::uint64_t salt,
                                        Duration interval);
  // For a job that someone is waiting for: a merge, a split or an erasure.
  [[nodiscard]] static Backoff Urgent(const Identity& identity, std::uint64_t salt);

  // Call after each refusal or failure. A job that is early can afford to wait longer.
  [[nodiscard]] Duration Next(Duration until_deadline = {});

 private:
  Backoff(const Identity& identity, std::uint64_t salt, Duration least, Duration most);

  Random random_;
  Duration least_;
  Duration most_;
  Duration ceiling_;
};

}  // namespace neap::schedule
