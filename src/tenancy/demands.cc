#include "tenancy/demands.h"

#include <algorithm>
#include <vector>

namespace neap::tenancy {

std::uint64_t Demands::Share(std::uint64_t limit_per_s, DbId partition, std::uint64_t wanted_per_s,
                             Uptime now) {
  std::erase_if(demands_, [now](const auto& each) { return each.second.ends <= now; });
  const std::uint64_t wanted = std::max<std::uint64_t>(std::min(wanted_per_s, limit_per_s), 1);
  demands_[partition] = {wanted, now + kLease};
  std::vector<std::uint64_t> rising;
  rising.reserve(demands_.size());
  for (const auto& [id, demand] : demands_) rising.push_back(demand.per_s);
  std::ranges::sort(rising);

  std::uint64_t left = limit_per_s;
  for (std::size_t i = 0; i < rising.size(); left -= rising[i++]) {
    const std::uint64_t level = left / (rising.size() - i);
    if (rising[i] > level) return std::max<std::uint64_t>(std::min(wanted, level), 1);
  }
  // Half of what nobody wants goes evenly, and half to where the demand is.
  const std::uint64_t evenly = left / 2 / rising.size();
  const std::uint64_t by_demand = left - (left / 2);
  const long double part = static_cast<long double>(wanted) / (limit_per_s - left);
  return wanted + evenly + static_cast<std::uint64_t>(part * by_demand);
}

}  // namespace neap::tenancy
