#include "os/door.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>

#include "os/polling.h"

namespace neap::os {
namespace {

// About what it costs to fall asleep and be woken. Most turns and visits are shorter.
constexpr std::chrono::microseconds kSpinTime{20};

}  // namespace

void Door::BeginToShut() {
  while (!Change(kOpen, kShut) && !Change(kVisited, kAwaited)) {
  }
}

void Door::FinishShutting(Polling* polling) { WaitWhile(kAwaited, polling); }

void Door::Open() {
  if (Change(kShut, kOpen)) return;
  state_ = kVisited;
  Wake();
}

void Door::Seal() {
  state_ = kSealed;
  Wake();
}

bool Door::Enter(Polling* polling) {
  while (!Change(kOpen, kVisited)) {
    if (Change(kShut, kKnocked)) {
      WaitWhile(kKnocked, polling);
      return state_ != kSealed;
    }
    if (state_ == kSealed) return false;
  }
  return true;
}

void Door::Leave() {
  if (Change(kVisited, kOpen)) return;
  state_ = kShut;
  Wake();
}

void Door::WaitWhile(State state, Polling* polling) {
  if (state_ != state) return;
  const auto sleep_at = std::chrono::steady_clock::now() + kSpinTime;
  while (std::chrono::steady_clock::now() < sleep_at) {
    if (state_ != state) return;
  }
  if (polling != nullptr) polling->ForRunningThread([&] { return state_ != state; });
  if (state_ != state) return;
  ++sleepers_;
  while (state_ == state) syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, state, nullptr);
  --sleepers_;
}

void Door::Wake() {
  if (sleepers_ > 0) syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, 2);
}

}  // namespace neap::os
