// clock/database_time.h: the rules by which a primary keeps its database's two times. No I/O.
//
// The *log's time* dates entries, rewrites and purges. It never falls. After a short step back it
// waits for the clock, and after a long one it runs on, an offset ahead of it.
//
// The *keys' time* is the time of day by which keys expire. Expiries are stored as times of day,
// so a step shortens no life. It can't fall while a key that has expired is still stored, or that
// would come back. So after a step back it is held until those have been removed.
//
// A time that went by one machine's clock is believed only while a mark shows, within one boot,
// how far that clock has been set back since, and the cluster has no second. journal/one-clock.md
// has the reasons.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "clock/reading.h"
#include "clock/record.h"
#include "clock/setback.h"

namespace neap::clock {

// Rather than wait for longer, the log's time runs on.
inline constexpr Duration kLongestWait = 10s;

// Whose clocks a database goes by.
enum class Source : std::uint8_t { kSeveralMachines, kOneMachine };

// What a primary can see of the clocks.
struct Look {
  Source source{};
  Mark own;  // This host's clock. It is read first, so that a pause does not look like a step.
  Reading clocks;  // What the source makes the time.
};

class DatabaseTime {
 public:
  // As the log has them. `logged` is the time of its last entry.
  DatabaseTime(Record record, Setback setback, Instant logged, Source source, const Mark& own);

  [[nodiscard]] Instant log_time() const { return time_; }
  [[nodiscard]] Instant KeyTime(Instant log_time) const {
    return std::max(log_time - setback_.offset, record_.expired_through);
  }
  // What to add to the keys' time for the time of day, as late as that may be. It is positive while
  // clocks disagree, negative after a step back, and otherwise zero.
  [[nodiscard]] Duration Lag(const Reading& clocks) const;
  // Whether the keys' time is held, until Release is called or the clock reaches it.
  [[nodiscard]] bool held() const { return record_.expired_through != Instant{}; }

  // These must be logged before anything that bears the time, whenever they change.
  [[nodiscard]] const Record& record() const { return record_; }
  [[nodiscard]] const Setback& setback() const { return setback_; }
  // The one clock that it has gone by, if there is such. This is fresher than the record's.
  [[nodiscard]] const std::optional<Mark>& followed() const { return followed_; }

  // Moves the time on. `purge` is the latest request for a purge.
  void Advance(const Reading& clocks, Instant purge);
  // Notes the clock that Advance went by. Call it after Check, once a second while the time moves,
  // and at once if the clock has jumped.
  void Follow(const Look& look);
  // Allows for any step back. It does not tie an idle database to a clock that is wrong for a
  // moment.
  void Check(const Look& look);
  // Has the log's time run on if it would wait too long, and returns whether it does. Call it after
  // Check.
  bool RunOn(const Reading& clocks);
  // No key that ends by the time that is held is stored any more.
  void Release() { record_.expired_through = {}; }

 private:
  void CheckFollowed(const Look& look);
  // Nothing is known of the times so far.
  void Disbelieve();
  void Note(Setback step);

  Record record_;
  Setback setback_;
  Instant time_;
  std::optional<Mark> followed_;
};

}  // namespace neap::clock
