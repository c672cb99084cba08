// redis/statistics.h: what a host remembers of a tenant for INFO and SLOWLOG. It is only in memory.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "engine/transaction.h"
#include "redis/command_counts.h"

namespace neap::redis {

// From when a batch is sent to its primary until it is answered.
inline constexpr Duration kSlowBatch = 10ms;
inline constexpr std::size_t kSlowBatchesKept = 32;

// In an overload every batch is slow, so this is put into words only when it is asked for.
struct SlowBatch {
  Instant ended{};
  Duration took{};
  std::string command;  // The first.
  std::optional<std::string> key;
  std::size_t more_arguments = 0;
  std::size_t more_commands = 0;
  std::string client_name;
};

// The latest kSlowBatchesKept.
class SlowBatches {
 public:
  // For the caller to fill in. It takes the place and the buffers of the oldest.
  SlowBatch& Add() {
    const std::size_t place = (count_++ - cleared_) % kSlowBatchesKept;
    return place < kept_.size() ? kept_[place] : kept_.emplace_back();
  }
  void Clear() {
    kept_.clear();
    cleared_ = count_;
  }

  // Ever. They are numbered from zero.
  [[nodiscard]] std::uint64_t count() const { return count_; }
  [[nodiscard]] const SlowBatch& operator[](std::uint64_t number) const {
    return kept_[(number - cleared_) % kSlowBatchesKept];
  }
  // In no particular order.
  [[nodiscard]] const std::vector<SlowBatch>& kept() const { return kept_; }

 private:
  std::vector<SlowBatch> kept_;
  std::uint64_t count_ = 0;
  std::uint64_t cleared_ = 0;
};

struct Statistics {
  struct Count {
    engine::Tally tally;
    Uptime made{};
  };

  std::uint64_t logins = 0;
  Uptime last_seen{};
  CommandCounts commands;
  SlowBatches slow_log;
  // The last of each family. Those of cluster clients, which cover only this host's partitions,
  // come second.
  std::array<std::map<FamilyIndex, Count>, 2> counts;
  std::optional<std::uint64_t> stored_bytes;
  Uptime next_measure{};
};

}  // namespace neap::redis
