#include "replication/setback_watch.h"

#include <spdlog/spdlog.h>

#include "base/rare.h"
#include "base/units.h"
#include "replication/followers.h"

namespace neap::replication {
namespace {

constexpr Duration kLookEvery = 500ms;
constexpr Duration kRetry = 1s;
// By then every host has stopped doubting a step, and said so.
constexpr Duration kLongestDoubt = 4s;

// Clocks outvote a primary's reckoning only after a large step. After a small one its time runs on,
// a little slower than they do, and is ahead for this long.
Duration Overrun(Duration step) {
  return step < 2 * kClockSlack ? step * (kGrant / (kGrant - kLease)) : Duration::zero();
}

}  // namespace

void SetbackWatch::Start(engine::Engine& engine) {
  engine_ = &engine;
  Keep();
}

void SetbackWatch::OnTime(Instant time, const Reading& clocks, bool on_one_machine) {
  const bool lone = Quorum(store_.record()) == 1;
  if (lone) {
    const Instant boot_time = clocks.latest - runtime_.Now().time_since_epoch();
    const Instant earlier = boot_time_.value_or(boot_time);
    // A step forward counts only once the database's time has followed it.
    if (time >= clocks.latest || boot_time - earlier <= kClockTolerance) boot_time_ = boot_time;
    if (earlier - boot_time > kClockTolerance) {
      // A pause between those two readings looks like a step. In this order it does not.
      const Instant unstepped = earlier + runtime_.Now().time_since_epoch();
      const Duration step = unstepped - runtime_.WallTime();
      if (step > kClockTolerance) Notice({std::max(time, unstepped), step});
    }
    // An idle database must see a step too, before a restart makes it forget.
    if (!timer_.pending()) timer_.Set(kLookEvery, [this] { look_(); });
  } else if (on_one_machine) {
    // Their clocks step together, and the database may be idle until they have caught up.
    const Duration uptime = runtime_.Now().time_since_epoch();
    const Instant unstepped = boot_time_.value_or(Instant{}) + uptime;
    // This host's clock is read afresh too, or a pause would look like a step.
    const Instant own = runtime_.WallTime();
    if (boot_time_ && unstepped > std::max(clocks.latest, own) + kLeastStep) {
      const Duration step = unstepped - std::min(clocks.earliest, own);
      Notice({std::max(time, unstepped) + Overrun(step), step});
      boot_time_ = unstepped - step - uptime;  // Another may come before they have caught up.
    }
    if (time <= std::min(clocks.latest, own) + kLeastStep) {
      boot_time_ = std::max(boot_time_.value_or(Instant::min()), time - uptime);
    }
  } else {
    boot_time_.reset();
  }
  if (lone || on_one_machine) {
    // The step came before this primary did, so nobody measured it.
    const std::optional<Instant> unstepped = store_.followed_clock().Unstepped();
    if (unstepped && *unstepped > clocks.latest + kLeastStep) {
      const Instant until = time + (lone ? 0s : Overrun(*unstepped - runtime_.WallTime()));
      Notice({until, until.time_since_epoch() + kClockTolerance});
    }
    store_.NoteTime(time);
  }
  // Nobody saw the step, so the clocks may have made up any part of it since.
  if (time > noticed_until_ && time > clocks.latest + kClockSlack) {
    Notice({time, time.time_since_epoch() + kClockTolerance});
  }
}

bool SetbackWatch::Unsettled() const {
  const FollowedClock& followed = store_.followed_clock();
  return (followed.Unstepped() && followed.unheeded_for() < kLongestDoubt) ||
         (!storing_.empty() && runtime_.Now() - noticed_at_ < kRetry);
}

void SetbackWatch::Notice(schedule::Setback setback) {
  // This primary may have measured only the last part of it.
  if (store_.followed_clock().Unstepped() > runtime_.WallTime() + setback.error + kLeastStep) {
    setback.error = setback.until.time_since_epoch() + kClockTolerance;
  }
  noticed_at_ = runtime_.Now();
  Rare<"replication: a database's time was found to have been ahead">();
  spdlog::warn("{}: the clock has been set back, so times of purges up to {} may be too late",
               store_.record().name, FormatTime(setback.until));
  // A time that stands still moves on a little for each purge.
  setback.until += kClockTolerance;
  noticed_until_ = std::max(noticed_until_, setback.until);
  store_.AddSetback(setback);
  noticed_();
  Keep();
}

void SetbackWatch::Keep() {
  if (engine_ == nullptr || !storing_.empty()) return;
  if (store_.setback() != store_.history().manifest().schedule.setback) {
    storing_.Spawn(StoreSetback());
  }
}

Task<> SetbackWatch::StoreSetback() {
  co_await io::Yield(runtime_);  // It may have been the engine that asked for the time.
  while (store_.setback() != store_.history().manifest().schedule.setback) {
    if (!co_await engine_->StoreSetback(store_.setback())) {
      co_await io::Sleep(runtime_, kRetry);
    }
  }
}

}  // namespace neap::replication
