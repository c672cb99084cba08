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
                         const Client& client, Hold hold)
    : order_(order),
      db_(db),
      batch_(batch),
      client_(client.id),
      sent_after_(client.sent_after),
      late_at_(client.waiting_since + redis::kHeldUp),
      holds_every_key_(hold == Hold::kEveryKey) {
  if (!batch.writes) return;
  const Uptime now = came_ = order.runtime_.Now();
  order.FindLate(now);
  number_ = ++order.writes_;
  holders_before_ = order.holders_;
  if (!order.holds_.empty() && order.LastHolder(db, kSomeKey, holders_before_) != nullptr) {
    redis::WrittenKeys keys = redis::KeysOf(batch);
    awaited_ = keys.any || keys.script ? std::vector{kSomeKey} : std::move(keys.hashes);
    if (!awaited_.empty()) awaited_.push_back(kEveryKey);
  }
  const bool young = hold == Hold::kOnceLate && late_at_ > now + kLeeway;
  held_at_once_ = !young;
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

redis::UsedKeys* WriteOrder::Place::OnRun(const Look& look) {
  look_ = look;
  used_ = {};
  return batch_.writes ? &used_ : nullptr;
}

// A blocked client's first try has fixed its place in the order.
bool WriteOrder::Place::may_be_passed() const {
  if (used_.resumed || holds_every_key_ || (held_at_once_ && !used_.script)) return false;
  return order_.LastOrdered(db_) > number_;
}

bool WriteOrder::Place::Passed() const {
  return may_be_passed() &&
         order_.history_.WrittenSince(came_, db_, client_, number_ + 1, used_.written);
}

bool WriteOrder::Place::Raced(Uptime led_since) const {
  const Uptime open_at = OpenAt();
  return open_at <= led_since ||
         order_.history_.WrittenSince(open_at, db_, client_, /*least_number=*/0, used_.written);
}

// A bulk load has waited since it began, but its earlier writes show until when it had not ended.
Uptime WriteOrder::Place::OpenAt() const {
  if (!look_.ended) return came_;
  const Uptime sent_after = look_.dated ? sent_after_ - look_.older : Uptime::min();
  return late() ? std::max(sent_after, order_.history_.OpenAt(db_, client_)) : sent_after;
}

void WriteOrder::Place::OnOrdered() {
  order_.history_.Add({db_, client_, used_.resumed ? 0 : number_, order_.runtime_.Now(), OpenAt()},
                      used_);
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
  if (keys.any || holds_every_key_) keys.hashes = {kEveryKey};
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
