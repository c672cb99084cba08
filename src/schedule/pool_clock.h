// schedule/pool_clock.h: a clock that allows for the hours in which the pool is slower or closed.
//
// The scheduler runs on a clock that goes as fast as the pool does. Work that is even by that clock
// is in proportion to the pool's speed by the real one, and nothing else has to know.
#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "schedule/office_hours.h"

namespace neap::schedule {

class PoolClock {
 public:
  // Fails, saying why, if the hours make no sense or the time zone is unknown.
  [[nodiscard]] static Result<PoolClock> For(OfficeHours hours);

  [[nodiscard]] const OfficeHours& hours() const { return hours_; }

  // Over a week it keeps up with the real clock. While the pool is closed it stands still.
  [[nodiscard]] Instant Read(Instant real) const;
  // The first moment at which it shows `reading`.
  [[nodiscard]] Instant When(Instant reading) const;
  // The least that it advances in any stretch of this length.
  [[nodiscard]] Duration Least(Duration stretch) const;
  // How much less than that it may advance in this stretch, because local time is put back.
  [[nodiscard]] Duration PutBack(Instant from, Instant until) const;

  // How much faster than the real clock it goes outside the hours.
  [[nodiscard]] double full_speed() const { return full_speed_; }
  // When the hours begin and end that are in force at `real`, or else come next.
  [[nodiscard]] std::pair<Instant, Instant> Next(Instant real) const;

 private:
  // A moment at which its speed changes, from the start of a local week. The even ones slow it.
  struct Edge {
    Duration local{};
    Duration reading{};
  };

  PoolClock(OfficeHours hours, absl::TimeZone zone);

  [[nodiscard]] Duration week() const { return 7 * hours_.day; }
  [[nodiscard]] Duration margin() const;
  [[nodiscard]] Duration Offset(Instant real) const;
  // Edges are numbered from the Monday before 1970.
  [[nodiscard]] Edge EdgeAt(std::int64_t number) const;
  [[nodiscard]] Instant RealTimeOf(std::int64_t number) const;
  [[nodiscard]] std::int64_t LastEdgeBy(Duration Edge::* measure, Duration value) const;
  [[nodiscard]] std::int64_t LastEdgeBy(Instant real) const;
  [[nodiscard]] Duration ReadingAt(Duration local) const;

  OfficeHours hours_;
  absl::TimeZone zone_;
  std::vector<Edge> edges_;
  double full_speed_ = 1;
  Instant origin_{};  // The reading at the start of the first week.
};

// The time that one interval's schedule is worked out in: the pool's clock, or else the real one.
class Timeline {
 public:
  // Deadlines come first, so it ignores hours that could take up over half of an interval.
  // The database's time is `offset` ahead of the time of day, by which the hours go.
  Timeline(Duration interval, const PoolClock* clock, Duration offset = {});

  [[nodiscard]] bool keeps_hours() const { return clock_ != nullptr; }
  [[nodiscard]] Duration interval() const { return interval_; }
  // The interval, or as much of it as is always left by the pool's clock.
  [[nodiscard]] Duration cycle() const { return cycle_; }

  [[nodiscard]] Instant In(Instant real) const {
    return clock_ ? clock_->Read(real - offset_) + offset_ : real;
  }
  [[nodiscard]] Instant Out(Instant time) const {
    return clock_ ? clock_->When(time - offset_) + offset_ : time;
  }
  // The last time that is within an interval of `real`.
  [[nodiscard]] Instant Limit(Instant real) const;

 private:
  Duration interval_;
  Duration cycle_;
  const PoolClock* clock_;
  Duration offset_;
};

}  // namespace neap::schedule
