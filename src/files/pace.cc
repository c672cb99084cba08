#include "files/pace.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <utility>

#include "files/errands_port.h"

namespace neap::files {
namespace {

// The base pace. A host starts at it, and finds its own within seconds.
constexpr double kBaseCostPerSecond = 96e6;
// Of a byte, by Work.
constexpr std::array kCosts = {1, 3, 2, 1};

// A catch-up takes twice the average load, and rests take a little of the time.
constexpr double kPeakRewriteLoad = 2.5;

// The last of so many windows is a rest, to see what tenants get without the work. Windows go by
// the time of day, so that a host's peers rest with it. The number is prime, or rests could keep
// meeting something that happens every second.
constexpr std::int64_t kWindowsPerRest = 11;
constexpr double kRestingSpeed = 1.0 / 16;
// Pieces that were under way as a rest began have ended by then.
constexpr Duration kSettling = 10ms;
// A turn that is taken this late, as after a busy turn of the loop, does not put off the next.
constexpr Duration kTurnSlack = 1ms;

// Writes that go one at a time, with rests, can't be counted on for more. See files/single_file.h.
constexpr double kFastestInSingleFile = 4;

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

std::size_t Pace::TurnBytes(Priority priority) const {
  const std::size_t pieces = std::size_t{1} << static_cast<int>(priority);
  if (runtime_.Now() < shared_until_) return pieces * piece_bytes_;
  const auto bytes = static_cast<std::size_t>(
      RecentBytes(runtime_.Now()) * ToSeconds(kPieceOfWrites) / ToSeconds(kWritesRemembered));
  return piece_bytes_ *
         std::clamp<std::size_t>(std::bit_floor(bytes / piece_bytes_), pieces, kMostPieceGrowth);
}

Duration Pace::BaseTime(Work work, std::uint64_t bytes) const {
  const double pieces = static_cast<double>(bytes) / static_cast<double>(piece_bytes_);
  return Scale(
      1s, pieces * kPieceBytes * kCosts.at(static_cast<std::size_t>(work)) / kBaseCostPerSecond);
}

double Pace::Speed(Priority priority) const {
  if (port_ != nullptr) return followed_.speeds.at(static_cast<std::size_t>(priority));
  return std::max(rule_.speed(priority), priority == Priority::kRoutine ? needed_speed_ : 0);
}

void Pace::set_rewrite_load(double bytes_per_s) {
  const auto bytes = static_cast<std::uint64_t>(kPeakRewriteLoad * bytes_per_s);
  needed_speed_ = 0;
  for (const Work work : {Work::kRead, Work::kWrite, Work::kFree})
    needed_speed_ += ToSeconds(BaseTime(work, bytes));
}

// Its place in line, until it has had its turn or is cancelled.
struct Pace::Waiter : internal::Linked {
  explicit Waiter(Line& its) : line(its.waiters) { line.push_back(*this); }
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
  if (port_ != nullptr) {
    unreported_.last_tenant = db;
    unreported_.written_bytes += written_bytes;
    port_->OnActivity();
  }
  if (written_bytes == 0) return;
  // Fading them at each write would cost a busy host more than the error does.
  if (now - last_write_ >= kWritesRemembered / 256) {
    recent_bytes_ = RecentBytes(now);
    last_write_ = now;
  }
  recent_bytes_ += static_cast<double>(written_bytes);
}

void Pace::OnLateJob() {
  pressed_until_ = runtime_.Now() + kLateJobsExpected;
  if (port_ != nullptr) port_->OnActivity();
}

double Pace::RecentBytes(Uptime now) const {
  return recent_bytes_ * std::exp(-ToSeconds(now - last_write_) / ToSeconds(kWritesRemembered));
}

Duration Pace::AdvanceWindow() {
  const Duration time = runtime_.WallTime().time_since_epoch();
  if (const std::int64_t window = time / PaceRule::kWindow; window != window_) {
    rule_.EndWindow(resting_);
    window_ = window;
    resting_ = window % kWindowsPerRest == 0 && rule_.watching();
  }
  return std::chrono::abs(time % PaceRule::kWindow);
}

void Pace::OnWait(Wait wait, Duration taken) {
  if (!tenants_active()) return;  // The work is going flat out.
  if (port_ != nullptr) {
    unreported_.waits.emplace_back(wait, taken);
    return port_->OnActivity();
  }
  const Duration passed = AdvanceWindow();
  if (!resting_ || passed > kSettling) rule_.OnWait(wait, taken);
}

Task<> Pace::Turn(Duration base_time, Uptime latest, Priority priority) {
  if (port_ != nullptr) co_return co_await port_->Turn(base_time, latest, priority);
  Line& line = lines_.at(static_cast<std::size_t>(priority));
  Uptime now = runtime_.Now();
  latest = std::min(latest, now + kLongestWait);
  for (Waiter waiter(line);; now = runtime_.Now()) {
    const Uptime turn = std::min({latest, active_until_, waiter.first() ? line.next_turn : latest});
    if (turn <= now) break;
    co_await io::WaitAtMost(runtime_, turn - now, waiter.moved_up);
  }
  const Duration window_left = PaceRule::kWindow - AdvanceWindow();
  rule_.OnWork(priority, base_time);
  if (priority != Priority::kRoutine && Speed(priority) > kFastestInSingleFile && !resting_)
    pressed_until_ = std::max(pressed_until_, now + window_left);
  const auto owed_bytes = static_cast<std::uint64_t>(kWritesPerTenantByte * RecentBytes(now));
  const double owed = ToSeconds(BaseTime(Work::kWrite, owed_bytes)) / ToSeconds(kWritesRemembered);
  Duration time = Scale(base_time, 1 / (Speed(priority) + owed));
  line.earned_at = std::min(std::max(line.earned_at, now) + time, now + kLongestOverdraft);
  if (resting_)
    time = std::max(time, std::min(Scale(base_time, 1 / (kRestingSpeed + owed)), window_left));
  line.next_turn = std::min(std::max(line.next_turn, now - kTurnSlack) + time, now + kLongestWait);
}

void Pace::OnUnpaced(Duration base_time, Priority priority) {
  if (port_ != nullptr) {
    unreported_.unpaced.at(static_cast<std::size_t>(priority)) += base_time;
    return port_->OnActivity();
  }
  AdvanceWindow();
  rule_.OnWork(priority, base_time);
}

bool Pace::overdrawn() const {
  return tenants_active() && lines_.front().earned_at - runtime_.Now() > kOverdraft;
}

Pace::Activity Pace::TakeActivity() {
  unreported_.pressed_until = pressed_until_;
  unreported_.shared_until = shared_until_;
  return std::exchange(unreported_, {});
}

void Pace::Add(const Activity& activity) {
  if (activity.last_tenant) OnTenant(activity.written_bytes, *activity.last_tenant);
  for (const auto& [wait, taken] : activity.waits) OnWait(wait, taken);
  for (std::size_t i = 0; i < kPriorities; ++i) {
    if (activity.unpaced.at(i) > 0us) OnUnpaced(activity.unpaced.at(i), static_cast<Priority>(i));
  }
  pressed_until_ = std::max(pressed_until_, activity.pressed_until);
  shared_until_ = std::max(shared_until_, activity.shared_until);
}

Pace::State Pace::state() const {
  return {active_until_,
          pressed_until_,
          shared_until_,
          lines_.front().earned_at,
          {Speed(Priority::kRoutine), Speed(Priority::kCopy), Speed(Priority::kRepair)}};
}

void Pace::Follow(const State& state) {
  followed_ = state;
  active_until_ = std::max(active_until_, state.active_until);
  pressed_until_ = std::max(pressed_until_, state.pressed_until);
  shared_until_ = std::max(shared_until_, state.shared_until);
  lines_.front().earned_at = state.earned_at;
}

}  // namespace neap::files
