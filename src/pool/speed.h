// pool/speed.h: what a worker could do, judged by what its recent jobs took.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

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

// What a job can expect of the pool, by the latest that a host has heard from its workers.
class Hearsay {
 public:
  void Add(double bytes_per_s, Uptime now) {
    heard_.emplace_back(now, bytes_per_s);
    if (heard_.size() > kMost) heard_.pop_front();
  }

  // The median, if enough have spoken since then that a slow one can't decide it.
  [[nodiscard]] std::optional<double> Usual(Uptime since = Uptime::min()) const {
    std::vector<double> speeds;
    for (const auto& [when, speed] : heard_) {
      if (when >= since) speeds.push_back(speed);
    }
    if (speeds.size() < kFewest) return std::nullopt;
    std::ranges::sort(speeds);
    return speeds[speeds.size() / 2];
  }

 private:
  static constexpr std::size_t kFewest = 3;
  static constexpr std::size_t kMost = 15;

  std::deque<std::pair<Uptime, double>> heard_;
};

}  // namespace neap::pool
