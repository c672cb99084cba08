#include "sim/runtime.h"

#include <algorithm>
#include <utility>

namespace neap::sim {
namespace {

constexpr Latency kComputeLatency{20us, 500us};

}  // namespace

Runtime::Runtime(Timeline& timeline) : timeline_(timeline), random_(timeline.random().Next()) {
  ResetBootClock();
}

Uptime Runtime::Now() const {
  const Duration passed = still_since_.value_or(timeline_.now()) - marked_at_;
  return mark_ + passed + Scale(passed, drift_);
}

Instant Runtime::WallTime() const { return kGenesis + timeline_.now() + clock_error_; }

// Only its differences matter, and it is never zero.
Duration Runtime::Unadjusted() const {
  return still_since_.value_or(timeline_.now()) - stood_still_for_ + 1s;
}

Duration Runtime::Worked() const { return worked_ + Scale(timeline_.now() - loaded_at_, load_); }

void Runtime::SetLoad(double load) {
  worked_ = Worked();
  loaded_at_ = timeline_.now();
  load_ = load;
}

io::Runtime::TimerId Runtime::Schedule(Duration delay, Callback callback) {
  // Rounded up, so that no timer fires early by this machine's clock.
  if (drift_ != 0 && delay > 0us && delay < 24h * 365) delay = Scale(delay, 1 / (1 + drift_)) + 2us;
  // Even a turn of the loop takes time, or a task that only yields would stop the world.
  return TimerId{timeline_.SetTimer(std::max(delay, 1us), std::move(callback), actor_)};
}

void Runtime::Cancel(TimerId timer) { timeline_.Cancel(static_cast<Timeline::EventId>(timer)); }

void Runtime::Compute(Callback work, Callback done) {
  After(kComputeLatency.Draw(timeline_.random()), [work = std::move(work), done = std::move(done)] {
    work();
    done();
  });
}

void Runtime::TimeLap(Duration rest, Duration work, std::function<void(Duration)> done) {
  const auto finish = [this, due = timeline_.now() + rest + work, done = std::move(done)] {
    After(0us, std::bind_front(done, timeline_.now() - due));
  };
  timeline_.After(rest + work, finish, &threads_);
}

void Runtime::PauseWithClocks(bool wall_too) {
  Pause();
  if (still_since_) return;
  still_since_ = timeline_.now();
  stood_still_at_ = Now();
  wall_still_ = wall_too;
}

void Runtime::RestartClocks() {
  if (!still_since_) return;
  const Duration lost = timeline_.now() - *std::exchange(still_since_, std::nullopt);
  marked_at_ += lost;
  stood_still_for_ += lost;
  if (wall_still_) clock_error_ -= lost;
  timeline_.PutOffTimers(actor_, lost);
}

void Runtime::Resume() {
  RestartClocks();
  timeline_.Resume(threads_);
  if (!working_) timeline_.Resume(actor_);
}

void Runtime::Work(Duration length) {
  if (paused() || working_) return;
  working_ = actor_.paused = true;
  const auto finish = [this] {
    working_ = false;
    timeline_.Resume(actor_);
  };
  timeline_.After(length, finish, &threads_);
}

void Runtime::SetDrift(double drift) {
  mark_ = Now();
  marked_at_ = still_since_.value_or(timeline_.now());
  drift_ = drift;
}

void Runtime::After(Duration delay, Callback callback) {
  timeline_.After(delay, std::move(callback), &actor_);
}

void Runtime::EndProcess(const Callback& destroy) {
  RestartClocks();
  ending_ = true;
  destroy();
  timeline_.CancelAll(&actor_);
  timeline_.CancelAll(&threads_);
  actor_ = threads_ = {};
  working_ = false;
  ending_ = false;
}

void Runtime::ResetBootClock() {
  stood_still_at_.reset();
  mark_ = Uptime(timeline_.random().Between(1s, 100s));
  marked_at_ = timeline_.now();
}

}  // namespace neap::sim
