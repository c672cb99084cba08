#include "pool/pacer.h"

#include <algorithm>

namespace neap::pool {
namespace {

// A task pays for this long at a time, so a small job doesn't wait for all of a large one's read.
// As much unused rate is remembered, which covers late timers and the gaps between reads.
constexpr Duration kTurn = 50ms;

}  // namespace

Task<std::size_t> Pacer::Pay(std::size_t bytes) {
  if (bytes_per_s_ == 0) co_return bytes;
  const Semaphore::Permit permit = co_await turn_.Acquire();
  Accrue();
  const std::size_t part = std::min(bytes, static_cast<std::size_t>(TurnBytes()) + 1);
  credit_bytes_ -= static_cast<double>(part);
  while (credit_bytes_ < 0 && bytes_per_s_ != 0) {
    const Duration debt = Scale(1s, -credit_bytes_ / static_cast<double>(bytes_per_s_));
    co_await io::WaitAtMost(runtime_, debt + 1us, rate_changed_);
    Accrue();
  }
  co_return part;
}

void Pacer::SetRate(std::uint64_t bytes_per_s) {
  Accrue();
  bytes_per_s_ = bytes_per_s;
  rate_changed_.NotifyAll();
}

void Pacer::Accrue() {
  const Uptime now = runtime_.Now();
  credit_bytes_ += ToSeconds(now - accrued_at_) * static_cast<double>(bytes_per_s_);
  credit_bytes_ = std::min(credit_bytes_, TurnBytes());
  accrued_at_ = now;
}

double Pacer::TurnBytes() const { return ToSeconds(kTurn) * static_cast<double>(bytes_per_s_); }

}  // namespace neap::pool
