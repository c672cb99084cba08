// io/runtime.h: one node's event loop, clocks and randomness.
//
// All of a node's logic runs on its loop's thread, and reaches the outside only through the
// interfaces in this folder. `os` implements them for real and `sim` from a seed. Each
// implementation calls RunReady() after every callback that it makes, except that different streams
// that are ready at the same moment may all call back first.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/format.h"
#include "base/random.h"
#include "base/result.h"
#include "base/sync.h"
#include "base/task.h"
#include "base/time.h"

namespace neap::io {

class Runtime {
 public:
  using Callback = std::function<void()>;
  enum class TimerId : std::uint64_t {};

  virtual ~Runtime() = default;

  [[nodiscard]] virtual Uptime Now() const = 0;
  [[nodiscard]] virtual Instant WallTime() const = 0;
  // The time since boot by the machine's oscillator alone. A time daemon slews Now() with the
  // clock.
  [[nodiscard]] virtual Duration Unadjusted() const = 0;
  // The processor time that the loop has used.
  [[nodiscard]] virtual Duration Worked() const = 0;
  [[nodiscard]] virtual Random& random() = 0;

  // With no delay, `callback` runs once the events that are ready now have been handled.
  virtual TimerId Schedule(Duration delay, Callback callback) = 0;
  // The same, but one that such a callback schedules need not wait for another turn's events. That
  // is the moment to send off a batch.
  virtual TimerId ScheduleLast(Callback callback) = 0;
  // Does nothing if the timer has fired.
  virtual void Cancel(TimerId timer) = 0;

  // Runs `work` on a background thread, then `done` on the loop. Both are destroyed on the loop.
  virtual void Compute(Callback work, Callback done) = 0;
  // Has a thread with no other work sleep for `rest` and then compute for `work`. On the loop,
  // `done` is told how much time that lost to anything but this process's own threads.
  virtual void TimeLap(Duration rest, Duration work, std::function<void(Duration)> done) = 0;

  // What this node may store and send: its cluster's format, as far as it knows. A peer may learn
  // of a rise a moment earlier or later, so accept whatever arrives in any format.
  [[nodiscard]] Format format() const { return format_; }
  void set_format(Format format) { format_ = format; }

 private:
  Format format_ = kNewestFormat;
};

// Calls back once after a delay, unless it is set again or destroyed first.
class Timer {
 public:
  explicit Timer(Runtime& runtime) : runtime_(runtime) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { Clear(); }

  void Set(Duration delay, Runtime::Callback callback);
  void SetLast(Runtime::Callback callback);
  void Clear();
  [[nodiscard]] bool pending() const { return id_.has_value(); }

 private:
  [[nodiscard]] Runtime::Callback Arm(Runtime::Callback callback);

  Runtime& runtime_;
  std::optional<Runtime::TimerId> id_;
};

Task<> Sleep(Runtime& runtime, Duration delay);

// Lets other events in. Long loops call it, so that heartbeats and other tenants keep going.
inline Task<> Yield(Runtime& runtime) { return Sleep(runtime, Duration::zero()); }

// Waits for the rest of this turn of the loop, as ScheduleLast does.
Task<> EndOfTurn(Runtime& runtime);

// Waits for `signal`, but no longer than `limit`. The signal's other waiters may wake with it.
Task<> WaitAtMost(Runtime& runtime, Duration limit, Signal& signal);

// Cancels `task` and fails with kUnknown if it takes longer than `limit`.
template <class T>
Task<Result<T>> WithTimeout(Runtime& runtime, Duration limit, Task<Result<T>> task) {
  const Promise<Result<T>> outcome;
  Timer timer(runtime);
  timer.Set(limit, [outcome, limit] {
    outcome.Set(Fail(ErrorKind::kUnknown, "no answer in {:.3g} s", ToSeconds(limit)));
  });
  Scope scope;
  scope.Spawn(Fulfil(std::move(task), outcome));
  co_return co_await outcome.Get();
}

// Returns `work()`, computed on a background thread. The work outlives a cancelled caller, so it
// must own everything that it touches.
template <class Work, class T = std::invoke_result_t<Work&>>
Task<T> Offload(Runtime& runtime, Work work) {
  auto state = std::make_shared<std::pair<Work, std::optional<T>>>(std::move(work), std::nullopt);
  const Promise<T> outcome;
  runtime.Compute([state] { state->second.emplace(state->first()); },
                  [state, outcome] { outcome.Set(std::move(*state->second)); });
  co_return co_await outcome.Get();
}

}  // namespace neap::io
