#include "replication/scourer.h"

#include <algorithm>

#include "base/rare.h"
#include "io/patience.h"

namespace neap::replication {

void Scourer::Review() {
  if (!store_.member()) return;
  ReviewSpares();
  if (scouring_.empty() && LogIsBehind()) scouring_.Spawn(ScourLog());
  if (freeing_.empty() && carried_out_ < store_.record().settings.purge_before) {
    freeing_.Spawn(FreeOldFiles());
  }
}

Instant Scourer::Target() const {
  const catalog::Database& record = store_.record();
  return std::max(record.settings.purge_before, store_.history().time() - record.settings.interval);
}

// Whether it has old writes that a new checkpoint would do without. Any that are unflushed must
// wait for the primary, which sees the same record.
bool Scourer::LogIsBehind() const {
  const std::optional<Instant> oldest = context_.log.OldestData(store_.id());
  const Instant target = Target();
  return oldest && *oldest < target && store_.OldestUnflushed().value_or(target) >= target;
}

// A spare was fetched for an edit that has not come. If it does, the file is only fetched again.
void Scourer::ReviewSpares() {
  const engine::Settings& settings = store_.record().settings;
  const bool shortened = settings.interval < std::exchange(interval_, settings.interval);
  Holdings& holdings = store_.holdings();
  if (!holdings.has_spares()) return;
  const auto behind = [&](std::optional<Instant> time) {
    return time && *time != purge::kUnknown && *time < settings.purge_before;
  };
  const std::optional<Instant> floor = context_.files.Floor(store_.id());
  const bool in_the_way =
      behind(floor) || (floor == purge::kUnknown && carried_out_ < settings.purge_before);
  // No rewrite reaches a request by a fast clock, but later requests wait only for their own times.
  const auto slices = engine::PurgedThrough(store_.history().manifest());
  const bool ahead = settings.purge_before > store_.history().time();
  const bool rewritten = !behind(slices) || (ahead && floor < slices);
  if (shortened || (in_the_way && rewritten)) holdings.DropSpares();
}

Task<> Scourer::ScourLog() {
  io::Patience patience(context_.runtime, 100ms, 5s);
  while (store_.member() && LogIsBehind()) {
    // A log that found a torn write is ridding itself of that already, for all of its databases.
    if (context_.log.OldestData(store_.id()) != purge::kUnknown) {
      Rare<"replication: a replica scoured the log">();
      if (co_await context_.log.Scour(store_.id()) && !LogIsBehind()) co_return;
    }
    co_await patience.Pause();
  }
}

// Files that somebody waits for go to the front of the line, and not at the interval's pace.
Task<> Scourer::FreeOldFiles() {
  io::Patience patience(context_.runtime, 20ms, 500ms);
  const Instant& requested = store_.record().settings.purge_before;
  while (store_.member() && store_.PurgedThrough().value_or(requested) < requested) {
    co_await context_.files.WaitRemoved(store_.id());
    co_await patience.Pause();
  }
  if (store_.member()) carried_out_ = requested;
}

}  // namespace neap::replication
