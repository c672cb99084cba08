#include "files/pace.h"

#include <algorithm>
#include <array>

namespace neap::files {
namespace {

// By Work. A rewrite reads, writes and frees each byte, which comes to 19 MB a second: over twice
// what a host of 5 TB needs for a week's interval.
constexpr std::array kEasyBytesPerSecond = {96e6, 32e6, 48e6, 100e6};

constexpr Duration kTenantsExpected = 1s;

// Each byte that tenants write is later merged a few times, and freed as often. So their writes
// speed the pace up, and it keeps up with any flood.
constexpr std::uint64_t kWritesPerTenantByte = 4;
constexpr Duration kMostCredit = 20ms;

// Peers and workers take a long silence for a failure.
constexpr Duration kLongestWait = 250ms;

}  // namespace

Duration EasyTime(Work work, std::uint64_t bytes) {
  return Scale(1s,
               static_cast<double>(bytes) / kEasyBytesPerSecond.at(static_cast<std::size_t>(work)));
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

void Pace::OnTenant(std::uint64_t written_bytes) {
  active_until_ = runtime_.Now() + kTenantsExpected;
  if (written_bytes == 0) return;
  credit_ =
      std::min(credit_ + EasyTime(Work::kWrite, kWritesPerTenantByte * written_bytes), kMostCredit);
}

Task<> Pace::Turn(Duration easy_time, Uptime latest) {
  Uptime now = runtime_.Now();
  latest = std::min(latest, now + kLongestWait);
  for (Waiter waiter(*this);; now = runtime_.Now()) {
    const Uptime turn = std::min({latest, active_until_, waiter.first() ? next_turn_ : latest});
    if (turn <= now) break;
    co_await io::WaitAtMost(runtime_, turn - now, waiter.moved_up);
  }
  const Duration earned = std::min(credit_, easy_time);
  credit_ -= earned;
  next_turn_ = std::min(std::max(next_turn_, now) + easy_time - earned, now + kLongestWait);
}

}  // namespace neap::files
