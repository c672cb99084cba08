// os/polling.h: a thread whose waits are nearly all short looks for work rather than sleep.
//
// Waking a thread costs the waker more than a request does, and the sleeper as much again. A write
// passes seven threads in a row. See journal/mixed-tail.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/time.h"

namespace neap::os {

// When to poll, as a pure rule.
class PollingRule {
 public:
  static constexpr Duration kLongest = 400us;

  [[nodiscard]] bool Pays(Uptime now) const;
  [[nodiscard]] bool Crowded(Uptime now) const { return now < crowded_until_; }
  // Whether it polled or slept.
  void OnWaited(Duration waited);
  // It offered its core to other threads, and got it back after `away`.
  void OnYielded(Uptime now, Duration away);

 private:
  int short_waits_ = 0;
  Uptime crowded_until_{};
};

// For one thread.
class Polling {
 public:
  // Whether `ready` has returned true. If not, sleep, and then call OnWoken.
  [[nodiscard]] bool Until(absl::FunctionRef<bool()> ready);
  void OnWoken();
  // For a wait that another thread, which is running, will soon end.
  void ForRunningThread(absl::FunctionRef<bool()> ready);

  // Of the thread's processor time.
  [[nodiscard]] Duration spent() const { return spent_; }

 private:
  bool Poll(Uptime& now, Duration longest, absl::FunctionRef<bool()> ready);

  PollingRule rule_;
  Uptime began_{};
  Duration spent_{};
};

}  // namespace neap::os
