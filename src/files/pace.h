// files/pace.h: when the next piece of background work may go.
//
// While tenants are active, all unhurried work shares one easy pace, and takes its turns in the
// order that it asked. A piece that would be late goes at once, so the pace rises only as far as
// due times need. With no tenants, nothing waits.
#pragma once

#include <cstdint>

#include "io/runtime.h"

namespace neap::files {

enum class Work : std::uint8_t { kRead, kWrite, kSend, kFree };

// How long so much work takes at the easy pace.
[[nodiscard]] Duration EasyTime(Work work, std::uint64_t bytes);

class Pace {
 public:
  explicit Pace(io::Runtime& runtime) : runtime_(runtime) {}

  // A tenant made a request here, or had `written_bytes` logged here.
  void OnTenant(std::uint64_t written_bytes = 0);
  [[nodiscard]] bool tenants_active() const { return runtime_.Now() < active_until_; }

  // Waits for the turn of a piece that takes `easy_time`, but not past `latest`.
  Task<> Turn(Duration easy_time, Uptime latest);

 private:
  struct Waiter;

  io::Runtime& runtime_;
  Uptime active_until_;
  Uptime next_turn_;
  Duration credit_{};
  internal::LinkedList<internal::Linked> waiters_;
};

}  // namespace neap::files
