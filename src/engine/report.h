// engine/report.h: an engine's state, for operators. Plain structs for base/codec.h.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace neap::engine {

struct FamilyReport {
  std::string name;
  double phase = 0;
  std::uint64_t bytes = 0;  // Of its files.
  std::uint64_t slices = 0;
  std::uint64_t runs = 0;
  // Each is the least over its slices, so absent if it has none.
  std::optional<Instant> purged_through;  // By the database's time. The others are times of day.
  std::optional<Instant> next_rewrite;
  std::optional<Instant> next_deadline;  // Of the slice that goes next.
};

struct EngineReport {
  std::vector<FamilyReport> families;
  std::uint64_t unflushed_bytes = 0;
  std::uint64_t merges_running = 0;
  std::uint64_t rewrites_running = 0;
  // Slices whose rewrite is past its trigger and has not finished, and their size.
  std::uint64_t due_slices = 0;
  std::uint64_t due_bytes = 0;
  // Of the latest slice: from its deadline, or from the return to service if that is later.
  Duration lateness{};
  // Sentences, empty when all is well.
  std::string why_waiting;  // What holds up a due rewrite.
  std::string why_slowed;   // Why writes are slowed or refused.
  // Slices that were overdue on the return to service and still are, and the last one's turn.
  std::uint64_t catch_up_bytes = 0;
  std::optional<Instant> catch_up_until;
  // The longest that any slice is past both its deadline and its turn in a catch-up.
  Duration held_up{};
  std::uint64_t dead_bytes = 0;  // Of its files, from a sample.
  std::uint64_t largest_slice_bytes = 0;
  std::uint64_t exempt_bytes = 0;  // Of its files, those that its quota leaves out.

  static constexpr std::size_t kFieldsInV4 = 14;
  static constexpr bool kAdvisory = true;
};

// What giving up damaged files came to.
struct Salvaged {
  std::uint64_t files = 0;
  std::uint64_t lost_bytes = 0;  // Stored bytes that could not be read, or that lay beneath such.
};

// One slice's rewrites to come.
struct Upcoming {
  std::uint64_t bytes = 0;
  double phase = 0;           // That it steers to.
  std::vector<Instant> asks;  // One or more, none of them past.
};

}  // namespace neap::engine
