#include "host/write_order.h"

#include <algorithm>

#include "base/rare.h"
#include "redis/limits.h"

namespace neap::host {
namespace {

// A write may be taken for late this much too soon, so that the young are seldom gone through.
constexpr Duration kLeeway = 10ms;

// Among the hashes of keys. Every holder holds the first, and every write waits at the second.
constexpr std::uint64_t kSomeKey = 0;
constexpr std::uint64_t kEveryKey = 1;

}  // namespace

WriteOrder::Place::Place(WriteOrder& order, DbId db, const redis::Batch& batch,
                         Uptime waiting_since)
    : order_(order), db_(db), batch_(batch), late_at_(waiting_since + redis::kHeldUp) {
  if (!batch.writes) return;
  const Uptime now = order.runtime_.Now();
  order.FindLate(now);
  number_ = ++order.writes_;
  holders_before_ = order.holders_;
  if (!order.holds_.empty() && order.LastHolder(db, kSomeKey, holders_before_) != nullptr) {
    redis::WrittenKeys keys = redis::KeysOf(batch);
    awaited_ = keys.any || keys.script ? std::vector{kSomeKey} : std::move(keys.hashes);
    if (!awaited_.empty()) awaited_.push_back(kEveryKey);
  }
  const bool young = late_at_ > now + kLeeway;
  (young ? order.young_ : order.late_).push_back(*this);
  if (young) order.first_late_at_ = std::min(order.first_late_at_, late_at_);
}

// It waits for the last of them, so that one which leaves does not wake all that are behind it.
Signal* WriteOrder::Place::Obstacle() {
  for (; !awaited_.empty(); awaited_.pop_back()) {
    if (Place* const holder = order_.LastHolder(db_, awaited_.back(), holders_before_)) {
      Rare<"host: a write waits for a late one">();
      return &holder->left_;
    }
  }
  return nullptr;
}

void WriteOrder::Place::OnOrdered() {
  std::uint64_t& last = order_.LastOrdered(db_);
  last = std::max(last, number_);
  Leave();
}

void WriteOrder::Place::Leave() {
  unlink();
  if (held_.empty()) return;
  for (const Holds::iterator hold : std::exchange(held_, {})) order_.holds_.erase(hold);
  left_.NotifyAll();
}

void WriteOrder::Place::HoldKeys() {
  unlink();
  redis::WrittenKeys keys = redis::KeysOf(batch_);
  if (keys.any) keys.hashes = {kEveryKey};
  if (keys.hashes.empty()) return;
  keys.hashes.push_back(kSomeKey);
  const std::uint64_t number = order_.holders_++;
  for (const std::uint64_t key : keys.hashes) {
    const auto [hold, added] = order_.holds_.try_emplace({db_, key, number}, this);
    if (added) held_.push_back(hold);
  }
}

void WriteOrder::FindLate(Uptime now) {
  while (!late_.empty()) late_.front().HoldKeys();
  if (now < first_late_at_) return;
  first_late_at_ = Uptime::max();
  for (auto next = young_.begin(); next != young_.end();) {
    Place& place = *next++;
    if (place.late_at_ <= now + kLeeway) {
      place.HoldKeys();
    } else {
      first_late_at_ = std::min(first_late_at_, place.late_at_);
    }
  }
}

WriteOrder::Place* WriteOrder::LastHolder(DbId db, std::uint64_t key, std::uint64_t holders) const {
  const auto after = holds_.lower_bound({db, key, holders});
  if (after == holds_.begin()) return nullptr;
  const auto& [hold, holder] = *std::prev(after);
  return std::get<0>(hold) == db && std::get<1>(hold) == key ? holder : nullptr;
}

}  // namespace neap::host
