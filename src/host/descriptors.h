// host/descriptors.h: shares out the files that a host's process may open, so that tenants'
// connections can never use up those that its own work needs.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>

namespace neap::host {

struct Descriptors {
  std::size_t tenants = SIZE_MAX;  // Their connections.
  std::size_t runs = 512;          // Files that are kept open for reading. Each may take two.
};

// For runs, the log, files on their way in or out, peers, workers, etcd and /metrics.
inline constexpr std::uint64_t kDescriptorsOfItsOwn = 4096;

[[nodiscard]] constexpr Descriptors ShareOutDescriptors(std::optional<std::uint64_t> limit) {
  constexpr Descriptors kAmple;
  if (!limit) return kAmple;
  const std::uint64_t own = std::min(kDescriptorsOfItsOwn, *limit / 2);
  // A host may lead tens of thousands of runs. They get a quarter of what a high limit has to
  // spare.
  const std::uint64_t more_runs = (*limit - std::min(*limit, 8 * kDescriptorsOfItsOwn)) / 8;
  return {.tenants = *limit - own - (2 * more_runs),
          .runs = std::min(kAmple.runs, own / 8) + more_runs};
}

}  // namespace neap::host
