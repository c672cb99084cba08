// files/pace.h: when the next piece of background work may go.
//
// While tenants are active, the unhurried work of each priority shares one pace, which
// files/pace_rule.h sets, and takes its turns in the order that it asked. A piece that would be
// late goes at once, so the pace is never lower than due times need. With no tenants, nothing
// waits.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "files/pace_rule.h"
#include "io/runtime.h"

namespace neap::files {

class ErrandsPort;

enum class Work : std::uint8_t { kRead, kWrite, kSend, kFree };

// A request may have to wait for one piece, on the loop or at the device.
inline constexpr std::size_t kPieceBytes = 128 * kKiB;

class Pace {
 public:
  // With smaller pieces everything is slower in proportion, as if the files were larger.
  explicit Pace(io::Runtime& runtime, std::size_t piece_bytes = kPieceBytes)
      : runtime_(runtime), piece_bytes_(piece_bytes) {}

  [[nodiscard]] std::size_t piece_bytes() const { return piece_bytes_; }
  // One piece. It is several for a higher priority, or while a lone tenant writes very fast.
  [[nodiscard]] std::size_t TurnBytes(Priority priority) const;
  // How long so much work takes at the base pace, with which a host starts.
  [[nodiscard]] Duration BaseTime(Work work, std::uint64_t bytes) const;
  // As a multiple of the base pace.
  [[nodiscard]] double Speed(Priority priority) const;
  // What the folder's replicas must rewrite in each second, on average, to keep their deadlines.
  void set_rewrite_load(double bytes_per_s);

  // A tenant made a request here, or had `written_bytes` logged here.
  void OnTenant(std::uint64_t written_bytes = 0, DbId db = {});
  [[nodiscard]] bool tenants_active() const { return runtime_.Now() < active_until_; }
  // Tenants have waited that long for something.
  void OnWait(Wait wait, Duration taken);

  // A job or an edit that is behind its deadline did some work. The disk is not spared for a while.
  void OnLateJob();
  [[nodiscard]] bool spares_disk() const {
    return tenants_active() && runtime_.Now() >= pressed_until_;
  }

  // Whether due times have lately driven routine work past its pace. Small jobs can do that with
  // no backlog to show for it.
  [[nodiscard]] bool overdrawn() const;

  // Waits for the turn of a piece that takes `base_time`, but not past `latest`.
  Task<> Turn(Duration base_time, Uptime latest, Priority priority = Priority::kRoutine);
  // A piece went without a turn.
  void OnUnpaced(Duration base_time, Priority priority);

 private:
  friend class ErrandsHub;
  friend class ErrandsPort;

  // What a shard's has been told since it last reported.
  struct Activity {
    std::optional<DbId> last_tenant;
    std::uint64_t written_bytes = 0;
    std::vector<std::pair<Wait, Duration>> waits;
    std::array<Duration, kPriorities> unpaced{};
    Uptime pressed_until;
    Uptime shared_until;
  };
  // What the main loop's has made of all of those.
  struct State {
    Uptime active_until;
    Uptime pressed_until;
    Uptime shared_until;
    Uptime earned_at;
    std::array<double, kPriorities> speeds{1, 1, 1};
  };
  struct Waiter;
  struct Line {
    Uptime next_turn;
    Uptime earned_at;  // When the turns so far would have ended at its pace.
    internal::LinkedList<internal::Linked> waiters;
  };

  [[nodiscard]] Activity TakeActivity();
  void Add(const Activity& activity);
  [[nodiscard]] State state() const;
  void Follow(const State& state);

  [[nodiscard]] double RecentBytes(Uptime now) const;
  // Returns how much of the present window has passed.
  Duration AdvanceWindow();

  io::Runtime& runtime_;
  std::size_t piece_bytes_;
  Uptime active_until_;
  Uptime pressed_until_;
  DbId last_tenant_{};
  Uptime shared_until_;
  double recent_bytes_ = 0;  // Of tenants' writes, fading with age, as of the last.
  Uptime last_write_;
  double needed_speed_ = 0;
  PaceRule rule_;
  std::int64_t window_ = 0;
  bool resting_ = false;
  std::array<Line, kPriorities> lines_;

  // On a shard that has a loop of its own. See files/errands_port.h.
  ErrandsPort* port_ = nullptr;
  Activity unreported_;
  State followed_;
};

}  // namespace neap::files
