// io/patience.h: the pauses between tries at something that keeps failing.
#pragma once

#include <algorithm>

#include "io/runtime.h"

namespace neap::io {

class Patience {
 public:
  Patience(Runtime& runtime, Duration first, Duration longest)
      : runtime_(runtime), next_(first), longest_(longest) {}

  // Doubles each time, and is blurred so that those who failed together don't try together.
  [[nodiscard]] Duration Next() {
    const Duration pause = runtime_.random().Between(next_ / 2, next_);
    next_ = std::min(2 * next_, longest_);
    return pause;
  }

  Task<> Pause() { return Sleep(runtime_, Next()); }

 private:
  Runtime& runtime_;
  Duration next_;
  Duration longest_;
};

}  // namespace neap::io
