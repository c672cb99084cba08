// pool/pacer.h: a cap on bytes a second, shared evenly by the tasks that wait for it.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/sync.h"
#include "io/runtime.h"

namespace neap::pool {

class Pacer {
 public:
  Pacer(io::Runtime& runtime, std::uint64_t bytes_per_s)
      : runtime_(runtime), bytes_per_s_(bytes_per_s), accrued_at_(runtime.Now()) {}

  // Waits until the rate has paid for one turn's worth of `bytes`, and returns how much that was.
  Task<std::size_t> Pay(std::size_t bytes);

  // Zero means no cap. It applies to tasks that are waiting, too.
  void SetRate(std::uint64_t bytes_per_s);
  [[nodiscard]] std::uint64_t rate() const { return bytes_per_s_; }

 private:
  void Accrue();
  [[nodiscard]] double TurnBytes() const;

  io::Runtime& runtime_;
  std::uint64_t bytes_per_s_;
  double credit_bytes_ = 0;
  Uptime accrued_at_;
  Semaphore turn_{1};
  Signal rate_changed_;
};

}  // namespace neap::pool
