// tenancy/intake.h: slows a tenant's bulk writers to the pace of its database, without errors.
//
// A write that waits too long on the primary is refused, and how long it waits depends on how much
// has been let in ahead of it. So a host lets in only as many bytes as have lately been answered
// promptly. The other writers' sockets are not read meanwhile.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/ids.h"
#include "base/time.h"
#include "tenancy/window.h"

namespace neap::tenancy {

class Intake {
 public:
  // Smaller writes pass it by.
  static constexpr std::size_t kBulkBytes = 4 * kKiB;

  [[nodiscard]] bool open() const { return window_.open(limit_bytes_); }
  Task<Semaphore::Permit> AwaitOpen() { return window_.AwaitOpen(limit_bytes_); }
  [[nodiscard]] Window& window() { return window_; }

  void OnAnswered(std::size_t bytes, Uptime began, Uptime now) {
    answered_ = now;
    const Duration took = now - began;
    limit_bytes_ =
        took > kPrompt ? limit_bytes_ - std::min(limit_bytes_, bytes) : limit_bytes_ + bytes / 2;
    limit_bytes_ = std::clamp(limit_bytes_, kLeastBytes, kMostBytes);
  }
  // If the database has taken nothing meanwhile, its clients had better be told than kept waiting.
  void OnRefused(Uptime began) {
    if (answered_ < began) limit_bytes_ = SIZE_MAX / 2;
  }

 private:
  static constexpr Duration kPrompt = 200ms;
  static constexpr std::size_t kLeastBytes = 256 * kKiB;
  static constexpr std::size_t kMostBytes = 24 * kMiB;

  Window window_;
  std::size_t limit_bytes_ = kMostBytes;
  Uptime answered_{};
};

}  // namespace neap::tenancy
