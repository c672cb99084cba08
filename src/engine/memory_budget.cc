#include "engine/memory_budget.h"

#include <algorithm>
#include <utility>

namespace neap::engine {
namespace {

double Ratio(std::size_t part, std::size_t whole) {
  return static_cast<double>(part) / static_cast<double>(whole);
}

// Those within their share go on while a reserve lasts, and then within a part of it. A write of
// the largest size may have come just before the others were stopped.
constexpr std::uint64_t kLastShareDivisor = 8;
constexpr std::uint64_t kLeastReserveBytes = 64 * kMiB;

}  // namespace

// A share is of the limit. One of what is held would rise with the writes of those that it spares.
double Fullness::PressureOn(std::uint64_t held_bytes) const {
  if (bytes <= limit_bytes || limit_bytes == 0) return 0;
  std::uint64_t share_bytes = limit_bytes / std::max<std::uint64_t>(holders, 1);
  const std::uint64_t reserve_bytes = std::max(limit_bytes / 4, kLeastReserveBytes);
  if (bytes - limit_bytes >= (limit_bytes / 2) + reserve_bytes) share_bytes /= kLastShareDivisor;
  return held_bytes > share_bytes ? 2 * (Ratio(bytes, limit_bytes) - 1) : 0;
}

MemoryBudget::Account::Account(MemoryBudget& budget, std::function<void()> flush)
    : budget_(budget), flush_(std::move(flush)) {}

void MemoryBudget::Account::Set(std::size_t active_bytes, std::size_t frozen_bytes) {
  const std::size_t bytes = active_bytes + frozen_bytes;
  if (bytes > 0 && bytes_ == 0) {
    budget_.accounts_.push_back(*this);
    ++budget_.holders_;
  } else if (bytes == 0 && bytes_ > 0) {
    unlink();
    --budget_.holders_;
  }
  budget_.bytes_ += bytes - std::exchange(bytes_, bytes);

  if (active_bytes == 0) evicted_ = false;
  const std::size_t staying = evicted_ ? 0 : active_bytes;
  budget_.staying_bytes_ += staying - std::exchange(staying_bytes_, staying);

  if (staying_bytes_ >= budget_.limits_.flush_bytes) Evict();
  while (budget_.staying_bytes_ > budget_.limits_.host_bytes / 2) {
    std::max_element(budget_.accounts_.begin(), budget_.accounts_.end(),
                     [](const Account& left, const Account& right) {
                       return left.staying_bytes_ < right.staying_bytes_;
                     })
        ->Evict();
  }
}

void MemoryBudget::Account::Evict() {
  evicted_ = true;
  budget_.staying_bytes_ -= std::exchange(staying_bytes_, 0);
  flush_();
}

void MemoryBudget::Account::Relieve() {
  if (staying_bytes_ > 0) Evict();
}

double MemoryBudget::Account::pressure(std::size_t more_bytes) const {
  // One memtable being flushed and another being filled is normal.
  const double own = Ratio(bytes_, budget_.limits_.flush_bytes) - 2;
  const Fullness host{budget_.bytes_, budget_.limits_.host_bytes, budget_.holders_};
  return std::max(own, host.PressureOn(bytes_ + more_bytes));
}

}  // namespace neap::engine
