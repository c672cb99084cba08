// base/meter.h: what one tenant's request is charged as it runs, in memory and in time.
//
// Code that works for a tenant takes memory from its meter first, says what its work has cost, and
// rests when it is told to:
//
//   if (meter.MustRest()) co_await meter.Rest();
//   if (!meter.Take(size)) co_return Meter::Starved();
//   meter.Spend(size);
//
// This class allows everything. tenancy::Tab is the one that hosts use.
#pragma once

#include <cstddef>
#include <utility>

#include "base/gradual.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/task.h"

namespace neap {

// Work is counted in bytes handled, of about a nanosecond each. A small command is worth this many.
inline constexpr std::size_t kOperationCost = kKiB;

class Meter {
 public:
  // Memory that is given back when this is destroyed.
  class Loan {
   public:
    explicit Loan(Meter& meter) : meter_(meter) {}
    Loan(const Loan&) = delete;
    Loan& operator=(const Loan&) = delete;
    ~Loan() { meter_.Give(bytes_); }

    [[nodiscard]] Result<> Resize(std::size_t bytes) {
      meter_.Give(std::exchange(bytes_, 0));
      if (!meter_.Take(bytes)) return Starved();
      bytes_ = bytes;
      return {};
    }

   private:
    Meter& meter_;
    std::size_t bytes_ = 0;
  };

  [[nodiscard]] static Meter& Unlimited() {
    static Meter unlimited;
    return unlimited;
  }
  [[nodiscard]] static Failure Starved() {
    return Fail(ErrorKind::kUnavailable, "it is waiting for memory");
  }

  Meter() = default;
  Meter(const Meter&) = delete;
  Meter& operator=(const Meter&) = delete;
  virtual ~Meter() = default;

  // It never waits, since the request may hold what others are waiting for. After one refusal the
  // request is starved: whatever it goes on to do is discarded, and it is run again with more.
  virtual bool Take(std::size_t /*bytes*/) { return true; }
  virtual void Give(std::size_t /*bytes*/) {}
  [[nodiscard]] virtual bool starved() const { return false; }

  virtual void Spend(std::size_t /*cost*/) {}
  // What a limit on operations counts, however long that took.
  virtual void NoteRead(std::size_t /*keys*/, std::size_t /*bytes*/) {}
  // What a command read does not count if it will be sent again.
  virtual void EndCommand(bool /*sent_again*/) {}
  // What it has spent since it last began.
  [[nodiscard]] virtual std::size_t spent() const { return 0; }
  // ShouldRest says yes sooner. It is for work that loses nothing by being interrupted.
  [[nodiscard]] virtual bool MustRest() { return false; }
  [[nodiscard]] virtual bool ShouldRest() { return false; }
  virtual Task<> Rest() { co_return; }
  // For base/gradual.h.
  [[nodiscard]] Breather breather() {
    return [this](std::size_t bytes) { return Breathe(bytes); };
  }
  // Whether other tenants have been active lately.
  [[nodiscard]] virtual bool crowded() const { return false; }

  // The rest is for whoever runs the request.

  // Nothing that it took before is in use any more.
  virtual void Begin() {}
  virtual void End() {}
  // Gives up its memory, and waits for more than it last starved for.
  virtual Task<Result<>> AwaitMemory() { co_return {}; }
  // Its writes have been logged. They count against its tenant for as long as the meter lives.
  virtual void Logged(std::size_t /*bytes*/) {}
  // Whether too much of what its tenant has logged has yet to commit.
  [[nodiscard]] virtual bool backlogged() const { return false; }
  virtual Task<> AwaitCommits() { co_return; }

 private:
  Task<> Breathe(std::size_t cost) {
    Spend(cost);
    if (ShouldRest()) co_await Rest();
  }
};

}  // namespace neap
