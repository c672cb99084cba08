#include "io/runtime.h"

namespace neap::io {

void Timer::Set(Duration delay, Runtime::Callback callback) {
  Clear();
  id_ = runtime_.Schedule(delay, [this, callback = std::move(callback)] {
    id_.reset();
    callback();
  });
}

void Timer::Clear() {
  if (id_) runtime_.Cancel(*id_);
  id_.reset();
}

Task<> Sleep(Runtime& runtime, Duration delay) {
  Signal never;
  co_await WaitAtMost(runtime, delay, never);
}

Task<> WaitAtMost(Runtime& runtime, Duration limit, Signal& signal) {
  Timer timer(runtime);
  timer.Set(limit, [&signal] { signal.NotifyAll(); });
  co_await signal.Wait();
}

}  // namespace neap::io
