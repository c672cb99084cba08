// engine/chore_meter.h: the meter of an engine's own work, which no tenant is charged for.
//
// Blocks in the page cache are read without waiting, so a scan of dead keys would otherwise hold
// the loop until it found a live one.
#pragma once

#include <cstddef>

#include "base/meter.h"
#include "base/sync.h"
#include "io/runtime.h"

namespace neap::engine {

// Any number of tasks may share it, and together they have one allowance in each turn.
class ChoreMeter final : public Meter {
 public:
  explicit ChoreMeter(io::Runtime& runtime) : runtime_(runtime) {}

  void Spend(std::size_t cost) override { unrested_ += cost; }
  [[nodiscard]] bool MustRest() override { return unrested_ >= kTurnCost; }
  [[nodiscard]] bool ShouldRest() override { return MustRest(); }
  Task<> Rest() override {
    const Semaphore::Permit first = co_await line_.Acquire();
    if (!MustRest()) co_return;
    co_await io::Yield(runtime_);
    unrested_ = 0;
  }

 private:
  // About half a millisecond.
  static constexpr std::size_t kTurnCost = 512 * kOperationCost;

  io::Runtime& runtime_;
  std::size_t unrested_ = 0;
  Semaphore line_{1};
};

}  // namespace neap::engine
