// replication/primary_clock.h: shows a primary's clocks to clock::DatabaseTime, and logs what that
// decides before anything that depends on it.
#pragma once

#include <functional>
#include <optional>

#include "clock/database_time.h"
#include "clock/estimate.h"
#include "engine/engine.h"
#include "replication/followers.h"
#include "replication/store.h"

namespace neap::replication {

// This host's clock, now.
[[nodiscard]] clock::Mark OwnMark(const Services& services);
[[nodiscard]] clock::Source SourceOf(const catalog::Directory& directory);

class PrimaryClock {
 public:
  class Leader {
   public:
    virtual void LogEdit(Instant time, const engine::Edit& edit) = 0;
    virtual void FlushSoon() = 0;

   protected:
    ~Leader() = default;
  };

  // `review_record` is called when the store's setback has grown, or purge_wanted() is set.
  PrimaryClock(Context& context, Store& store, const Followers& followers, Leader& leader,
               std::function<void()> review_record);

  // Once all that the primary inherited is committed. Until then its time stays as it was logged.
  void Start();

  // See engine::Journal for these six.
  [[nodiscard]] bool contested() const { return estimate_.contested(); }
  [[nodiscard]] Instant Now();
  [[nodiscard]] Duration lag() const { return lag_; }
  [[nodiscard]] Instant KeyTime(Instant time) const;
  [[nodiscard]] Instant told() const { return told_; }
  void NoteTold(Instant time);
  // How often a time was told that the keys' had yet to reach.
  [[nodiscard]] std::uint64_t times_told_ahead() const { return times_told_ahead_; }
  // The keys' time, if that is the time of day. It changes nothing, so any thread may ask.
  [[nodiscard]] std::optional<Instant> PeekKeyTime() const;

  // Allows for any step back, and leaves the time alone.
  void Review();
  // Whether the time of day is in a doubt that the next heartbeats should end. A request had better
  // wait for that, which takes a few seconds at most.
  [[nodiscard]] bool Unsettled();
  // How long it is until that time of day has all but come. It is at most kClockPatience.
  [[nodiscard]] Duration WaitFor(Instant time);

  // Null until it has started.
  [[nodiscard]] const clock::DatabaseTime* time() const { return time_ ? &*time_ : nullptr; }
  // A purge through this would let the keys' time go back to the clock.
  [[nodiscard]] std::optional<Instant> purge_wanted() const { return purge_wanted_; }

 private:
  [[nodiscard]] clock::Reading Peek() const;
  [[nodiscard]] clock::Look Look() const;
  [[nodiscard]] bool MustLook(const clock::Reading& clocks) const;
  [[nodiscard]] bool JustGrewVague();
  [[nodiscard]] bool JustSteppedBack();
  void Conclude(const clock::Look& look);
  void TryRelease();
  void Keep();

  Context& context_;
  Store& store_;
  const Followers& followers_;
  Leader& leader_;
  std::function<void()> review_record_;

  std::optional<clock::DatabaseTime> time_;
  clock::Estimate estimate_;
  Duration lag_{};
  Instant told_{};
  std::uint64_t times_told_ahead_ = 0;
  clock::Record logged_record_;
  clock::Setback logged_setback_;

  // When the time last followed the clocks with a look, and what they read less the time since
  // boot.
  Uptime followed_at_;
  Instant boot_time_{};
  std::optional<Uptime> behind_since_;  // This host's clock, by that.
  std::optional<Uptime> vague_since_;

  Instant held_since_{};  // By the log's time.
  std::optional<Instant> purge_wanted_;

  io::Timer timer_;
  io::Timer flushing_;
};

}  // namespace neap::replication
