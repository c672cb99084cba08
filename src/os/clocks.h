// os/clocks.h: the kernel's clocks.
#pragma once

#include <ctime>

#include "base/time.h"

namespace neap::os {

inline Duration ReadClock(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec / 1000);
}

}  // namespace neap::os
