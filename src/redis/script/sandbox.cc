#include "redis/script/sandbox.h"

#include <algorithm>

#include "base/check.h"
#include "base/rare.h"
#include "redis/script/interrupter.h"
#include "redis/script/libraries.h"

namespace neap::redis::script {
namespace {

constexpr std::size_t kMostStackBytes = 256 * kKiB;
constexpr std::size_t kLoanStepBytes = 64 * kKiB;

constexpr std::uint64_t kInstructionCost = 4;
constexpr std::uint64_t kAllocationCost = 32;

constexpr int kInstructionsPerHook = 512;

constexpr std::size_t kLargeBytes = kMostMemoryBytes / 4;
constexpr int kLeastPausePercent = 103;
constexpr int kWholeCycle = 0;  // As the size of the collector's step.

Failure RanTooLong() {
  Rare<"redis: a script ran too long">();
  return Fail(ErrorKind::kInvalid,
              "ERR the script was stopped, and changed nothing: the limit is {} s of work",
              kMostTime / 1s);
}

}  // namespace

Task<Result<>> Sandbox::Run(Meter& meter, std::uint64_t seed, lua_CFunction body, void* job) {
  NEAP_CO_TRY(Interrupter::Prepare());
  Meter::Loan loan(meter);
  meter_ = &meter;
  loan_ = &loan;
  paid_bytes_ = estimate_ = 0;
  spent_before_ = meter.spent();
  body_ = body;
  job_ = job;
  random_.seed(seed);
  for (;;) {
    Resume();
    switch (pause_) {
      case Pause::kDone:
        co_return {};
      case Pause::kRest:
        co_await meter.Rest();
        break;
      case Pause::kErrand:
        NEAP_CO_TRY(co_await (*errand_)());
        break;
      case Pause::kInterrupted: {
        // No time passes in a simulation, where a tick must change nothing.
        const std::size_t spent = meter.spent();
        meter.End();
        if (meter.spent() == spent) break;
        if (OutOfTime()) co_return RanTooLong();
        if (meter.MustRest()) co_await meter.Rest();
        break;
      }
      case Pause::kStarved:
        co_return Meter::Starved();
      case Pause::kFailed:
        co_return Fail(
            ErrorKind::kInvalid,
            "ERR the script was stopped, and changed nothing: its result is nested past the limit");
      case Pause::kTime:
        co_return RanTooLong();
      case Pause::kMemory:
        co_return Fail(ErrorKind::kInvalid,
                       "ERR the script was stopped, and changed nothing: the limits are {} MiB of "
                       "memory and {} KiB of stack",
                       kMostMemoryBytes / kMiB, kMostStackBytes / kKiB);
    }
  }
}

void Sandbox::Resume() {
  const auto suspend = [](void* self) {
    static_cast<Sandbox*>(self)->Suspend(Pause::kInterrupted);
  };
  if (Interrupter::Ticked()) meter_->End();
  const Interrupter interrupter(suspend, this, exposed_);
  fiber_.Resume();
}

void Sandbox::Main(void* self) {
  Sandbox& sandbox = *static_cast<Sandbox*>(self);
  sandbox.lua_ = lua_newstate(Allocate, self);
  NEAP_CHECK(sandbox.lua_ != nullptr && lua_cpcall(sandbox.lua_, OpenLibraries, nullptr) == 0);
  lua_sethook(sandbox.lua_, Hook, LUA_MASKCOUNT, kInstructionsPerHook);
  for (;;) {
    sandbox.Grow(0);
    const bool ran = lua_cpcall(sandbox.lua_, sandbox.body_, nullptr) == 0;
    sandbox.Expose(false);
    sandbox.Suspend(ran ? Pause::kDone : Pause::kFailed);
  }
}

Sandbox& Sandbox::Of(lua_State* lua) {
  void* self = nullptr;
  lua_getallocf(lua, &self);
  return *static_cast<Sandbox*>(self);
}

void* Sandbox::Allocate(void* self, void* block, std::size_t old_bytes, std::size_t new_bytes) {
  Sandbox& sandbox = *static_cast<Sandbox*>(self);
  const Shield shield(sandbox);
  if (new_bytes > old_bytes) sandbox.Grow(new_bytes);
  const bool was_large = sandbox.memory_bytes() > kLargeBytes;
  void* const resized = sandbox.heap_.Resize(block, old_bytes, new_bytes);
  if (was_large || sandbox.memory_bytes() > kLargeBytes) sandbox.PaceCollector();
  return resized;
}

// Left alone, Lua lets its memory double before it collects, and then takes its time. So a large
// state collects all at once, when half of its room is gone. An allocator may not collect, but
// these calls only set numbers.
void Sandbox::PaceCollector() {
  const std::size_t used = std::clamp(memory_bytes(), kLargeBytes, kMostMemoryBytes);
  const int growth = static_cast<int>(100 * (kMostMemoryBytes - used) / 2 / used);
  lua_gc(lua_, LUA_GCSETPAUSE, std::clamp(100 + growth, kLeastPausePercent, LUAI_GCPAUSE));
  lua_gc(lua_, LUA_GCSETSTEPMUL, used > kLargeBytes ? kWholeCycle : LUAI_GCMUL);
}

void Sandbox::Grow(std::size_t bytes) {
  if (bytes > kMostMemoryBytes || memory_bytes() + bytes > kMostMemoryBytes)
    Suspend(Pause::kMemory);
  if (memory_bytes() + bytes >= paid_bytes_) {
    paid_bytes_ = memory_bytes() + bytes + kLoanStepBytes;
    if (!loan_->Resize(paid_bytes_ + kMostStackBytes)) Suspend(Pause::kStarved);
  }
  Spend(kAllocationCost + (bytes / 4));
}

void Sandbox::Hook(lua_State* lua, lua_Debug* /*event*/) {
  Of(lua).Spend(kInstructionsPerHook * kInstructionCost);
}

// A meter counts the time that passes, if that is more. In a simulation none does.
bool Sandbox::OutOfTime() const {
  return std::max(estimate_, meter_->spent() - spent_before_) > kMostTime / 1ns;
}

void Sandbox::Spend(std::uint64_t cost) {
  const Shield shield(*this);
  estimate_ += cost;
  if (Interrupter::Ticked()) meter_->End();
  if (OutOfTime()) Suspend(Pause::kTime);
  if (fiber_.used_bytes() > kMostStackBytes) Suspend(Pause::kMemory);
  meter_->Spend(cost);
  if (meter_->starved()) Suspend(Pause::kStarved);
  if (meter_->MustRest()) Suspend(Pause::kRest);
}

void Sandbox::Await(Errand errand) {
  errand_ = &errand;
  Suspend(Pause::kErrand);
  errand_ = nullptr;
}

void Sandbox::Suspend(Pause why) {
  const Shield shield(*this);
  pause_ = why;
  fiber_.Suspend();
}

void Sandbox::Append(std::string_view text) {
  if (const std::size_t size = text_.size() + text.size(); size > text_.capacity()) {
    const Shield shield(*this);
    const std::size_t capacity = std::max(size, 2 * text_.capacity());
    Grow(capacity);
    text_.reserve(capacity);
  }
  text_.append(text);
}

}  // namespace neap::redis::script
