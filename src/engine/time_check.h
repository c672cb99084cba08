// engine/time_check.h: shows that a request came by some time of day. See clock/premise.h.
//
// What is logged can't be taken back, so a write whose effect rests on the time waits for this.
#pragma once

#include "base/task.h"
#include "base/time.h"

namespace neap::engine {

class TimeCheck {
 public:
  // The transaction's result is right if its request came by then: see Attempt::RightUntil.
  virtual void Assume(Instant right_until) = 0;
  // Whether the clocks have shown that it did.
  [[nodiscard]] virtual bool BorneOut() = 0;
  // The same, once enough of them have answered.
  virtual Task<bool> AskClocks() = 0;

 protected:
  ~TimeCheck() = default;
};

}  // namespace neap::engine
