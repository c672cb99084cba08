// engine/context.h: what every piece of one engine needs.
#pragma once

#include <chrono>
#include <optional>

#include "base/ids.h"
#include "base/meter.h"
#include "base/time.h"
#include "engine/journal.h"
#include "engine/manifest.h"
#include "engine/settings.h"
#include "engine/shared.h"
#include "schedule/attendance.h"
#include "schedule/job_size.h"
#include "table/entry.h"

namespace neap::engine {

[[nodiscard]] inline Expiry ToExpiry(Instant time) {
  return std::chrono::floor<std::chrono::milliseconds>(time);
}

struct Context {
  // The keys' time that files may be expired by. It needs no commit of its own: the edit that
  // installs them is logged later, so at this time or after, and counts only once it has committed.
  [[nodiscard]] Instant Horizon() const { return exclusive_since.value_or(journal.KeyNow()); }
  // The database's time that goes with that.
  [[nodiscard]] Instant LogHorizon() const {
    const Instant now = journal.Now();
    if (!exclusive_since) return now;
    return now - std::max(journal.KeyTime(now) - *exclusive_since, Duration{});
  }

  // Whether its rewrites have lately waited for the editor so long that they might be late. It then
  // writes no file that can be put off.
  [[nodiscard]] bool Pressed() const { return shared.runtime.Now() < pressed_until; }

  Shared& shared;
  DbId db;
  const Settings& settings;
  const Manifest& manifest;
  Journal& journal;
  Meter& chores;  // For every scan that is no tenant's.
  // The time of the transaction that is holding off writers. Nothing may expire under it either.
  std::optional<Instant> exclusive_since;
  bool readers_held_off = false;  // By that transaction too, so that it takes effect at that time.
  // The latest entry whose transaction found a key alive that had expired by the time it was
  // logged.
  LogIndex backdated_index = 0;
  Instant in_service{};  // When the engine was started.
  // What slices are cut by. It is stored with the next edit.
  std::uint64_t job_bytes_per_s = manifest.schedule.job_bytes_per_s;
  Uptime pressed_until = Uptime::min();
};

[[nodiscard]] inline schedule::Steering SteeringOf(const Context& context, FamilyIndex family) {
  const Settings& settings = context.settings;
  return {settings.identity, settings.FamilyName(family), settings.interval,
          context.manifest.schedule, context.shared.pool_clock.get()};
}

[[nodiscard]] inline schedule::Basis BasisOf(const Context& context) {
  return schedule::BasisOf(context.settings.identity, context.settings.interval,
                           context.shared.pool_clock.get(), context.shared.pool_resumed);
}

[[nodiscard]] inline schedule::JobSize JobSizeOf(const Context& context) {
  const Settings& settings = context.settings;
  return {settings.slice_bytes, settings.interval, context.shared.worker_bytes_per_s,
          context.job_bytes_per_s};
}

}  // namespace neap::engine
