// tools/check/torture/trial.h: one cluster's life under one seed, and the checks on it.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "base/time.h"

namespace neap::torture {

struct Totals {
  void Add(const Totals& more);
  [[nodiscard]] std::string Describe() const;
  bool operator==(const Totals&) const = default;

  Duration simulated{};
  std::uint64_t events = 0;
  std::uint64_t faults = 0;
  std::uint64_t operations_ok = 0;
  std::uint64_t operations_refused = 0;
  std::uint64_t operations_unknown = 0;
  std::uint64_t markers_purged = 0;
};

// The trace is the faults and every node's diagnostic log, on standard output.
enum class Trace : std::uint8_t { kOff, kOn };

// Fails with the first promise that the cluster broke.
Result<Totals> RunTrial(std::uint64_t seed, Trace trace);

}  // namespace neap::torture
