#include "engine/memory_budget.h"

#include <algorithm>
#include <utility>

namespace neap::engine {
namespace {

double Ratio(std::size_t part, std::size_t whole) {
  return static_cast<double>(part) / static_cast<double>(whole);
}

}  // namespace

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

double MemoryBudget::Account::pressure() const {
  // One memtable being flushed and another being filled is normal.
  const double own = Ratio(bytes_, budget_.limits_.flush_bytes) - 2;
  // A full host slows only those that hold at least their share of it.
  if (bytes_ * budget_.holders_ < budget_.bytes_) return own;
  return std::max(own, 2 * (Ratio(budget_.bytes_, budget_.limits_.host_bytes) - 1));
}

}  // namespace neap::engine
