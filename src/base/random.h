// base/random.h: a seeded generator (SplitMix64) that draws the same in every build. Not for
// secrets.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace neap {

class Random {
 public:
  explicit constexpr Random(std::uint64_t seed) : state_(seed) {}

  constexpr std::uint64_t Next() {
    std::uint64_t x = state_ += 0x9e3779b97f4a7c15;
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
    return x ^ (x >> 31);
  }

  // In [0, bound).
  constexpr std::uint64_t Below(std::uint64_t bound) {
    return static_cast<std::uint64_t>((static_cast<__uint128_t>(Next()) * bound) >> 64);
  }

  // In [0, 1).
  constexpr double Fraction() { return static_cast<double>(Next() >> 11) * 0x1p-53; }

  constexpr bool Chance(double probability) { return Fraction() < probability; }

  constexpr Duration Between(Duration low, Duration high) {
    return low + Scale(high - low, Fraction());
  }

 private:
  std::uint64_t state_;
};

}  // namespace neap
