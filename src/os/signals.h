// os/signals.h: the requests to stop that a process gets from outside.
#pragma once

#include <csignal>

#include "base/task.h"
#include "os/descriptor.h"
#include "os/runtime.h"

namespace neap::os {

// While it lives, SIGTERM and SIGINT no longer end the process.
class StopSignals {
 public:
  explicit StopSignals(Runtime& runtime);
  ~StopSignals();

  // Returns the first to come, once it has.
  Task<int> Wait();
  [[nodiscard]] bool received() const { return received_ != 0; }

 private:
  sigset_t mask_before_{};
  Descriptor signals_;
  Watch watch_;
  int received_ = 0;
  Signal changed_;
};

}  // namespace neap::os
