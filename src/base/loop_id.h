// base/loop_id.h: which loop is running, so that touching another's state fails a check.
#pragma once

#include <cstdint>
#include <utility>

#include "base/check.h"

namespace neap {

// The default is no loop, such as a test that looks in from outside. That may touch anything.
struct LoopId {
  bool operator==(const LoopId&) const = default;

  std::uint32_t node = 0;    // Simulated nodes share a process, and tests join them as they like.
  std::uint32_t number = 0;  // Zero for its main loop.
};

namespace internal {
inline constinit thread_local LoopId current_loop;
}  // namespace internal

[[nodiscard]] inline LoopId CurrentLoop() { return internal::current_loop; }

inline void CheckOnLoop(LoopId owner) {
  const LoopId here = CurrentLoop();
  NEAP_CHECK(here.number == owner.number || here.node != owner.node);
}

// While it lives, the calling thread is running that loop.
class OnLoop {
 public:
  explicit OnLoop(LoopId loop) : outer_(std::exchange(internal::current_loop, loop)) {}
  OnLoop(const OnLoop&) = delete;
  OnLoop& operator=(const OnLoop&) = delete;
  ~OnLoop() { internal::current_loop = outer_; }

 private:
  LoopId outer_;
};

}  // namespace neap
