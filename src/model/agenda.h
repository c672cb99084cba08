// model/agenda.h: millions of alarms, taken in order of time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/time.h"

namespace neap::model {

// One heap of them all would miss the cache at every level. So alarms wait unsorted in buckets of
// time, and only the current bucket is a heap.
class Agenda {
 public:
  enum class Kind : std::uint8_t {
    kCapacityEnds,
    kPauseEnds,
    kLook,
    kHours,
    kWorker,
    kWritten,
    kMerge,
    kReturn,
    kSlice
  };

  struct Alarm {
    Instant at;
    Kind kind;
    std::uint32_t target;

    auto operator<=>(const Alarm&) const = default;
  };

  // Alarms from `end` on are dropped.
  Agenda(Instant start, Instant end)
      : start_(start), end_(end), now_(start), width_((end - start) / kBuckets + 1us) {}

  [[nodiscard]] Instant now() const { return now_; }

  // Returns when it will ring, which is never in the past.
  Instant Set(Instant at, Kind kind, std::uint32_t target) {
    at = std::max(at, now_);
    if (at >= end_) return at;
    const std::size_t index = Bucket(at);
    buckets_[index].push_back({at, kind, target});
    if (index == current_) std::ranges::push_heap(buckets_[index], std::greater{});
    return at;
  }

  // Advances to the next alarm, or to `limit` if none comes before it. Most alarms are shown to
  // `soon` shortly before they ring.
  std::optional<Alarm> Next(Instant limit, const auto& soon) {
    while (buckets_[current_].empty() && current_ < Bucket(limit)) {
      buckets_[current_++].shrink_to_fit();
      std::ranges::for_each(buckets_[current_], soon);
      std::ranges::make_heap(buckets_[current_], std::greater{});
    }
    std::vector<Alarm>& heap = buckets_[current_];
    if (heap.empty() || heap.front().at >= limit) {
      now_ = limit;
      return {};
    }
    const Alarm alarm = heap.front();
    std::ranges::pop_heap(heap, std::greater{});
    heap.pop_back();
    now_ = alarm.at;
    return alarm;
  }

 private:
  static constexpr int kBuckets = 1 << 16;

  [[nodiscard]] std::size_t Bucket(Instant at) const {
    return static_cast<std::size_t>((at - start_) / width_);
  }

  Instant start_;
  Instant end_;
  Instant now_;
  Duration width_;
  std::vector<std::vector<Alarm>> buckets_{kBuckets};
  std::size_t current_ = 0;
};

}  // namespace neap::model
