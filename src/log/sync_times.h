// log/sync_times.h: how long the log's commits take, each a write and an fdatasync.
#pragma once

#include "base/histogram.h"

namespace neap::log {

struct SyncTimes {
  void Add(Duration taken) {
    constexpr int kMemory = 32;
    all.Add(taken);
    recent += (taken - recent) / kMemory;
  }

  Histogram all;
  Duration recent{};  // A moving mean of the last few dozen.
};

}  // namespace neap::log
