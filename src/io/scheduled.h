// io/scheduled.h: a thread that competes for real cores. A simulated annex is not one.
#pragma once

#include "base/time.h"

namespace neap::io {

class Scheduled {
 public:
  // How long it has been ready to run and had no core. Zero if the kernel does not tell.
  [[nodiscard]] virtual Duration Queued() const = 0;

 protected:
  ~Scheduled() = default;
};

}  // namespace neap::io
