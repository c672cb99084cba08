#include "pool/ledger.h"

#include <algorithm>
#include <utility>

namespace neap::pool {
namespace {

constexpr std::size_t kThrownAway = kKindsOfWork.size() - 1;
constexpr int kPartsInWindow = 128;
constexpr Duration kLongestWriteWindow = 1h;
// A fleet that has just started would otherwise take one job for a flood.
constexpr Duration kShortestKnown = 1min;

Duration WindowOf(std::size_t kind, Duration interval) {
  return std::max<Duration>(
      kind < kScheduledKinds ? interval : std::min(interval, kLongestWriteWindow), 1s);
}

}  // namespace

double Work::Total() const {
  double total = 0;
  for (const KindOfWork& kind : kKindsOfWork) total += this->*kind.amount;
  return total;
}

void Work::Add(const Work& other) {
  for (const KindOfWork& kind : kKindsOfWork) this->*kind.amount += other.*kind.amount;
}

void Ledger::Column::Add(Key key, double bytes, Uptime now) {
  parts_[key] += bytes;
  parts_.erase(parts_.begin(), parts_.upper_bound({now, Duration::max()}));
}

double Ledger::Column::Rate(Uptime now) const {
  double rate = 0;
  for (const auto& [key, bytes] : parts_) {
    if (key.first > now) rate += bytes / ToSeconds(key.second);
  }
  return std::max(rate, 0.0);
}

Ledger::Ledger(const io::Runtime& runtime)
    : runtime_(runtime), opened_(runtime.Now()), shortest_window_(kLongestWriteWindow) {}

Ledger::Column::Key Ledger::KeyFor(Duration window, Duration late) const {
  const Duration part = window / kPartsInWindow;
  const Uptime leaves = runtime_.Now() - late + window + part / 2;
  return {leaves - leaves.time_since_epoch() % part, window};
}

Spending Ledger::Report() const {
  const Uptime now = runtime_.Now();
  const Duration open = std::max(now - opened_, kShortestKnown);
  Spending spending{.bytes = bytes_,
                    .spared_bytes_per_s = spared_.Rate(now),
                    .seen = std::min(ToSeconds(open) / ToSeconds(shortest_window_), 1.0)};
  for (std::size_t kind = 0; kind < kKindsOfWork.size(); ++kind) {
    spending.bytes_per_s.*kKindsOfWork[kind].amount = columns_[kind].Rate(now);
  }
  return spending;
}

Ledger::Tab::~Tab() {
  if (started_) ledger_.started_.erase(ledger_.started_.find(db_));
  if (kept_ || bytes_ == 0) return;
  const Uptime now = ledger_.runtime_.Now();
  const Duration window = WindowOf(kThrownAway, interval_);
  for (const auto& [key, bytes] : booked_) {
    ledger_.columns_[static_cast<std::size_t>(reason_.purpose)].Add(key, -bytes, now);
    ledger_.columns_[kThrownAway].Add({key.first - key.second + window, window}, bytes, now);
  }
  ledger_.bytes_.thrown_away += static_cast<double>(bytes_);
}

void Ledger::Tab::Reach(std::uint64_t bytes) {
  if (!std::exchange(started_, true)) ledger_.started_.insert(db_);
  if (bytes <= bytes_) return;
  const auto more = static_cast<double>(bytes - bytes_);
  bytes_ = bytes;
  const auto kind = static_cast<std::size_t>(reason_.purpose);
  // Work that is caught up counts for the time when it was due, or it would pass for more load.
  const bool periodic = reason_.purpose == Purpose::kPeriodic;
  const Duration late =
      periodic ? std::min(std::max(reason_.age, interval_) - interval_, interval_) : 0s;
  const Column::Key key = ledger_.KeyFor(WindowOf(kind, interval_), late);
  ledger_.shortest_window_ = std::min(ledger_.shortest_window_, key.second);
  booked_[key] += more;
  ledger_.columns_[kind].Add(key, more, ledger_.runtime_.Now());
}

void Ledger::Tab::Keep() {
  kept_ = true;
  const auto bytes = static_cast<double>(bytes_);
  ledger_.bytes_.*kKindsOfWork[static_cast<std::size_t>(reason_.purpose)].amount += bytes;
  if (reason_.purpose == Purpose::kPeriodic || reason_.age <= Duration::zero()) return;
  const Duration window = WindowOf(0, interval_);
  ledger_.spared_.Add(ledger_.KeyFor(window),
                      bytes * std::min(ToSeconds(reason_.age) / ToSeconds(window), 1.0),
                      ledger_.runtime_.Now());
}

}  // namespace neap::pool
