// os/call_ages.h: how long the oldest of the calls that several threads have made has been waiting.
#pragma once

#include <chrono>
#include <list>
#include <mutex>

#include "base/time.h"

namespace neap::os {

class CallAges {
  using Clock = std::chrono::steady_clock;

 public:
  using Call = std::list<Clock::time_point>::iterator;

  [[nodiscard]] Call Begin() {
    const std::lock_guard lock(mutex_);
    return began_.insert(began_.end(), Clock::now());
  }
  void End(Call call) {
    const std::lock_guard lock(mutex_);
    began_.erase(call);
  }
  [[nodiscard]] Duration Oldest() const {
    const std::lock_guard lock(mutex_);
    if (began_.empty()) return {};
    return std::chrono::duration_cast<Duration>(Clock::now() - began_.front());
  }

 private:
  mutable std::mutex mutex_;
  std::list<Clock::time_point> began_;
};

}  // namespace neap::os
