#include "redis/script/sandbox.h"

#include <algorithm>
#include <cstdlib>

#include "base/check.h"
#include "base/rare.h"
#include "redis/script/libraries.h"

namespace neap::redis::script {
namespace {

constexpr std::size_t kMostStackBytes = 256 * kKiB;
constexpr std::size_t kBlockOverheadBytes = 16;
constexpr std::size_t kLoanStepBytes = 64 * kKiB;

constexpr std::uint64_t kInstructionCost = 4;
constexpr std::uint64_t kAllocationCost = 32;

// One instruction may go through all of the heap, to compare two long strings. So the larger the
// heap, the sooner the clock is read.
constexpr std::size_t kBytesBetweenHooks = 256 * kMiB;
constexpr std::size_t kLongestHookPeriod = 512;

}  // namespace

Sandbox::~Sandbox() {
  meter_ = nullptr;
  if (lua_ != nullptr) lua_close(lua_);
}

Task<Result<>> Sandbox::Run(Meter& meter, std::uint64_t seed, lua_CFunction body, void* job) {
  Meter::Loan loan(meter);
  meter_ = &meter;
  loan_ = &loan;
  paid_bytes_ = estimate_ = 0;
  spent_before_ = meter.spent();
  body_ = body;
  job_ = job;
  random_ = Random(seed);
  for (;;) {
    fiber_.Resume();
    switch (pause_) {
      case Pause::kDone:
        co_return {};
      case Pause::kRest:
        co_await meter.Rest();
        break;
      case Pause::kErrand:
        NEAP_CO_TRY(co_await (*errand_)());
        break;
      case Pause::kStarved:
        co_return Meter::Starved();
      case Pause::kFailed:
        co_return Fail(ErrorKind::kInvalid, "ERR the script's result is nested too deeply");
      case Pause::kTime:
        Rare<"redis: a script ran too long">();
        co_return Fail(ErrorKind::kInvalid,
                       "ERR the script was stopped, and changed nothing: the limit is {} s of work",
                       kMostTime / 1s);
      case Pause::kMemory:
        co_return Fail(ErrorKind::kInvalid,
                       "ERR the script was stopped, and changed nothing: the limits are {} MiB of "
                       "memory and {} KiB of stack",
                       kMostMemoryBytes / kMiB, kMostStackBytes / kKiB);
    }
  }
}

void Sandbox::Main(void* self) {
  Sandbox& sandbox = *static_cast<Sandbox*>(self);
  // Until there is a state to close, nothing may stop it.
  Meter* const meter = std::exchange(sandbox.meter_, nullptr);
  sandbox.lua_ = lua_newstate(Allocate, self);
  NEAP_CHECK(sandbox.lua_ != nullptr && lua_cpcall(sandbox.lua_, OpenLibraries, nullptr) == 0);
  sandbox.meter_ = meter;
  for (;;) {
    sandbox.Grow(0);
    const bool ran = lua_cpcall(sandbox.lua_, sandbox.body_, nullptr) == 0;
    sandbox.Suspend(ran ? Pause::kDone : Pause::kFailed);
  }
}

Sandbox& Sandbox::Of(lua_State* lua) {
  void* self = nullptr;
  lua_getallocf(lua, &self);
  return *static_cast<Sandbox*>(self);
}

// Lua is ready for any request for more to fail, so it can be left and closed at such a point.
void* Sandbox::Allocate(void* self, void* block, std::size_t old_bytes, std::size_t new_bytes) {
  Sandbox& sandbox = *static_cast<Sandbox*>(self);
  const auto with_overhead = [](std::size_t bytes) {
    return bytes == 0 ? 0 : bytes + kBlockOverheadBytes;
  };
  if (new_bytes > old_bytes && sandbox.meter_ != nullptr) sandbox.Grow(new_bytes);
  sandbox.heap_bytes_ += with_overhead(new_bytes) - with_overhead(old_bytes);
  if (new_bytes > 0) return std::realloc(block, new_bytes);
  std::free(block);
  return nullptr;
}

void Sandbox::Grow(std::size_t bytes) {
  if (bytes > kMostMemoryBytes || memory_bytes() + bytes > kMostMemoryBytes)
    Suspend(Pause::kMemory);
  if (memory_bytes() + bytes >= paid_bytes_) {
    paid_bytes_ = memory_bytes() + bytes + kLoanStepBytes;
    if (!loan_->Resize(paid_bytes_ + kMostStackBytes)) Suspend(Pause::kStarved);
    SetHook();
  }
  Spend(kAllocationCost + (bytes / 4));
}

void Sandbox::SetHook() {
  hook_period_ = static_cast<int>(std::min(kBytesBetweenHooks / paid_bytes_, kLongestHookPeriod));
  lua_sethook(lua_, Hook, LUA_MASKCOUNT, hook_period_);
}

void Sandbox::Hook(lua_State* lua, lua_Debug* /*event*/) {
  Sandbox& sandbox = Of(lua);
  sandbox.meter_->End();
  sandbox.Spend(sandbox.hook_period_ * kInstructionCost);
}

void Sandbox::Spend(std::uint64_t cost) {
  estimate_ += cost;
  // A meter counts the time that passes, if that is more. In a simulation none does.
  if (std::max(estimate_, meter_->spent() - spent_before_) > kMostTime / 1ns) Suspend(Pause::kTime);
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
  pause_ = why;
  fiber_.Suspend();
}

void Sandbox::Append(std::string_view text) {
  if (const std::size_t size = text_.size() + text.size(); size > text_.capacity()) {
    const std::size_t capacity = std::max(size, 2 * text_.capacity());
    Grow(capacity);
    text_.reserve(capacity);
  }
  text_.append(text);
}

}  // namespace neap::redis::script
