#include "io/runtime.h"

namespace neap::io {

void Timer::Set(Duration delay, Runtime::Callback callback) {
  id_ = runtime_.Schedule(delay, Arm(std::move(callback)));
}

void Timer::SetLast(Runtime::Callback callback) {
  id_ = runtime_.ScheduleLast(Arm(std::move(callback)));
}

Runtime::Callback Timer::Arm(Runtime::Callback callback) {
  Clear();
  return [this, callback = std::move(callback)] {
    id_.reset();
    callback();
  };
}

void Timer::Clear() {
  if (id_) runtime_.Cancel(*id_);
  id_.reset();
}

Task<> Sleep(Runtime& runtime, Duration delay) {
  Signal never;
  co_await WaitAtMost(runtime, delay, never);
}

Task<> EndOfTurn(Runtime& runtime) {
  Signal ended;
  Timer timer(runtime);
  timer.SetLast([&ended] { ended.NotifyAll(); });
  co_await ended.Wait();
}

Task<> WaitAtMost(Runtime& runtime, Duration limit, Signal& signal) {
  Timer timer(runtime);
  timer.Set(limit, [&signal] { signal.NotifyAll(); });
  co_await signal.Wait();
}

}  // namespace neap::io
