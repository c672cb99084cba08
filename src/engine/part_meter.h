// engine/part_meter.h: the meter for a scan by a part of a transaction. See Transaction::TryPart.
//
// A part that waits is cancelled, and gives its memory back. A read that it has begun goes on, with
// nobody charged for it. So a part is lent too little to begin a large one.
#pragma once

#include "base/meter.h"

namespace neap::engine {

class PartMeter final : public Meter {
 public:
  explicit PartMeter(Meter& whole) : whole_(whole) {}

  bool Take(std::size_t bytes) override {
    refused_ = refused_ || bytes > kLargestLoanBytes;
    return !refused_ && whole_.Take(bytes);
  }
  void Give(std::size_t bytes) override { whole_.Give(bytes); }
  [[nodiscard]] bool starved() const override { return refused_ || whole_.starved(); }
  void Spend(std::size_t cost) override { whole_.Spend(cost); }
  [[nodiscard]] bool MustRest() override { return whole_.MustRest(); }
  Task<> Rest() override { return whole_.Rest(); }

  // The part must then be left out, though the rest of the transaction lacks nothing.
  [[nodiscard]] bool refused() const { return refused_; }

 private:
  static constexpr std::size_t kLargestLoanBytes = 64 * kKiB;

  Meter& whole_;
  bool refused_ = false;
};

}  // namespace neap::engine
