// engine/throttle.h: slows one database's writers while its flushes, merges or reclaiming are
// behind, more the further behind they are, and at last refuses them.
#pragma once

#include <algorithm>
#include <cstddef>
#include <string>

#include "base/sync.h"
#include "engine/agenda.h"
#include "engine/context.h"
#include "engine/dead_space.h"
#include "engine/flusher.h"

namespace neap::engine {

class Throttle {
 public:
  Throttle(const Context& context, Flusher& flusher, const Agenda& agenda,
           const DeadSpace& dead_space)
      : context_(context), flusher_(flusher), agenda_(agenda), dead_space_(dead_space) {}

  [[nodiscard]] bool engaged() const { return MemoryPressure() > 0 || PoolPressure() > 0; }
  // Whether a write that adds so much must not be logged now, whenever its turn came.
  [[nodiscard]] bool LacksRoom(std::size_t bytes) const { return RoomPressure(bytes) >= 1; }
  // Waits for a writer's turn, and for room for that much. Fails with kUnavailable if that takes
  // too long.
  Task<Result<>> Wait(std::size_t bytes);
  // Puts off the next turn by the time that a write of this size is worth.
  void Charge(std::size_t bytes);
  // While it is engaged.
  [[nodiscard]] std::string Cause(std::size_t bytes = 0) const;

 private:
  // Writers are slowed above 0, and are at their slowest from 1.
  [[nodiscard]] double RoomPressure(std::size_t bytes) const;
  [[nodiscard]] double MemoryPressure(std::size_t bytes = 0) const;
  [[nodiscard]] double PilePressure() const;
  [[nodiscard]] double PoolPressure() const {
    return std::max(PilePressure(), dead_space_.pace().Pressure());
  }
  [[nodiscard]] bool Piled() const;

  const Context& context_;
  Flusher& flusher_;
  const Agenda& agenda_;
  const DeadSpace& dead_space_;
  Semaphore line_{1};
  Uptime next_turn_{};
};

}  // namespace neap::engine
