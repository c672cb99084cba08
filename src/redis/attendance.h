// redis/attendance.h: keeps a write from being run long after its client has given up on it.
//
// By then the client may have written something newer, or a pop would take a job for nobody. But a
// client that has closed its connection looks like one that has only stopped sending, and waits
// for its replies. So its end counts only if it was kept waiting: by a host that stood still, or
// for want of a primary. After any other long wait, which may be its own doing, a reply tells: a
// closed connection answers it with a reset.
#pragma once

#include "io/network.h"
#include "io/runtime.h"
#include "redis/backend.h"

namespace neap::redis {

// Notices that the host's loop has stood still.
class Stalls {
 public:
  explicit Stalls(io::Runtime& runtime) : runtime_(runtime), pulse_(runtime) { Pulse(); }

  // When the last one ended. That may be now: input is read before timers fire.
  [[nodiscard]] Uptime Ended();

 private:
  void Pulse();

  io::Runtime& runtime_;
  io::Timer pulse_;
  Uptime awake_ = runtime_.Now();
  Instant awake_by_wall_ = runtime_.WallTime();
  Uptime ended_ = Uptime::min();
};

// Of one connection.
class Attendance final : public Caller {
 public:
  Attendance(io::Runtime& runtime, Stalls& stalls, const io::Stream& stream)
      : runtime_(runtime), stalls_(stalls), stream_(stream) {}

  // Input has come while none was waiting.
  void OnFreshInput() { seen_ = runtime_.Now(); }
  void OnHeldUp() override { held_up_ = runtime_.Now(); }
  [[nodiscard]] Result<> CheckPresent() override;
  [[nodiscard]] bool backlogged() const override { return backlogged_; }
  void set_backlogged(bool backlogged) { backlogged_ = backlogged; }
  [[nodiscard]] bool is_worker() const override { return worker_; }
  void OnWaitForJob() { worker_ = true; }
  // A batch has been answered, but took long. While doubtful(), send the replies so far before a
  // write, and then await their echo.
  void OnSlowAnswer() { answered_slowly_ = runtime_.Now(); }
  [[nodiscard]] bool doubtful() const;
  Task<> AwaitEcho();
  // The same for a client that has been waiting by its own wish, and so was surely kept waiting.
  [[nodiscard]] Result<> Verify();

 private:
  io::Runtime& runtime_;
  Stalls& stalls_;
  const io::Stream& stream_;
  Uptime seen_ = runtime_.Now();
  Uptime held_up_ = Uptime::min();
  Uptime answered_slowly_ = Uptime::min();
  bool gone_ = false;
  bool backlogged_ = false;
  bool worker_ = false;
};

}  // namespace neap::redis
