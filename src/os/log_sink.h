// os/log_sink.h: writes a node's diagnostic log from a thread of its own, so that a reader who has
// stalled holds up nothing else. Lines that find no room meanwhile are dropped and counted.
#pragma once

#include <spdlog/sinks/base_sink.h>

#include <cstdint>
#include <memory>
#include <mutex>

#include "base/ids.h"
#include "base/time.h"

namespace neap::os {

class LogSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  static constexpr std::size_t kMostWaitingBytes = kMiB;
  static constexpr Duration kFlushLimit = 1s;

  explicit LogSink(int descriptor);
  ~LogSink() override;

  [[nodiscard]] std::uint64_t dropped_lines() const;

 private:
  struct Queue;

  void sink_it_(const spdlog::details::log_msg& line) override;
  // Waits for the lines so far to be written, but no longer than kFlushLimit.
  void flush_() override;

  // Shared with the thread, which is never joined, since it may be stuck in a write for good.
  std::shared_ptr<Queue> queue_;
  std::uint64_t untold_drops_ = 0;
};

}  // namespace neap::os
