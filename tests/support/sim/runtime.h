// sim/runtime.h: one machine's clocks, and its main loop.
#pragma once

#include <deque>
#include <optional>

#include "io/runtime.h"
#include "sim/timeline.h"

namespace neap::sim {

// The true wall time at which every world begins.
inline constexpr Instant kGenesis = std::chrono::sys_days(std::chrono::year(2030) / 1 / 1);

// Zero is a machine's main loop, and one is Loops::at(0).
using LoopNumber = std::uint32_t;

class Runtime final : public io::Runtime {
 public:
  explicit Runtime(Timeline& timeline);

  [[nodiscard]] Uptime Now() const override;
  [[nodiscard]] Instant WallTime() const override;
  [[nodiscard]] Duration Unadjusted() const override;
  [[nodiscard]] Duration Worked() const override;
  [[nodiscard]] Random& random() override { return random_; }
  TimerId Schedule(Duration delay, Callback callback) override {
    return ScheduleOn(0, delay, std::move(callback));
  }
  TimerId ScheduleLast(Callback callback) override { return Schedule({}, std::move(callback)); }
  void Cancel(TimerId timer) override { CancelOn(0, timer); }
  void Compute(Callback work, Callback done) override {
    ComputeFor(0, std::move(work), std::move(done));
  }
  void TimeLap(Duration rest, Duration work, std::function<void(Duration)> done) override {
    TimeLapFor(0, rest, work, std::move(done));
  }

  // The same, for any of the machine's loops.
  TimerId ScheduleOn(LoopNumber loop, Duration delay, Callback callback);
  void CancelOn(LoopNumber loop, TimerId timer);
  void ComputeFor(LoopNumber loop, Callback work, Callback done);
  void TimeLapFor(LoopNumber loop, Duration rest, Duration work,
                  std::function<void(Duration)> done);
  [[nodiscard]] LoopId id(LoopNumber loop = 0) const { return {node_, loop}; }
  // Those that its process has used, with the main one.
  [[nodiscard]] LoopNumber loop_count() const { return loops_.size(); }
  // The one that is running, or else the main one.
  [[nodiscard]] LoopNumber calling_loop() const {
    return CurrentLoop().node == node_ ? CurrentLoop().number : 0;
  }

  // From now on the wall clock is `error` ahead of the truth.
  void SetClockError(Duration error) { clock_error_ = error; }
  [[nodiscard]] Duration clock_error() const { return clock_error_; }
  // From now on the boot clock gains `drift` seconds each second, such as -0.001.
  void SetDrift(double drift);

  // Clocks run on during a pause, but nothing else does.
  void Pause();
  // As a virtual machine may be paused: its clocks stand still too. Unless `wall_too`, the wall
  // clock is put right as it wakes.
  void PauseWithClocks(bool wall_too = false);
  void Resume();
  // What the boot clock read when it last stood still.
  [[nodiscard]] std::optional<Uptime> stood_still_at() const { return stood_still_at_; }
  [[nodiscard]] bool paused() const { return threads_.paused; }
  // Simulated work takes no time, but for this: one turn of a loop, while other threads run on.
  void Work(Duration length, LoopNumber loop = 0);
  // From now on each of its loops claims to be using this share of a core.
  void SetLoad(double load);

  // Whether the event that is running is this machine's.
  [[nodiscard]] bool acting() const {
    return timeline_.acting() != nullptr && timeline_.acting()->loop.node == node_;
  }

  // For the machine's devices: an event of its process, after `delay` of true time.
  void After(Duration delay, Callback callback) { AfterOn(0, delay, std::move(callback)); }
  void AfterOn(LoopNumber loop, Duration delay, Callback callback);
  [[nodiscard]] Timeline& timeline() { return timeline_; }

  // Runs `destroy`, during which the devices ignore the process, and forgets all of its events.
  void EndProcess(const Callback& destroy);
  [[nodiscard]] bool ending() const { return ending_; }
  void ResetBootClock();

 private:
  struct Loop : Timeline::Actor {
    bool working = false;
  };

  Loop& loop(LoopNumber number);
  void RestartClocks();

  Timeline& timeline_;
  const std::uint32_t node_ = timeline_.NewNode();
  std::deque<Loop> loops_;
  Timeline::Actor threads_;  // Other than the loops.
  Random random_;
  bool ending_ = false;
  Duration clock_error_{};
  double drift_ = 0;
  double load_ = 0;
  Duration worked_{};  // By the true time `loaded_at_`.
  Duration loaded_at_{};
  // The boot clock read `mark_` at the true time `marked_at_`.
  Uptime mark_;
  Duration marked_at_{};
  std::optional<Duration> still_since_;  // In true time.
  std::optional<Uptime> stood_still_at_;
  Duration stood_still_for_{};  // In all.
  bool wall_still_ = false;
};

}  // namespace neap::sim
