// redis/script/sandbox.h: a Lua state that pays for its time and memory, and can wait.
//
// Lua runs on a fiber. It leaves that to rest, to have a command run, when it is interrupted, or
// because it is past a limit. Then it is simply never resumed, so no script can catch being
// stopped. For that reason, and because Lua raises errors by longjmp, code that Lua calls must hold
// nothing with a destructor. Any call into Lua may be where it is suspended.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <lua.hpp>
#include <random>
#include <string>
#include <string_view>

#include "base/meter.h"
#include "base/time.h"
#include "redis/script/fiber.h"
#include "redis/script/heap.h"

namespace neap::redis::script {

inline constexpr Duration kMostTime = 1s;
inline constexpr std::size_t kMostMemoryBytes = 64 * kMiB;

class Sandbox {
 public:
  using Errand = absl::FunctionRef<Task<Result<>>()>;

  // While it lives, the script is not interrupted within the C library. Code that Lua calls needs
  // one to allocate, to take a lock or to change what is not the sandbox's. It must not call Lua
  // then.
  class Shield {
   public:
    explicit Shield(Sandbox& sandbox) : sandbox_(sandbox), exposed_(sandbox.Expose(false)) {}
    Shield(const Shield&) = delete;
    Shield& operator=(const Shield&) = delete;
    ~Shield() { sandbox_.Expose(exposed_); }

   private:
    Sandbox& sandbox_;
    bool exposed_;
  };

  Sandbox() = default;
  Sandbox(const Sandbox&) = delete;
  Sandbox& operator=(const Sandbox&) = delete;

  // Calls `body`, for which job() is then `job`. If it fails or is cancelled, the sandbox can only
  // be destroyed. A kInvalid error is a reply for the client.
  Task<Result<>> Run(Meter& meter, std::uint64_t seed, lua_CFunction body, void* job);
  [[nodiscard]] std::size_t memory_bytes() const { return heap_.bytes() + text_.capacity(); }

  // The rest is for the functions that Lua calls.

  [[nodiscard]] static Sandbox& Of(lua_State* lua);
  [[nodiscard]] void* job() const { return job_; }
  // That of lrand48, as in Redis, so that a seed gives the same numbers.
  using Generator = std::linear_congruential_engine<std::uint64_t, 0x5deece66d, 11, 1ULL << 48>;
  [[nodiscard]] Generator& random() { return random_; }
  // For work that is about to be done, in nanoseconds. It may rest, or never return.
  void Spend(std::uint64_t cost);
  // A body begins shielded. It must be exposed while Lua works on what the tenant has chosen.
  // Returns what it was.
  bool Expose(bool exposed) {
    const bool before = exposed_;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    exposed_ = exposed;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return before;
  }
  // Returns only if the errand succeeds.
  void Await(Errand errand);

  // Builds a string. No Lua code may run between the first and the last of these.
  void BeginText() { text_.clear(); }
  void Append(std::string_view text);
  void Append(char byte) { Append({&byte, 1}); }
  [[nodiscard]] std::string_view text() const { return text_; }
  void PushText() { lua_pushlstring(lua_, text_.data(), text_.size()); }

 private:
  enum class Pause : std::uint8_t {
    kDone,
    kFailed,
    kRest,
    kErrand,
    kInterrupted,
    kStarved,
    kTime,
    kMemory
  };

  static void Main(void* self);
  static void* Allocate(void* self, void* block, std::size_t old_bytes, std::size_t new_bytes);
  static void Hook(lua_State* lua, lua_Debug* event);
  void Grow(std::size_t bytes);
  void PaceCollector();
  [[nodiscard]] bool OutOfTime() const;
  void Resume();
  void Suspend(Pause why);

  lua_State* lua_ = nullptr;
  Heap heap_;
  std::string text_;

  // Of the present run.
  Meter* meter_ = nullptr;
  Meter::Loan* loan_ = nullptr;
  std::size_t paid_bytes_ = 0;
  std::uint64_t estimate_ = 0;
  std::size_t spent_before_ = 0;
  lua_CFunction body_ = nullptr;
  void* job_ = nullptr;
  Generator random_{0};
  volatile bool exposed_ = false;
  Pause pause_ = Pause::kDone;
  const Errand* errand_ = nullptr;

  Fiber fiber_{Main, this};
};

}  // namespace neap::redis::script
