#include "tenancy/shares.h"

#include <algorithm>
#include <tuple>

namespace neap::tenancy {

static BilledUsage UsageIn(const Traffic& traffic) {
  return {traffic.requests, traffic.received_bytes, traffic.sent_bytes};
}

Traffic Share::AllTraffic() const {
  Traffic all = traffic;
  all.work_ns += line.charged();
  return all;
}

BilledUsage Share::TakeUsage() {
  const BilledUsage before = std::exchange(taken, UsageIn(traffic));
  return {taken.requests - before.requests, taken.received_bytes - before.received_bytes,
          taken.sent_bytes - before.sent_bytes};
}

std::shared_ptr<Share> Shares::Find(DbId id) const {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : found->second.lock();
}

std::shared_ptr<Share> Shares::Of(const std::string& tenant, DbId id) {
  const std::pair key(tenant, id);
  if (const auto found = by_tenant_.find(key); found != by_tenant_.end()) return found->second;
  if (turns_.runtime().Now() >= next_sweep_) Sweep();
  auto share = std::make_shared<Share>(turns_, treasury_);
  by_id_[id] = by_tenant_[key] = share;
  return share;
}

void Shares::Sweep() {
  absl::erase_if(by_tenant_, [](const auto& each) {
    const auto& [key, share] = each;
    return share.use_count() == 1 && share->account.use_count() == 1 &&
           share->taken == UsageIn(share->traffic) && share->account->Shortages(key.first).empty();
  });
  absl::erase_if(by_id_, [](const auto& each) { return each.second.expired(); });
  next_sweep_ = turns_.runtime().Now() + kShortageMemory;
}

std::vector<Shortage> Shares::Shortages() const {
  constexpr std::size_t kMostReported = 256;
  std::vector<Shortage> all;
  for (const auto& [key, share] : by_tenant_) {
    std::ranges::move(share->account->Shortages(key.first), std::back_inserter(all));
  }
  std::ranges::sort(all, [](const Shortage& a, const Shortage& b) {
    return std::tie(b.refusals, b.waits, a.tenant, a.want) <
           std::tie(a.refusals, a.waits, b.tenant, b.want);
  });
  all.resize(std::min(all.size(), kMostReported));
  return all;
}

}  // namespace neap::tenancy
