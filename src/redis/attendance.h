// redis/attendance.h: how long a client has waited, and whether it has given up meanwhile.
//
// A request's age runs from when it was read, or reading was paused, or the loop stood still. Only
// time spent waiting for the client's own bytes is left out, so no other wait need report itself.
//
// A client that has closed its connection looks like one that has only stopped sending, and waits
// for its replies. Nothing tells them apart: a load balancer takes a reply for either, and a
// machine that has gone sends no reset. So every end counts, but only once its request is late. See
// host/write_order.h.
#pragma once

#include <vector>

#include "io/dated.h"
#include "io/network.h"
#include "io/runtime.h"
#include "redis/backend.h"
#include "redis/limits.h"

namespace neap::redis {

// A shorter stall goes unnoticed, so every request is taken to have waited this much more.
inline constexpr Duration kLeastStall = 100ms;
// The part of that which is not needed, since a host notices stalls that are so much shorter.
inline constexpr Duration kSpareMargin = 10ms;
// What is read this soon after a long stall may have lain in the kernel all through it.
inline constexpr Duration kBacklog = 2 * kHeldUp;

// Notices that the host's loop has stood still.
class Stalls {
 public:
  explicit Stalls(io::Runtime& runtime) : runtime_(runtime), pulse_(runtime) { Pulse(); }

  // When the last one of kHeldUp or more ended. That may be now: input is read before timers fire.
  [[nodiscard]] Uptime Ended();
  // After that call: how much they may add to the age of what was read at that time.
  [[nodiscard]] Duration Uncounted(Uptime read_at) const;

 private:
  struct Stall {
    Uptime began;
    Uptime ended;
    Duration length;  // More than lies between those, if the time since boot stood still.
  };

  void Pulse();

  io::Runtime& runtime_;
  io::Timer pulse_;
  Uptime awake_ = runtime_.Now();
  Instant awake_by_wall_ = runtime_.WallTime();
  Uptime ended_ = Uptime::min();
  std::vector<Stall> short_;  // Of the last moments.
};

// Of one connection.
class Attendance final : public Caller {
 public:
  Attendance(io::Runtime& runtime, Stalls& stalls, const io::Stream& stream, const io::Dated& dates,
             std::uint64_t id)
      : runtime_(runtime), stalls_(stalls), stream_(stream), dates_(dates), id_(id) {}

  // It has answered all that it can, and waits for input. `whole` if no request is half read.
  void OnIdle(bool whole);
  // `first` if the parser has looked at all earlier input.
  void OnInput(Uptime read_at, bool first);
  // All that came before that input has been answered.
  void OnCaughtUp() { since_ = next_since_; }
  // The input so far may have lain unread for this long, behind another loop.
  void OnHeldUp(Duration length);
  void OnPause(bool paused);
  void OnEnd();
  // By the host, for whatever reason.
  void OnClosed();
  // The next request may have waited behind this one.
  void OnAnswered() { pipelined_ = true; }
  void OnWaitForJob() { worker_ = true; }
  void set_blocking(bool blocking) { blocking_ = blocking; }

  [[nodiscard]] std::uint64_t id() const override { return id_; }
  [[nodiscard]] Uptime waiting_since() override;
  [[nodiscard]] bool late() override;
  void OnLostTime() override { lost_time_ = runtime_.Now(); }
  [[nodiscard]] bool dated() override;
  [[nodiscard]] Result<> CheckPresent() override;
  [[nodiscard]] Failure Dismiss() override;
  [[nodiscard]] bool blocking() const override { return blocking_; }
  [[nodiscard]] bool ended() const override;
  void WatchEnd(EndWatcher& watcher) override;
  [[nodiscard]] bool backlogged() const override { return paused_; }
  [[nodiscard]] bool is_worker() const override { return worker_; }

  // A reset shows that a client has gone, though the lack of one shows nothing. So while
  // may_bring_reset(), send the replies so far before a write, and then await that.
  [[nodiscard]] bool may_bring_reset();
  Task<> AwaitReset();
  // As CheckPresent, for a client that waits by its own wish. Any end counts.
  [[nodiscard]] Result<> Verify();

 private:
  io::Runtime& runtime_;
  Stalls& stalls_;
  const io::Stream& stream_;
  const io::Dated& dates_;
  std::uint64_t id_;
  Uptime since_ = runtime_.Now();  // Of the oldest request that is unanswered.
  Uptime next_since_ = since_;     // Of the input that the parser has yet to look at.
  std::optional<Uptime> idle_since_;
  std::optional<Uptime>
      came_at_;  // Its input, by the stream. That is asked only once it has ended.
  Uptime lost_time_ = Uptime::min();
  internal::LinkedList<EndWatcher> watchers_;
  bool paused_ = false;
  bool was_paused_ = false;  // Since the last input, so the next may have lain in the kernel.
  mutable bool ended_ = false;
  bool pipelined_ = false;  // The present request was sent without waiting for the last.
  bool awaited_reset_ = false;
  bool gone_ = false;
  bool blocking_ = false;
  bool worker_ = false;
};

}  // namespace neap::redis
