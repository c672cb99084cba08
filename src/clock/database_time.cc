#include "clock/database_time.h"

#include <algorithm>

#include "base/check.h"
#include "base/rare.h"

namespace neap::clock {
namespace {

// A clock that has gained less on the record's mark is not worth a new one.
constexpr Duration kLeastGain = kTolerance / 2;

// Clocks outvote a primary's reckoning only after a large step. After a small one its time runs on,
// a little slower than they do, and is ahead for this long.
Duration Overrun(Duration step) { return step < 2 * kSlack ? 9 * step : Duration::zero(); }

Mark Showing(Mark mark, Instant time) {
  mark.time = time;
  return mark;
}

}  // namespace

DatabaseTime::DatabaseTime(Record record, Setback setback, Instant logged, Source source,
                           const Mark& own)
    : record_(record), setback_(setback), time_(logged) {
  const bool one_machine = source == Source::kOneMachine;
  if (one_machine && record_.mark && Unstepped(*record_.mark, own)) {
    followed_ = record_.mark;
  } else if (record_.mark || (one_machine && !record_.vouched)) {
    // A clock that was fast, and a long stop, leave just what a right one and a short stop would.
    Disbelieve();
  }
}

Duration DatabaseTime::Lag(const Reading& clocks) const {
  const Duration lag = clocks.latest - KeyTime(std::max(time_, clocks.earliest + setback_.offset));
  return lag < -kLeastStep ? lag : std::max(lag - kLeeway, Duration::zero());
}

void DatabaseTime::Advance(const Reading& clocks, Instant purge) {
  time_ = std::max(time_, clocks.earliest + setback_.offset);
  // A purge must not wait for the clocks, even if the time does. A restart may have lost the steps
  // for a few earlier ones.
  const bool waits = time_ - setback_.offset > clocks.latest + kSlack;
  if (purge > time_ && purge - time_ <= (waits ? 1ms : kInstant)) time_ = purge;
}

void DatabaseTime::Follow(const Look& look) {
  if (look.source == Source::kSeveralMachines) return;
  // A reckoning that overruns a step is no clock, and the setback covers it.
  if (!followed_ || time_ > setback_.until) {
    const Instant gone_by = std::min(time_ - setback_.offset, look.clocks.earliest);
    const std::optional<Instant> before = followed_ ? Unstepped(*followed_, look.own) : gone_by;
    followed_ = Showing(look.own, std::max(before.value_or(gone_by), gone_by));
  }
  if (!record_.mark || Unstepped(*record_.mark, look.own) < followed_->time - kLeastGain) {
    record_.mark = followed_;
    record_.vouched = false;
  }
}

void DatabaseTime::Check(const Look& look) {
  // That a second machine's clock agrees now does not show that the first was never fast.
  if (followed_ && look.source == Source::kSeveralMachines) Disbelieve();
  if (followed_) CheckFollowed(look);
  // Nobody saw the step, so the clocks may have made up any part of it since.
  if (time_ > setback_.until && time_ - setback_.offset > look.clocks.latest + kSlack) {
    Note(Setback::Unmeasured(time_));
  }
  if (time_ - setback_.offset >= record_.expired_through) Release();
}

void DatabaseTime::CheckFollowed(const Look& look) {
  const std::optional<Instant> unstepped = Unstepped(*followed_, look.own);
  NEAP_CHECK(unstepped);
  followed_ = Showing(look.own, *unstepped);
  // Its own clock shows a small step sooner than the reckoning does.
  const Instant own = look.own.time;
  if (*unstepped > std::max(look.clocks.latest, own) + kLeastStep) {
    const Duration step = *unstepped - std::min(look.clocks.earliest, own);
    const Instant until = std::max(time_, *unstepped + setback_.offset);
    Note({until + Overrun(step), step});
    followed_->time -= step;  // Another may come before the clock has caught up.
    if (record_.mark) record_.mark = followed_;
  }
}

void DatabaseTime::Disbelieve() {
  if (time_ > Instant{}) Note(Setback::Unmeasured(time_));
  record_.mark.reset();
  followed_.reset();
}

bool DatabaseTime::RunOn(const Reading& clocks) {
  if (time_ - setback_.offset <= clocks.latest + kLongestWait) return false;
  Rare<"clock: a database's time ran on after a step back">();
  NEAP_CHECK(time_ <= setback_.until);
  record_.expired_through = KeyTime(time_);
  time_ = setback_.until + kInstant;
  setback_.offset = time_ - clocks.earliest;
  return true;
}

void DatabaseTime::Note(Setback step) {
  Rare<"clock: a database's time may have been ahead">();
  // A time that waits moves on a little for each purge.
  const bool unmeasured = !step.measured();
  step.until += kTolerance;
  setback_ = setback_.With(unmeasured ? Setback::Unmeasured(step.until) : step);
}

}  // namespace neap::clock
