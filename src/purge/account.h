// purge/account.h: how far a database is purged, over all of the hosts that may hold any of it.
//
// It errs in one direction only. A time is claimed if every place has just been measured, and
// lateness if it is certain. What lies between is in doubt, and says so. An account is of one round
// of answers from the holders; admin/proof.h adds what a report needs besides.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "catalog/records.h"
#include "clock/leap.h"
#include "clock/setback.h"
#include "purge/places.h"

namespace neap::purge {

// What a holder said when it was asked.
struct Testimony {
  Places places;
  std::optional<Instant> clock;
  std::optional<Instant> database_time;  // If it is the primary.
  clock::Setback setback;
  std::optional<Instant> unstepped;  // What its clock would read, but for a step that is in doubt.
  bool unchecked = false;  // Its times go by one clock, and it can't tell if that was set back.
  std::vector<clock::Leap> leaps;
};

// One place on one host. Its times go by the database's.
struct Line {
  NodeName host;
  Place place = Place::kDisk;
  bool away = false;
  // How far the place is purged. Where the host can't say, it is the time that the catalog noted,
  // which may be as old as the database, and which proves nothing of the present.
  Instant through{};
  // And no further than this, if that is known.
  std::optional<Instant> at_most;
  bool measured = false;
};

class Account {
 public:
  // A holder with no testimony is away. `asked` is by the asker's clock, which may be wrong.
  Account(const catalog::Database& record, const std::map<NodeName, Testimony>& testimonies,
          Instant asked, bool on_one_machine = false);

  // The time of the asking, as far as no one clock can put it forward.
  [[nodiscard]] Instant now() const { return now_; }

  // Whether every clock is well short of it. The database's time gets there if its only clock was
  // fast for a while. Such a time says nothing of when a place was purged.
  [[nodiscard]] bool Ahead(Instant time) const { return setback_.TimeOfDay(time) > horizon_; }
  [[nodiscard]] bool AnyAhead() const;
  // Whether the database's time is ahead there, or was.
  [[nodiscard]] bool TooLate(Instant time) const {
    return Ahead(time) || setback_.Discount(time) < time;
  }
  // Whether a figure counts for less than it says, because a clock was set back, or may have been.
  [[nodiscard]] bool AnyDiscounted() const;

  // Whatever was deleted, overwritten or expired before this time is on no holder, or not on one.
  // It is kUnknown unless each place has been measured.
  [[nodiscard]] Instant Through() const;
  // The same for every holder and a place that is on none.
  [[nodiscard]] Instant Through(Bound apart) const;
  [[nodiscard]] Instant TimeOfDay(Instant time) const { return setback_.TimeOfDay(time); }
  [[nodiscard]] Instant Through(const NodeName& host) const;
  [[nodiscard]] std::vector<Line> Unmeasured() const;
  // The same two, with the noted times for what has not been. They are history, and no claim.
  [[nodiscard]] Instant Reached() const;
  [[nodiscard]] Instant Reached(const NodeName& host) const;
  // The record's, less what has since been learned of the clock that it went by.
  [[nodiscard]] std::optional<catalog::PurgeProof> LastProved() const;
  // No holder has anything, so it is always purged through now.
  [[nodiscard]] bool empty() const { return lines_.empty(); }
  // The places that may still hold something that was deleted before `target`, by the database's
  // time. For a request that no primary has dated, that is all of them.
  [[nodiscard]] std::vector<Line> Behind(Instant target) const;

  // How long ago its oldest deletion should have been gone. Zero within the promised lateness.
  [[nodiscard]] Duration Overdue() const;
  // What was deleted before this, by the database's time, should be gone if the time is as late as
  // it may be.
  [[nodiscard]] Instant Due() const { return at_latest_ + setback_.offset - interval_; }
  // It can't be shown to be on time, nor to be late.
  [[nodiscard]] bool InDoubt() const;

 private:
  [[nodiscard]] Instant Proved(const Line& line) const;
  // The catalog has a time of day, unless the fast clock gave it.
  [[nodiscard]] Instant ByDatabaseTime(Instant noted) const;
  // Lateness is a difference between two readings of one clock, so only claims allow for leaps.
  [[nodiscard]] Instant LessLeaps(Instant through) const;
  [[nodiscard]] Duration Lateness(Instant through, Instant time) const;

  std::vector<Line> lines_;
  Instant now_;
  // What two clocks vouch that the time has reached, and what it may have.
  Instant at_least_;
  Instant at_latest_;
  Instant horizon_ = Instant::max();
  clock::Setback setback_;
  std::vector<std::vector<clock::Leap>> leaps_;  // As each host saw them.
  bool unchecked_ = false;  // Its times go by one clock, and no holder that answered can check it.
  std::optional<catalog::PurgeProof> last_proved_;
  std::optional<Instant> undated_;
  Instant created_;
  Duration interval_;
};

}  // namespace neap::purge
