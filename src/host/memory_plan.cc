#include "host/memory_plan.h"

#include <algorithm>

#include "base/ids.h"
#include "base/units.h"

namespace neap::host {
namespace {

// A shard that has this much has room for the largest request, with its reply.
constexpr std::uint64_t kShardBytes = kGiB;
constexpr std::uint64_t kShardsRequestBytes = 256 * kMiB;
constexpr std::uint64_t kAmpleRequestBytes = 512 * kMiB;
constexpr std::uint64_t kShardsJobBytes = 48 * kMiB;
constexpr std::uint64_t kProcessBytes = 64 * kMiB;
constexpr std::uint64_t kShardsOwnBytes = 48 * kMiB;
// Busy ones take half of that, so all together may come to a quarter of the limit.
constexpr std::uint64_t kBytesPerConnection = 128 * kKiB;

// A host backs about twice as many databases as it leads.
constexpr std::uint64_t kEntriesPerMemory = 3;
constexpr std::uint64_t kLeastEntriesPerMemory = 2;
constexpr std::uint64_t kLeastSettingBytes = kMiB;

// A host that is smaller than a shard should be has each of these in proportion.
MemoryPlan Least(std::uint64_t limit_bytes, std::uint32_t shards) {
  const auto scaled = [&](std::uint64_t bytes) {
    return bytes * std::min(limit_bytes, kShardBytes) / kShardBytes;
  };
  return {.shards = shards,
          .request_bytes = scaled(kShardsRequestBytes) * shards,
          .job_bytes = scaled(kShardsJobBytes) * shards,
          .own_bytes = scaled(kProcessBytes) + (scaled(kShardsOwnBytes) * shards),
          .connections = limit_bytes / kBytesPerConnection};
}

MemoryPlan PlanFor(const MemorySettings& settings, std::uint32_t shards) {
  const std::uint64_t limit_bytes = settings.limit_bytes;
  const MemoryPlan least = Least(limit_bytes, shards);
  const MemoryPlan ample =
      Least(limit_bytes, static_cast<std::uint32_t>(std::clamp<std::uint64_t>(
                             limit_bytes / kShardBytes, 1, 4 * std::uint64_t{shards})));
  MemoryPlan plan = least;
  plan.request_bytes =
      std::max(least.request_bytes, std::min(ample.request_bytes, kAmpleRequestBytes));
  plan.job_bytes = ample.job_bytes;
  const auto set = [&plan](std::uint64_t memory_bytes, std::uint64_t cache_bytes) {
    plan.memory_bytes = memory_bytes;
    plan.entry_bytes = kEntriesPerMemory * memory_bytes;
    plan.cache_bytes = cache_bytes;
  };

  // Settings that are absent share what is left. A byte of `memory` costs 3.5, and of `cache` 1.5.
  set(settings.memory_bytes.value_or(0), settings.cache_bytes.value_or(0));
  const std::uint64_t usable_bytes = limit_bytes / 8 * 7;
  const std::uint64_t left_bytes = usable_bytes - std::min(usable_bytes, plan.SumBytes());
  const std::uint64_t halves = (settings.memory_bytes ? 0 : 7) + (settings.cache_bytes ? 0 : 6);
  const std::uint64_t unit_bytes =
      std::max(std::min(left_bytes / std::max<std::uint64_t>(halves, 1) * 2, limit_bytes / 8),
               std::max(limit_bytes / 64, kLeastSettingBytes));
  set(settings.memory_bytes.value_or(unit_bytes), settings.cache_bytes.value_or(2 * unit_bytes));

  const auto trim = [&](std::uint64_t& part, std::uint64_t least_bytes) {
    const std::uint64_t over_bytes = plan.SumBytes() - std::min(plan.SumBytes(), limit_bytes);
    part -= std::min(over_bytes, part - least_bytes);
  };
  trim(plan.job_bytes, least.job_bytes);
  trim(plan.entry_bytes, kLeastEntriesPerMemory * plan.memory_bytes);
  trim(plan.request_bytes, least.request_bytes);
  return plan;
}

}  // namespace

std::uint64_t MemoryPlan::SumBytes() const {
  return entry_bytes + (memory_bytes / 2) + cache_bytes + (cache_bytes / 2) + request_bytes +
         (2 * job_bytes) + own_bytes;
}

Result<MemoryPlan> PlanMemory(const MemorySettings& settings) {
  const std::uint64_t limit_bytes = settings.limit_bytes;
  for (const auto& given : {settings.memory_bytes, settings.cache_bytes}) {
    if (given <= limit_bytes) continue;  // Or the sum could wrap around.
    return Fail(ErrorKind::kInvalid, "its '{}' of {} is more than the {} that it may use in all",
                given == settings.memory_bytes ? "memory" : "cache", FormatSize(*given),
                FormatSize(limit_bytes));
  }
  auto shards = static_cast<std::uint32_t>(std::max<std::uint64_t>(
      std::min<std::uint64_t>(limit_bytes / kShardBytes, settings.shards), 1));
  MemoryPlan plan = PlanFor(settings, shards);
  while (plan.SumBytes() > limit_bytes && shards > 1) plan = PlanFor(settings, --shards);
  if (plan.SumBytes() <= limit_bytes) return plan;
  return Fail(ErrorKind::kInvalid,
              "its settings need {} of memory, and it may use {}: 2.5 times a 'memory' of {}, 1.5 "
              "times a 'cache' of {}, and {} for requests and its own work. Lower them, or leave "
              "both out",
              FormatSize(plan.SumBytes()), FormatSize(limit_bytes), FormatSize(plan.memory_bytes),
              FormatSize(plan.cache_bytes),
              FormatSize(plan.request_bytes + (2 * plan.job_bytes) + plan.own_bytes));
}

// Most of a log is then entries that have been flushed, which cost nothing to free. It takes no
// memory, and a smaller one holds up commits, so it does not shrink with a small host's default.
std::uint64_t LogBytes(std::uint64_t memory_bytes, std::uint64_t limit_bytes) {
  constexpr std::uint64_t kLogPerMemory = 4;
  if (memory_bytes >= limit_bytes / 16) memory_bytes = std::max(memory_bytes, limit_bytes / 8);
  return kLogPerMemory * memory_bytes;
}

double ExcessOf(std::uint64_t used_bytes, std::uint64_t limit_bytes) {
  constexpr double kFrom = 0.75;
  constexpr double kWhole = 0.875;
  const double share = static_cast<double>(used_bytes) / static_cast<double>(limit_bytes);
  return std::clamp((share - kFrom) / (kWhole - kFrom), 0.0, 1.0);
}

double CacheShare(double excess) { return 1 - (0.875 * std::min(2 * excess, 1.0)); }

double WritesShare(double excess) { return 1 - (0.75 * std::max((2 * excess) - 1, 0.0)); }

}  // namespace neap::host
