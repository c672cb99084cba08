#include "model/churn.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/ids.h"
#include "engine/merge_policy.h"

namespace neap::model {
namespace {

// A memtable is flushed at this size, or at about this age in intervals.
constexpr double kMemtableBytes = 64 * kMiB;
constexpr double kFlushAge = 0.15;

// It is followed for this many intervals, of which the first doesn't count, in at most so many
// steps. Smaller flushes are folded on the host anyway.
constexpr int kIntervals = 5;
constexpr double kMostSteps = 20'000;

double Rounded(double number) {
  constexpr double kStepsPerDoubling = 8;
  return number > 0
             ? std::exp2(std::round(std::log2(number) * kStepsPerDoubling) / kStepsPerDoubling)
             : 0;
}

// Times are in intervals.
class Stack {
 public:
  Stack(const SliceLife& life, std::uint64_t slice_bytes)
      : life_(life), slice_bytes_(slice_bytes), runs_{{life.bytes, 1, -life.ttl, 0}} {}

  void Flush(double until) {
    const double bytes = (until - now_) * life_.writes * life_.bytes;
    const double overwrites = std::max(0.0, life_.writes - (life_.ttl > 0 ? 1 / life_.ttl : 0));
    for (Run& run : runs_) run.kept *= std::exp(-overwrites * (until - now_));
    runs_.insert(runs_.begin(), {bytes, 1, now_, until});
    now_ = until;
    while (runs_.size() > 1 && Live(runs_.back()) == 0) runs_.pop_back();
    Join(0, engine::RunsToFold(Sizes(), slice_bytes_));
  }

  // These return the bytes that the pool reads.
  double Merge() {
    if (life_.ttl == 0 || life_.ttl > engine::kLongestMortalIntervals)
      return Join(0, engine::RunsToMerge(Sizes(), slice_bytes_));
    std::vector<Duration> lives;
    lives.reserve(runs_.size());
    for (const Run& run : runs_) lives.push_back(Scale(1h, run.until + life_.ttl - now_));
    return Join(0, engine::MortalRunsToMerge(Sizes(), lives, slice_bytes_));
  }
  double SiftOldest() { return Join(runs_.size() - 1, runs_.size()); }
  double Rewrite() { return Join(0, runs_.size()); }

  [[nodiscard]] bool Wasteful() const {
    const Run& oldest = runs_.back();
    const bool lapses = life_.ttl > 0 && oldest.until + life_.ttl - now_ <= 1;
    const double spared = lapses ? (oldest.bytes * oldest.kept) - Live(oldest) : 0;
    return Dead() >= engine::kDeadShareToReclaim * Bytes() &&
           Dead() - spared >= engine::kDeadShareToSearch * Bytes();
  }
  [[nodiscard]] bool OnlyTheOldestIs() const {
    const Run& oldest = runs_.back();
    return life_.ttl > 0 && oldest.bytes < 0.75 * Bytes() &&
           oldest.bytes - Live(oldest) >= 0.75 * Dead();
  }

 private:
  struct Run {
    double bytes;
    double kept;  // The share that has not been overwritten.
    double from;  // Its values were written evenly between these.
    double until;
  };

  [[nodiscard]] double Live(const Run& run) const {
    const double unexpired =
        life_.ttl > 0 ? (run.until + life_.ttl - now_) / (run.until - run.from) : 1;
    return run.bytes * run.kept * std::clamp(unexpired, 0.0, 1.0);
  }
  [[nodiscard]] double Bytes() const {
    double bytes = 0;
    for (const Run& run : runs_) bytes += run.bytes;
    return bytes;
  }
  [[nodiscard]] double Dead() const {
    double dead = 0;
    for (const Run& run : runs_) dead += run.bytes - Live(run);
    return dead;
  }
  [[nodiscard]] std::vector<std::uint64_t> Sizes() const {
    std::vector<std::uint64_t> sizes;
    sizes.reserve(runs_.size());
    for (const Run& run : runs_) sizes.push_back(static_cast<std::uint64_t>(run.bytes) + 1);
    return sizes;
  }

  double Join(std::size_t first, std::size_t end) {
    if (first == end) return 0;
    const double until = runs_[first].until;
    Run joined{
        0, 1,
        std::max(runs_[end - 1].from, std::min(now_ - life_.ttl, std::nextafter(until, -1e9))),
        until};
    double read = 0;
    for (std::size_t i = first; i < end; ++i) {
      read += runs_[i].bytes;
      joined.bytes += Live(runs_[i]);
    }
    runs_.erase(runs_.begin() + static_cast<std::ptrdiff_t>(first) + 1,
                runs_.begin() + static_cast<std::ptrdiff_t>(end));
    runs_[first] = joined;
    return read;
  }

  SliceLife life_;
  std::uint64_t slice_bytes_;
  std::vector<Run> runs_;  // Newest first.
  double now_ = 0;
};

}  // namespace

SliceLife LifeOf(const Writes& writes, std::uint64_t family_bytes, std::uint64_t slices,
                 Duration interval) {
  const auto bytes = static_cast<double>(family_bytes);
  const double ttl = writes.ttl ? ToSeconds(*writes.ttl) / ToSeconds(interval) : 0;
  const double share =
      std::max(writes.bytes_per_s * ToSeconds(interval) / bytes, ttl > 0 ? 1 / ttl : 0);
  const double flush_bytes = std::min(kMemtableBytes, kFlushAge * share * bytes);
  return {Rounded(bytes / static_cast<double>(slices)),
          Rounded(flush_bytes / static_cast<double>(slices)), Rounded(share), Rounded(ttl)};
}

Churn Follow(const SliceLife& life, std::uint64_t slice_bytes, Duration interval) {
  const double step =
      std::max(life.flush_bytes / life.bytes / life.writes, kIntervals / kMostSteps);
  Stack stack(life, slice_bytes);
  double merged = 0;
  double rewritten = 0;
  int reclaims = 0;
  int periodic = 0;
  for (double now = 0, flush = step; flush < kIntervals;) {
    // A rewrite comes between two flushes, and its slice first takes in the writes so far.
    now = std::min(flush, rewritten + 1);
    if (now == flush) flush += step;
    stack.Flush(now);
    double read = stack.Merge();
    if (stack.Wasteful() && stack.OnlyTheOldestIs()) read += stack.SiftOldest();
    if (const bool due = now >= rewritten + 1; due || stack.Wasteful()) {
      // The fleet counts a rewrite by the slice's live bytes. What it reads beside them is extra.
      read += std::max(0.0, stack.Rewrite() - life.bytes);
      rewritten = now;
      ++(due ? periodic : reclaims);
    }
    if (now > 1) merged += read;
  }
  Churn churn{.merged = merged / (kIntervals - 1) / life.bytes};
  if (reclaims > 0) churn.reclaimed_after = Scale(interval, rewritten / (reclaims + periodic));
  return churn;
}

}  // namespace neap::model
