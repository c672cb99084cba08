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
  auto& [limit, until, on_credit] = spent_[db];
  // A new limit forgives what was owed under the old one.
  if (std::exchange(limit, per_s) != per_s) {
    until = now - kWindow;
    on_credit = {};
  }
  const Duration unused = std::max<Duration>(now - kWindow - until, 0s);
  on_credit -= std::min(on_credit, unused);
  until += unused;
  const Duration wait = until - now;
  if (wait > kWindow) {
    return Fail(ErrorKind::kUnavailable, "it is past its limit of {} operations a second", per_s);
  }
  until += Scale(1s, static_cast<double>(operations) / static_cast<double>(per_s));
  return wait;
}

std::size_t Rations::Settle(DbId db, std::uint32_t operations, const Usage& usage) {
  const std::size_t worth = usage.Operations();
  // A request that is sent again, or that has waited, paid for one the first time.
  const std::size_t paid = std::max(operations, 1U);
  if (worth <= paid) return 0;
  const auto found = spent_.find(db);
  if (found == spent_.end()) return 0;
  auto& [per_s, until, on_credit] = found->second;
  const Duration cost = std::min(
      Scale(1s, static_cast<double>(worth - paid) / static_cast<double>(per_s)), kMostCost);
  if (cost > kWindow && on_credit == 0s) {
    on_credit = cost;
  } else {
    until += cost;
  }
  return worth - paid;
}

void Rations::ChangeRate(DbId db, std::uint64_t per_s, Uptime now) {
  const auto found = spent_.find(db);
  if (found == spent_.end() || found->second.per_s == per_s) return;
  auto& [before, until, on_credit] = found->second;
  const double factor =
      static_cast<double>(std::exchange(before, per_s)) / static_cast<double>(per_s);
  const Duration used = std::max<Duration>(until - (now - kWindow), 0s);
  // A share that shrinks must not make a short debt a long one.
  until = now - kWindow + std::min(Scale(used, factor), std::max(used, kMostCost));
}

// Forgets those that have earned a whole burst again, as one that was dropped or moved soon has.
void Rations::Sweep(Uptime now) {
  std::erase_if(spent_, [now](const auto& each) {
    return each.second.until + each.second.on_credit <= now - kWindow;
  });
  next_sweep_ = now + kSweepEvery;
}

}  // namespace neap::tenancy
