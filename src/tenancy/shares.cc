#include "tenancy/shares.h"

#include <algorithm>
#include <tuple>

namespace neap::tenancy {

std::shared_ptr<Share> Shares::Of(const std::string& tenant) {
  if (const auto found = by_name_.find(tenant); found != by_name_.end()) return found->second;
  if (turns_.runtime().Now() >= next_sweep_) Sweep();
  return by_name_[tenant] = std::make_shared<Share>(turns_, treasury_);
}

void Shares::Sweep() {
  absl::erase_if(by_name_, [](const auto& each) {
    const auto& [name, share] = each;
    return share.use_count() == 1 && share->account.use_count() == 1 &&
           share->account->Shortages(name).empty();
  });
  next_sweep_ = turns_.runtime().Now() + kShortageMemory;
}

std::vector<Shortage> Shares::Shortages() const {
  constexpr std::size_t kMostReported = 256;
  std::vector<Shortage> all;
  for (const auto& [name, share] : by_name_) {
    std::ranges::move(share->account->Shortages(name), std::back_inserter(all));
  }
  std::ranges::sort(all, [](const Shortage& a, const Shortage& b) {
    return std::tie(b.refusals, b.waits, a.tenant, a.want) <
           std::tie(a.refusals, a.waits, b.tenant, b.want);
  });
  all.resize(std::min(all.size(), kMostReported));
  return all;
}

}  // namespace neap::tenancy
