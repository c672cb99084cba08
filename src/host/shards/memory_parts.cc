#include "host/shards/memory_parts.h"

#include <algorithm>
#include <numeric>

#include "base/ids.h"

namespace neap::host {
namespace {

// Each keeps this much of an equal part, for when its tenants wake.
constexpr std::size_t kKeptShare = 4;
constexpr std::size_t kMostStepBytes = 16 * kMiB;
constexpr std::size_t kLeastSteps = 8;

}  // namespace

std::vector<std::size_t> MemoryParts::Aim(std::vector<std::size_t> wanted_bytes) const {
  const std::size_t count = parts_.size();
  std::vector<std::size_t> order(count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t i) { return std::pair(wanted_bytes[i], i); });
  std::size_t left_bytes = total_bytes_;
  for (std::size_t waiting = count; const std::size_t shard : order) {
    std::size_t& part = wanted_bytes[shard];
    part = std::min(std::max(part, total_bytes_ / count / kKeptShare), left_bytes / waiting--);
    left_bytes -= part;
  }
  for (std::size_t& part : wanted_bytes) part += left_bytes / count;
  return wanted_bytes;
}

void MemoryParts::Review(const std::vector<std::size_t>& wanted_bytes) {
  const std::vector<std::size_t> aims = Aim(wanted_bytes);
  const std::size_t step = std::min(total_bytes_ / parts_.size() / kLeastSteps, kMostStepBytes);
  for (std::size_t i = 0; i < parts_.size(); ++i) {
    if (parts_[i] > aims[i]) parts_[i] -= std::min(parts_[i] - aims[i], step);
  }
  std::size_t free_bytes = total_bytes_ - std::reduce(parts_.begin(), parts_.end());
  for (std::size_t i = 0; i < parts_.size(); ++i) {
    const std::size_t more = std::min(aims[i] - std::min(aims[i], parts_[i]), free_bytes);
    parts_[i] += more;
    free_bytes -= more;
  }
}

}  // namespace neap::host
