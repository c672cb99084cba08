#include "sim/runtime.h"

#include <algorithm>
#include <utility>

namespace neap::sim {
namespace {

constexpr Latency kComputeLatency{20us, 500us};

}  // namespace

Runtime::Runtime(Timeline& timeline) : timeline_(timeline), random_(timeline.random().Next()) {
  loop(0);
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

Runtime::Loop& Runtime::loop(LoopNumber number) {
  while (loops_.size() <= number)
    loops_.push_back({{.loop = id(loop_count()), .paused = paused()}});
  return loops_[number];
}

io::Runtime::TimerId Runtime::ScheduleOn(LoopNumber loop, Duration delay, Callback callback) {
  CheckOnLoop(id(loop));
  // Rounded up, so that no timer fires early by this machine's clock.
  if (drift_ != 0 && delay > 0us && delay < 24h * 365) delay = Scale(delay, 1 / (1 + drift_)) + 2us;
  // Even a turn of the loop takes time, or a task that only yields would stop the world.
  return TimerId{timeline_.SetTimer(std::max(delay, 1us), std::move(callback), this->loop(loop))};
}

void Runtime::CancelOn(LoopNumber loop, TimerId timer) {
  CheckOnLoop(id(loop));
  timeline_.Cancel(static_cast<Timeline::EventId>(timer));
}

void Runtime::ComputeFor(LoopNumber loop, Callback work, Callback done) {
  CheckOnLoop(id(loop));
  AfterOn(loop, kComputeLatency.Draw(timeline_.random()),
          [work = std::move(work), done = std::move(done)] {
            work();
            done();
          });
}

void Runtime::TimeLapFor(LoopNumber loop, Duration rest, Duration work,
                         std::function<void(Duration)> done) {
  const auto finish = [this, loop, due = timeline_.now() + rest + work, done = std::move(done)] {
    AfterOn(loop, 0us, std::bind_front(done, timeline_.now() - due));
  };
  timeline_.After(rest + work, finish, &threads_);
}

void Runtime::Pause() {
  threads_.paused = true;
  for (Loop& loop : loops_) loop.paused = true;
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
  for (Loop& loop : loops_) timeline_.PutOffTimers(loop, lost);
}

void Runtime::Resume() {
  RestartClocks();
  timeline_.Resume(threads_);
  for (Loop& loop : loops_) {
    if (!loop.working) timeline_.Resume(loop);
  }
}

void Runtime::Work(Duration length, LoopNumber loop) {
  Loop& busy = this->loop(loop);
  if (paused() || busy.working) return;
  busy.working = busy.paused = true;
  const auto finish = [this, &busy] {
    busy.working = false;
    timeline_.Resume(busy);
  };
  timeline_.After(length, finish, &threads_);
}

void Runtime::SetDrift(double drift) {
  mark_ = Now();
  marked_at_ = still_since_.value_or(timeline_.now());
  drift_ = drift;
}

void Runtime::AfterOn(LoopNumber loop, Duration delay, Callback callback) {
  timeline_.After(delay, std::move(callback), &this->loop(loop));
}

void Runtime::EndProcess(const Callback& destroy) {
  RestartClocks();
  ending_ = true;
  destroy();
  timeline_.CancelAll([this](const Timeline::Actor* actor) {
    return actor == &threads_ || (actor != nullptr && actor->loop.node == node_);
  });
  threads_ = {};
  loops_.resize(1);
  loops_.front() = {{.loop = id()}};
  ending_ = false;
}

void Runtime::ResetBootClock() {
  stood_still_at_.reset();
  mark_ = Uptime(timeline_.random().Between(1s, 100s));
  marked_at_ = timeline_.now();
}

}  // namespace neap::sim
