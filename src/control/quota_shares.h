// control/quota_shares.h: divides a database's limit on bytes among its partitions.
//
// Each partition enforces its own share, so no write waits for another partition. Hash tags can put
// nearly all of the data in one, so the shares follow the data.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace neap::control {

struct QuotaUse {
  std::uint64_t used_bytes = 0;
  std::uint64_t share_bytes = 0;
};

// New shares in the same order, which add up to the limit. Absent while the present ones will do.
[[nodiscard]] std::optional<std::vector<std::uint64_t>> BetterShares(
    std::uint64_t limit_bytes, std::span<const QuotaUse> partitions);

}  // namespace neap::control
