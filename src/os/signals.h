// os/signals.h: the requests to stop that a process gets from outside.
#pragma once

#include "base/task.h"
#include "os/descriptor.h"
#include "os/runtime.h"

namespace neap::os {

// While it lives, SIGTERM and SIGINT no longer end the process.
class StopSignals {
 public:
  explicit StopSignals(Runtime& runtime);
  ~StopSignals();

  // Returns once one has come.
  Task<> Wait();
  [[nodiscard]] bool received() const { return received_; }

 private:
  Descriptor signals_;
  Watch watch_;
  bool received_ = false;
  Signal changed_;
};

}  // namespace neap::os
