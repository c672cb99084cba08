// engine/throttle.h: slows one database's writers while its flushes or merges are behind, more the
// further behind they are, and at last refuses them.
#pragma once

#include <cstddef>
#include <string>

#include "base/sync.h"
#include "engine/agenda.h"
#include "engine/context.h"
#include "engine/flusher.h"

namespace neap::engine {

class Throttle {
 public:
  Throttle(const Context& context, const Flusher& flusher, const Agenda& agenda)
      : context_(context), flusher_(flusher), agenda_(agenda) {}

  [[nodiscard]] bool engaged() const { return MemoryPressure() > 0 || PilePressure() > 0; }
  // Waits for a writer's turn. Fails with kUnavailable if that takes too long.
  Task<Result<>> Wait();
  // Puts off the next turn by the time that a write of this size is worth.
  void Charge(std::size_t bytes);
  // While it is engaged.
  [[nodiscard]] std::string Cause() const;

 private:
  // Writers are slowed above 0, and are at their slowest from 1.
  [[nodiscard]] double MemoryPressure() const;
  [[nodiscard]] double PilePressure() const;
  [[nodiscard]] bool Stopped() const;

  const Context& context_;
  const Flusher& flusher_;
  const Agenda& agenda_;
  Semaphore line_{1};
  Uptime next_turn_{};
};

}  // namespace neap::engine
