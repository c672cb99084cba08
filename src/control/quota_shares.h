// control/quota_shares.h: divides a database's limit on bytes among its partitions.
//
// Each partition enforces its own share, so no write waits for another partition. Hash tags can put
// nearly all of the data in one, so the shares follow the data.
#pragma once

#include <cstdint>
#include <span>

#include "catalog/catalog.h"

namespace neap::control {

struct QuotaUse {
  std::uint64_t used_bytes = 0;
  std::uint64_t share_bytes = 0;
  DbId partition{};
};

// Gives them new shares, in their records too, unless the present ones will do. Those add up to the
// limit, which must be that of this edition of their settings.
Task<Result<>> ReviseShares(catalog::Catalog& catalog, std::uint64_t limit_bytes,
                            std::uint64_t edition, std::span<QuotaUse> partitions);

}  // namespace neap::control
