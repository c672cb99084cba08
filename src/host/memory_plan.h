// host/memory_plan.h: divides a host's one limit on memory among all that it allows. No I/O.
#pragma once

#include <cstdint>
#include <optional>

#include "base/result.h"

namespace neap::host {

struct MemorySettings {
  std::uint64_t limit_bytes = 0;  // The machine's, or the cgroup's.
  std::optional<std::uint64_t> memory_bytes;
  std::optional<std::uint64_t> cache_bytes;
  std::uint32_t shards = 1;
};

// Each part is for all shards together.
struct MemoryPlan {
  // With the log that is kept for the archive, and what the allocator loses on the cache.
  [[nodiscard]] std::uint64_t SumBytes() const;

  std::uint32_t shards = 1;        // As many of those asked for as have room.
  std::uint64_t memory_bytes = 0;  // The settings of those names.
  std::uint64_t cache_bytes = 0;
  std::uint64_t entry_bytes = 0;    // Unflushed writes, whether it leads or follows.
  std::uint64_t request_bytes = 0;  // And replies.
  std::uint64_t job_bytes = 0;      // For merges of large values, and as much again for rewrites.
  std::uint64_t own_bytes = 0;      // Threads, spare blocks, kept results, idle scripts.
  // Their buffers are in no part, since few hosts have many. See ExcessOf.
  std::uint64_t connections = 0;
};

// The defaults leave an eighth of the limit to the kernel. Settings that are given may take that
// too, and then make the other parts smaller. Those that still don't fit are refused.
[[nodiscard]] Result<MemoryPlan> PlanMemory(const MemorySettings& settings);

// The most that its logs may have on the disks.
[[nodiscard]] std::uint64_t LogBytes(std::uint64_t memory_bytes, std::uint64_t limit_bytes);

// From 0 to 1, as what the process really uses nears its limit. It then gives up its cache, and
// after that most of its room for writes, to whatever no part counts.
[[nodiscard]] double ExcessOf(std::uint64_t used_bytes, std::uint64_t limit_bytes);
// What is left of those two.
[[nodiscard]] double CacheShare(double excess);
[[nodiscard]] double WritesShare(double excess);

}  // namespace neap::host
