// engine/context.h: what every piece of one engine needs.
#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string_view>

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
  [[nodiscard]] Instant Horizon() const {
    return journal.KeepsExpired() ? Instant{} : exclusive_since.value_or(journal.KeyNow());
  }
  // The same, for when the database's time is `time`.
  [[nodiscard]] Instant HorizonAt(Instant time) const {
    return journal.KeepsExpired() ? Instant{} : journal.KeyTime(time);
  }
  // The database's time that goes with Horizon().
  [[nodiscard]] Instant LogHorizon() const {
    const Instant now = journal.Now();
    if (!exclusive_since) return now;
    return now - std::max(journal.KeyTime(now) - *exclusive_since, Duration{});
  }

  // Whether its rewrites have lately waited for the editor so long that they might be late. It then
  // writes no file that can be put off.
  [[nodiscard]] bool Pressed() const { return shared.runtime.Now() < pressed_until; }

  // Whether its record shows a split that its manifest does not, as when an operator has accepted
  // the loss of that part of the log.
  [[nodiscard]] bool MissedSplit() const {
    return settings.first_slots && settings.first_slots->Count() <
                                       (manifest.slots ? manifest.slots->Count() : unstored_slots);
  }
  // Whether it has lost slots, and has yet to let go of their keys.
  [[nodiscard]] bool Ceding() const { return manifest.cession || MissedSplit(); }
  // Null unless the database is a partition.
  [[nodiscard]] const SlotSet* slots() const {
    const std::optional<SlotSet>& owned =
        manifest.slots && !MissedSplit() ? manifest.slots : settings.first_slots;
    return owned ? &*owned : nullptr;
  }
  // It changes whenever slots() does, since a partition only ever loses slots.
  [[nodiscard]] std::size_t SlotCount() const { return slots() != nullptr ? slots()->Count() : 0; }
  // Null unless it may hold keys of other slots in that family, which it must then hide.
  [[nodiscard]] const SlotSet* VisibleSlots(FamilyIndex family) const {
    const bool split = Ceding() || manifest.shared_through;
    return split && family != settings.hidden_family() ? slots() : nullptr;
  }
  [[nodiscard]] bool Hides(FamilyIndex family, std::string_view key) const {
    const SlotSet* const visible = VisibleSlots(family);
    return visible != nullptr && !visible->Contains(SlotOf(key));
  }
  // Whether files that are clean only through that time may hold such keys. Their owner may delete
  // them at any moment, so only a rewrite that drops them can move that time on.
  [[nodiscard]] bool MayHoldForeignKeys(Instant clean) const {
    return Ceding() || clean <= manifest.shared_through;
  }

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
  // While the manifest has no slots, how many it may hold keys of.
  std::size_t unstored_slots = kHashSlots;
  Instant in_service{};  // When the engine was started.
  // What slices are cut by. It is stored with the next edit.
  std::uint64_t job_bytes_per_s = manifest.schedule.job_bytes_per_s;
  Uptime pressed_until = Uptime::min();
  // While it is written flat out, slices are cut no larger than this. See DeadSpace.
  std::uint64_t flood_cut_bytes = UINT64_MAX;
  // Told of a scan from that key which met mostly dead ones, and how many.
  std::function<void(FamilyIndex, std::string_view, std::size_t)> on_dead_keys =
      [](FamilyIndex, std::string_view, std::size_t) {};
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

// Whether a rewrite that nothing requires yet would be out of the way of the one that will be due.
[[nodiscard]] inline bool EndsBeforeDeadline(const Context& context,
                                             const schedule::SliceState& slice,
                                             std::uint64_t bytes) {
  return bytes <= JobSizeOf(context).BytesWithin(slice.purged_through + context.settings.interval -
                                                 context.journal.Now());
}

}  // namespace neap::engine
