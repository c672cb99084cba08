// schedule/search.h: how many workers a host asks about one job, and which one may queue it.
//
// It asks one after another for a place at full speed, and then goes back to the least occupied.
// Looking on past the second is worth it only while the pool has room, so that is paid for from a
// small budget, which is refunded when it helps. A full pool thus gets two offers for each job.
#pragma once

#include <algorithm>
#include <cstddef>
#include <limits>

#include "base/time.h"

namespace neap::schedule {

// It earns one turn a second, and holds a few.
class Budget {
 public:
  explicit Budget(int most) : most_(most) {}

  [[nodiscard]] bool Has(Uptime now) const { return earned_ - now < most_ * kEvery; }
  [[nodiscard]] bool Spend(Uptime now) {
    if (!Has(now)) return false;
    earned_ = std::max(earned_, now) + kEvery;
    return true;
  }
  void Refund(int turns = 1) { earned_ -= turns * kEvery; }

 private:
  static constexpr Duration kEvery = 1s;

  int most_;
  Uptime earned_{};  // When those spent so far will have been earned.
};

inline constexpr int kSpareLooks = 32;

class Search {
 public:
  enum class Step : std::uint8_t {
    kAsk,         // Offer it to another worker, to start at once.
    kAskFurther,  // The same, paid for.
    kAskLast,     // Offer it to another worker, which may queue it.
    kGoBack,      // Offer it again to the least occupied, which may queue it.
  };

  explicit Search(Budget& looks) : looks_(looks) {}

  // `untried` is how many workers have not been asked.
  [[nodiscard]] Step Next(std::size_t untried, Uptime now) {
    const bool slot_known = least_ < 1;
    if (refusals_ == 0) return untried <= 1 ? Step::kAskLast : Step::kAsk;
    if (untried == 0 || refusals_ >= (slot_known ? kTriesForSpeed : kMostTries))
      return Step::kGoBack;
    if (refusals_ == 1) return slot_known || looks_.Has(now) ? Step::kAsk : Step::kAskLast;
    if (!looks_.Spend(now)) return Step::kGoBack;
    ++paid_;
    return Step::kAskFurther;
  }

  // Returns whether that worker is the least occupied so far.
  bool OnRefused(double occupancy) {
    ++refusals_;
    const bool least = occupancy < least_;
    least_ = std::min(least_, occupancy);
    return least;
  }
  void OnStarted() { looks_.Refund(paid_); }

 private:
  // With half of the workers full, this many all are for one job in 256.
  static constexpr int kMostTries = 8;
  static constexpr int kTriesForSpeed = 6;

  Budget& looks_;
  int refusals_ = 0;
  int paid_ = 0;
  double least_ = std::numeric_limits<double>::infinity();
};

}  // namespace neap::schedule
