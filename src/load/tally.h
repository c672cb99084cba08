// load/tally.h: what became of a number of requests.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"

namespace neap::load {

// Keeps every sample, so that percentiles are exact.
class Latencies {
 public:
  struct Sample {
    Uptime due;
    Duration latency;
  };

  void Add(Uptime due, Duration latency) { samples_.push_back({due, latency}); }
  void Add(const Latencies& more);

  [[nodiscard]] std::size_t count() const { return samples_.size(); }
  [[nodiscard]] std::size_t CountWithin(Duration limit) const;
  // The least sample that `share` of them do not exceed; zero if there are none.
  [[nodiscard]] Duration Percentile(double share);
  // How many there are of each length, rounded up to two digits. Unlike percentiles, these add up.
  [[nodiscard]] std::map<Duration, std::size_t> Histogram() const;
  // By when they were due, counting seconds from the first.
  [[nodiscard]] std::vector<Latencies> EachSecond() const;

  [[nodiscard]] const std::vector<Sample>& samples() const { return samples_; }

 private:
  std::vector<Sample> samples_;
};

struct Tally {
  void Add(const Tally& more);
  [[nodiscard]] std::uint64_t succeeded() const { return reads.count() + writes.count(); }

  // Of requests that succeeded, from when each was due.
  Latencies reads;
  Latencies writes;
  // Of the smaller half of the tenants. They are among those above too.
  Latencies quiet_reads;
  Latencies quiet_writes;
  // Of requests that got an error, and how many of those were the smaller tenants'.
  Latencies refusals;
  std::uint64_t quiet_refusals = 0;

  // The longest that a request was due before it, or a later one of its kind on the same
  // connection, succeeded. So a pause counts whether requests wait through it or fail.
  Duration longest_read_pause{};
  Duration longest_write_pause{};

  std::uint64_t failed = 0;  // Refused, or never answered.
  std::uint64_t wrong = 0;   // Answered with what no correct server could say.
  std::string first_failed;
  std::string first_wrong;
};

}  // namespace neap::load
