#include "schedule/pool_clock.h"

#include <absl/time/civil_time.h>

#include <algorithm>
#include <cmath>

namespace neap::schedule {
namespace {

constexpr std::int64_t kMinutesPerDay = 24 * 60;
// The clock slows this long before the pool does, so that the jobs it has begun can finish.
constexpr std::int64_t kMarginMinutes = 40;
// The hours must leave this much of each day, which is more than the margin and a change of clocks.
constexpr std::int64_t kFreeMinutes = 120;
// 1970 began on a Thursday.
constexpr int kDaysSinceMonday = 3;

std::int64_t Minutes(const OfficeHours& hours) {
  return (kMinutesPerDay + hours.until_minute - hours.from_minute) % kMinutesPerDay;
}

std::int64_t FloorDivide(std::int64_t number, std::int64_t by) {
  return number / by - (number % by < 0 ? 1 : 0);
}

// The point that is as far from `to` towards `to_end` as `at` is from `from` towards `from_end`.
template <class From, class To>
To Interpolate(From at, From from, From from_end, To to, To to_end) {
  return to + Scale(to_end - to, ToSeconds(at - from) / ToSeconds(from_end - from));
}

}  // namespace

Result<PoolClock> PoolClock::For(OfficeHours hours) {
  if ((hours.days & kEveryDay) == 0 ||
      std::max(hours.from_minute, hours.until_minute) >= kMinutesPerDay || Minutes(hours) == 0 ||
      Minutes(hours) > kMinutesPerDay - kFreeMinutes) {
    return Fail(ErrorKind::kInvalid, "office hours must last from a minute to 22 hours");
  }
  if (!(hours.speed >= 0 && hours.speed < 1)) {
    return Fail(ErrorKind::kInvalid,
                "the pool's speed in office hours must be at least 0, and under 1");
  }
  if (hours.day < 100ms || hours.day > 24h || (hours.day != 24h && hours.time_zone != "UTC")) {
    return Fail(ErrorKind::kInvalid,
                "a shortened day lasts from 100ms to 24h, and has no time zone");
  }
  // "localtime" and paths would load, but could mean another zone on each host.
  absl::TimeZone zone;
  if (hours.time_zone.starts_with("localtime") || hours.time_zone.starts_with('/') ||
      hours.time_zone.find_first_of(".:") != std::string::npos ||
      !absl::LoadTimeZone(hours.time_zone, &zone)) {
    return Fail(ErrorKind::kInvalid,
                "'{}' is not a time zone in this machine's tzdata, such as Europe/Berlin",
                hours.time_zone);
  }
  return PoolClock(std::move(hours), zone);
}

PoolClock::PoolClock(OfficeHours hours, absl::TimeZone zone)
    : hours_(std::move(hours)), zone_(zone) {
  for (std::int64_t day = 0; day < 7; ++day) {
    if ((hours_.days >> day & 1) == 0) continue;
    const std::int64_t from = day * kMinutesPerDay + hours_.from_minute;
    edges_.push_back({hours_.day * from / kMinutesPerDay - margin()});
    edges_.push_back({hours_.day * (from + Minutes(hours_)) / kMinutesPerDay});
  }
  const Duration slow = (edges_[1].local - edges_[0].local) * std::ssize(edges_) / 2;
  full_speed_ = ToSeconds(week()) / ToSeconds(week() - Scale(slow, 1 - hours_.speed));
  Duration behind{};
  edges_[0].reading = edges_[0].local;
  for (std::size_t i = 1; i < edges_.size(); ++i) {
    const double speed = full_speed_ * (i % 2 == 1 ? hours_.speed : 1);
    edges_[i].reading = edges_[i - 1].reading + Scale(edges_[i].local - edges_[i - 1].local, speed);
    behind = std::max(behind, edges_[i].local - edges_[i].reading);
  }
  // It is never behind the real clock. So when hours are first set, each slice finds itself a
  // little after its phase, and not just before it, which would be a whole interval from home.
  const Instant winter{std::chrono::sys_days(std::chrono::January / 1 / 2025)};
  origin_ = Instant{} - kDaysSinceMonday * hours_.day + behind -
            std::min(Offset(winter), Offset(winter + std::chrono::days(182)));
}

Duration PoolClock::margin() const { return hours_.day * kMarginMinutes / kMinutesPerDay; }

Duration PoolClock::Offset(Instant real) const {
  return std::chrono::seconds(
      zone_.At(absl::FromUnixMicros(real.time_since_epoch().count())).offset);
}

PoolClock::Edge PoolClock::EdgeAt(std::int64_t number) const {
  const std::int64_t weeks = FloorDivide(number, std::ssize(edges_));
  const Edge& edge = edges_[static_cast<std::size_t>(number - weeks * std::ssize(edges_))];
  return {edge.local + weeks * week(), edge.reading + weeks * week()};
}

// Edges keep their local times. So a night that is an hour short has its usual work, a little
// closer.
Instant PoolClock::RealTimeOf(std::int64_t number) const {
  const Duration local = EdgeAt(number).local - kDaysSinceMonday * hours_.day;
  if (hours_.day != 24h) return Instant(local);
  const auto found =
      zone_.At(absl::CivilSecond() + std::chrono::floor<std::chrono::seconds>(local).count());
  return Instant(
      Duration(absl::ToUnixMicros(found.kind == found.SKIPPED ? found.trans : found.pre)));
}

std::int64_t PoolClock::LastEdgeBy(Duration Edge::* measure, Duration value) const {
  const std::int64_t weeks = FloorDivide((value - edges_[0].*measure).count(), week().count());
  const auto after = std::ranges::upper_bound(edges_, value - weeks * week(), {}, measure);
  return weeks * std::ssize(edges_) + (after - edges_.begin()) - 1;
}

std::int64_t PoolClock::LastEdgeBy(Instant real) const {
  std::int64_t number = LastEdgeBy(
      &Edge::local, real.time_since_epoch() + Offset(real) + kDaysSinceMonday * hours_.day);
  // In an hour that happens twice, an edge was passed the first time.
  while (RealTimeOf(number + 1) <= real) ++number;
  return number;
}

Instant PoolClock::Read(Instant real) const {
  const std::int64_t edge = LastEdgeBy(real);
  return origin_ + Interpolate(real, RealTimeOf(edge), RealTimeOf(edge + 1), EdgeAt(edge).reading,
                               EdgeAt(edge + 1).reading);
}

Instant PoolClock::When(Instant reading) const {
  const std::int64_t edge = LastEdgeBy(&Edge::reading, reading - origin_ - 1us);
  return Interpolate(reading - origin_, EdgeAt(edge).reading, EdgeAt(edge + 1).reading,
                     RealTimeOf(edge), RealTimeOf(edge + 1));
}

Duration PoolClock::ReadingAt(Duration local) const {
  const std::int64_t number = LastEdgeBy(&Edge::local, local);
  const Edge from = EdgeAt(number);
  const Edge to = EdgeAt(number + 1);
  return Interpolate(local, from.local, to.local, from.reading, to.reading);
}

// The worst stretch begins as the clock slows, or ends as it speeds up.
Duration PoolClock::Least(Duration stretch) const {
  if (stretch % (hours_.days == kEveryDay ? hours_.day : week()) == 0s) return stretch;
  Duration least = stretch;
  for (const Edge& edge : edges_) {
    least = std::min({least, ReadingAt(edge.local + stretch) - edge.reading,
                      edge.reading - ReadingAt(edge.local - stretch)});
  }
  return least;
}

Duration PoolClock::PutBack(Instant from, Instant until) const {
  return Scale(std::max(Offset(from) - Offset(until), Duration{}), full_speed_);
}

std::pair<Instant, Instant> PoolClock::Next(Instant real) const {
  const std::int64_t edge = FloorDivide(LastEdgeBy(real), 2) * 2;
  const std::int64_t next = real < RealTimeOf(edge + 1) ? edge : edge + 2;
  return {RealTimeOf(next) + margin(), RealTimeOf(next + 1)};
}

Timeline::Timeline(Duration interval, const PoolClock* clock, Duration offset)
    : interval_(interval),
      cycle_(clock != nullptr ? clock->Least(interval) : interval),
      clock_(clock),
      offset_(offset) {
  if (cycle_ >= interval / 2) return;
  cycle_ = interval;
  clock_ = nullptr;
}

Instant Timeline::Limit(Instant real) const {
  const Instant deadline = real + interval_;
  if (clock_ == nullptr) return deadline;
  const Duration put_back =
      std::min(clock_->PutBack(real - offset_, deadline - offset_), cycle_ / 2);
  return std::min(In(real) + cycle_ - put_back, In(deadline));
}

}  // namespace neap::schedule
