#include "tenancy/rations.h"

#include <algorithm>
#include <utility>

namespace neap::tenancy {
namespace {

constexpr Duration kSweepEvery = 1min;
constexpr Usage kOneOperation{.keys = 300, .read_bytes = 16 * kKiB, .written_bytes = 4 * kKiB};

}  // namespace

std::size_t Usage::Operations() const {
  return std::max({keys / kOneOperation.keys, read_bytes / kOneOperation.read_bytes,
                   written_bytes / kOneOperation.written_bytes});
}

Result<Duration> Rations::Spend(DbId db, std::uint64_t per_s, std::uint32_t operations,
                                Uptime now) {
  if (per_s == 0) spent_.erase(db);
  if (per_s == 0 || operations == 0) return Duration::zero();
  if (now >= next_sweep_) Sweep(now);
  auto& [limit, until] = spent_[db];
  // A new limit forgives what was owed under the old one.
  if (std::exchange(limit, per_s) != per_s) until = now - kWindow;
  until = std::max(until, now - kWindow);
  const Duration wait = until - now;
  if (wait > kWindow) {
    return Fail(ErrorKind::kUnavailable, "it is past its limit of {} operations a second", per_s);
  }
  until += Scale(1s, static_cast<double>(operations) / static_cast<double>(per_s));
  return wait;
}

void Rations::Settle(DbId db, std::uint32_t operations, const Usage& usage) {
  const std::size_t worth = usage.Operations();
  // A request that is sent again, or that has waited, paid for one the first time.
  const std::size_t paid = std::max(operations, 1U);
  if (worth <= paid) return;
  const auto found = spent_.find(db);
  if (found == spent_.end()) return;
  auto& [per_s, until] = found->second;
  until += Scale(1s, static_cast<double>(worth - paid) / static_cast<double>(per_s));
}

// Forgets those that have earned a whole burst again, as one that was dropped or moved soon has.
void Rations::Sweep(Uptime now) {
  std::erase_if(spent_, [now](const auto& each) { return each.second.until <= now - kWindow; });
  next_sweep_ = now + kSweepEvery;
}

}  // namespace neap::tenancy
