#include "control/quota_shares.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

#include "base/sync.h"
#include "catalog/partitions.h"

namespace neap::control {
namespace {

// Of the limit. Smaller errors are not worth a change to every record.
constexpr long double kTolerance = 0.01;

// In the same order.
std::optional<std::vector<std::uint64_t>> BetterShares(std::uint64_t limit_bytes,
                                                       std::span<const QuotaUse> partitions) {
  const auto limit = static_cast<long double>(limit_bytes);
  const auto count = static_cast<long double>(partitions.size());
  long double all_used = 0;
  for (const QuotaUse& each : partitions) all_used += each.used_bytes;
  const long double free = std::max<long double>(limit - all_used, 0);

  std::vector<std::uint64_t> shares;
  long double all_room = 0;
  bool cramped = false;
  for (const auto [used, share, id] : partitions) {
    const long double part = all_used > 0 ? used / all_used : 1 / count;
    // Half of what is free goes evenly, and half to where the data is.
    const long double fair_room = free * (part + (1 / count)) / 2;
    const long double room = share - std::min(share, used);
    all_room += room;
    cramped = cramped || room < fair_room / 2;
    const long double next = free > 0 ? used + fair_room : part * limit;
    shares.push_back(static_cast<std::uint64_t>(std::clamp<long double>(next, 1, limit)));
  }
  const long double slack = std::max(kTolerance * limit, count);
  if ((cramped && free > slack) || all_room > free + slack) return shares;
  return std::nullopt;
}

}  // namespace

Task<Result<>> ReviseShares(catalog::Catalog& catalog, std::uint64_t limit_bytes,
                            std::uint64_t edition, std::span<QuotaUse> partitions) {
  const std::vector<std::uint64_t> shares =
      BetterShares(limit_bytes, partitions).value_or(std::vector<std::uint64_t>{});
  const auto give = [&](std::size_t i) -> Task<Result<>> {
    const auto change = [&](catalog::Database& record) -> Result<> {
      if (!record.dropped && record.partition && record.partition->edition == edition)
        record.settings.max_bytes = shares[i];
      return {};
    };
    NEAP_CO_LET(const catalog::Database stored,
                co_await catalog.Update(partitions[i].partition, change));
    partitions[i].share_bytes = stored.settings.max_bytes;
    co_return {};
  };
  co_return co_await ForEach(shares.size(), catalog::kPartitionsAtOnce, give);
}

}  // namespace neap::control
