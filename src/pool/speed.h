// pool/speed.h: what a worker could do, judged by what its recent jobs took.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace neap::pool {

class Speed {
 public:
  // `effort` leaves out the time that the job was only waiting for its host.
  void Add(std::uint64_t input_bytes, Duration effort) {
    const double kept = kKept * std::exp(-ToSeconds(effort) / kMemorySeconds);
    bytes_ = (bytes_ * kept) + static_cast<double>(input_bytes);
    seconds_ = (seconds_ * kept) + ToSeconds(effort);
  }

  // Input bytes a second with every slot busy. A cap of zero is none.
  [[nodiscard]] std::optional<double> Capacity(std::size_t slots, std::uint64_t cap) const {
    const std::optional<double> capped = cap > 0 ? std::optional<double>(cap) : std::nullopt;
    if (bytes_ < kLeastEvidenceBytes || seconds_ <= 0) return capped;
    const double measured = static_cast<double>(slots) * bytes_ / seconds_;
    return std::min(measured, capped.value_or(measured));
  }

 private:
  // It remembers about a thousand jobs, or a minute of work if that is less.
  static constexpr double kKept = 0.999;
  static constexpr double kMemorySeconds = 60;
  // A few tiny jobs show only how long a round trip takes.
  static constexpr double kLeastEvidenceBytes = 4 * kMiB;

  double bytes_ = 0;
  double seconds_ = 0;
};

}  // namespace neap::pool
