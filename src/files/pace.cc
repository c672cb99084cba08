#include "files/pace.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <utility>

namespace neap::files {
namespace {

// By Work. A rewrite reads, writes and frees each byte, which comes to 19 MB a second: over twice
// what a host of 5 TB needs for a week's interval.
constexpr std::array kEasyBytesPerSecond = {96e6, 32e6, 48e6, 100e6};

constexpr Duration kTenantsExpected = 1s;
// Long enough for the edits that come between one batch of late jobs and the next.
constexpr Duration kLateJobsExpected = 3s;

// Each byte that tenants write is later merged a few times, and freed as often. So their writes
// speed the pace up, and it keeps up with any flood.
constexpr double kWritesPerTenantByte = 4;
constexpr Duration kWritesRemembered = 250ms;

// Each turn waits for the loop, which a lone tenant's flood holds for milliseconds at a time.
// Single pieces could not keep up, so a turn may be as much as that tenant writes in this time.
constexpr Duration kPieceOfWrites = 30ms;
constexpr std::size_t kMostPieceGrowth = 8;

// Peers and workers take a long silence for a failure.
constexpr Duration kLongestWait = 250ms;
constexpr Duration kOverdraft = 100ms;
constexpr Duration kLongestOverdraft = 2s;

}  // namespace

std::size_t Pace::TurnBytes() const {
  if (runtime_.Now() < shared_until_) return piece_bytes_;
  const auto bytes = static_cast<std::size_t>(
      RecentBytes(runtime_.Now()) * ToSeconds(kPieceOfWrites) / ToSeconds(kWritesRemembered));
  return piece_bytes_ *
         std::clamp<std::size_t>(std::bit_floor(bytes / piece_bytes_), 1, kMostPieceGrowth);
}

Duration Pace::EasyTime(Work work, std::uint64_t bytes) const {
  const double pieces = static_cast<double>(bytes) / static_cast<double>(piece_bytes_);
  return Scale(1s, pieces * kPieceBytes / kEasyBytesPerSecond.at(static_cast<std::size_t>(work)));
}

// Its place in line, until it has had its turn or is cancelled.
struct Pace::Waiter : internal::Linked {
  explicit Waiter(Pace& pace) : line(pace.waiters_) { line.push_back(*this); }
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;
  ~Waiter() {
    const bool was_first = first();
    unlink();
    if (was_first && !line.empty()) static_cast<Waiter&>(line.front()).moved_up.NotifyAll();
  }

  [[nodiscard]] bool first() const { return &line.front() == this; }

  internal::LinkedList<internal::Linked>& line;
  Signal moved_up;
};

void Pace::OnTenant(std::uint64_t written_bytes, DbId db) {
  const Uptime now = runtime_.Now();
  active_until_ = now + kTenantsExpected;
  if (std::exchange(last_tenant_, db) != db) shared_until_ = active_until_;
  if (written_bytes == 0) return;
  recent_bytes_ = RecentBytes(now) + static_cast<double>(written_bytes);
  last_write_ = now;
}

void Pace::OnLateJob() { pressed_until_ = runtime_.Now() + kLateJobsExpected; }

double Pace::RecentBytes(Uptime now) const {
  return recent_bytes_ * std::exp(-ToSeconds(now - last_write_) / ToSeconds(kWritesRemembered));
}

Task<> Pace::Turn(Duration easy_time, Uptime latest) {
  Uptime now = runtime_.Now();
  latest = std::min(latest, now + kLongestWait);
  for (Waiter waiter(*this);; now = runtime_.Now()) {
    const Uptime turn = std::min({latest, active_until_, waiter.first() ? next_turn_ : latest});
    if (turn <= now) break;
    co_await io::WaitAtMost(runtime_, turn - now, waiter.moved_up);
  }
  const auto owed_bytes = static_cast<std::uint64_t>(kWritesPerTenantByte * RecentBytes(now));
  const double speed =
      1 + (ToSeconds(EasyTime(Work::kWrite, owed_bytes)) / ToSeconds(kWritesRemembered));
  const Duration time = Scale(easy_time, 1 / speed);
  next_turn_ = std::min(std::max(next_turn_, now) + time, now + kLongestWait);
  earned_at_ = std::min(std::max(earned_at_, now) + time, now + kLongestOverdraft);
}

bool Pace::overdrawn() const {
  return tenants_active() && earned_at_ - runtime_.Now() > kOverdraft;
}

}  // namespace neap::files
