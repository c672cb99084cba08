// files/pace.h: when the next piece of background work may go.
//
// While tenants are active, all unhurried work shares one easy pace, and takes its turns in the
// order that it asked. A piece that would be late goes at once, so the pace rises only as far as
// due times need. With no tenants, nothing waits.
#pragma once

#include <cstdint>

#include "base/ids.h"
#include "io/runtime.h"

namespace neap::files {

enum class Work : std::uint8_t { kRead, kWrite, kSend, kFree };

// A request may have to wait for one piece, on the loop or at the device.
inline constexpr std::size_t kPieceBytes = 128 * kKiB;

class Pace {
 public:
  // With smaller pieces everything is slower in proportion, as if the files were larger.
  explicit Pace(io::Runtime& runtime, std::size_t piece_bytes = kPieceBytes)
      : runtime_(runtime), piece_bytes_(piece_bytes) {}

  [[nodiscard]] std::size_t piece_bytes() const { return piece_bytes_; }
  // One piece, or several while a tenant with no neighbours writes very fast.
  [[nodiscard]] std::size_t TurnBytes() const;
  // How long so much work takes at the easy pace.
  [[nodiscard]] Duration EasyTime(Work work, std::uint64_t bytes) const;

  // A tenant made a request here, or had `written_bytes` logged here.
  void OnTenant(std::uint64_t written_bytes = 0, DbId db = {});
  [[nodiscard]] bool tenants_active() const { return runtime_.Now() < active_until_; }

  // A job or an edit that is behind its deadline did some work. The disk is not spared for a while.
  void OnLateJob();
  [[nodiscard]] bool spares_disk() const {
    return tenants_active() && runtime_.Now() >= pressed_until_;
  }

  // Whether due times have lately driven the work past the easy pace. Small jobs can do that with
  // no backlog to show for it.
  [[nodiscard]] bool overdrawn() const;

  // Waits for the turn of a piece that takes `easy_time`, but not past `latest`.
  Task<> Turn(Duration easy_time, Uptime latest);

 private:
  struct Waiter;

  [[nodiscard]] double RecentBytes(Uptime now) const;

  io::Runtime& runtime_;
  std::size_t piece_bytes_;
  Uptime active_until_;
  Uptime pressed_until_;
  DbId last_tenant_{};
  Uptime shared_until_;
  Uptime next_turn_;
  Uptime earned_at_;         // When the turns so far would have ended at the easy pace.
  double recent_bytes_ = 0;  // Of tenants' writes, fading with age, as of the last.
  Uptime last_write_;
  internal::LinkedList<internal::Linked> waiters_;
};

}  // namespace neap::files
