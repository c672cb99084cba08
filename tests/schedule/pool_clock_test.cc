#include "schedule/pool_clock.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <map>

#include "schedule/steering.h"

namespace neap::schedule {
namespace {

using std::chrono::days;

Instant Utc(const std::string& text) {
  absl::Time time;
  EXPECT_TRUE(absl::ParseTime("%Y-%m-%d %H:%M", text, &time, nullptr)) << text;
  return Instant(Duration(absl::ToUnixMicros(time)));
}

PoolClock ClockFor(std::string_view text, std::string zone, double speed = 0) {
  OfficeHours hours = ParseOfficeHours(text).value();
  hours.time_zone = std::move(zone);
  hours.speed = speed;
  return PoolClock::For(hours).value();
}

TEST(OfficeHours, ReadBackAsTheyAreWritten) {
  for (const char* text : {"08:00-18:00", "mon-fri 09:30-17:00", "mon,wed,sat-sun 22:00-06:00"}) {
    EXPECT_EQ(FormatDaysAndTimes(ParseOfficeHours(text).value()), text);
  }
  EXPECT_EQ(FormatDaysAndTimes(ParseOfficeHours("Sun-Thu 8:00-24:00").value()),
            "mon-thu,sun 08:00-00:00");
  for (const char* text : {"", "8-18", "08:00", "08:00-25:00", "08:60-18:00", "mon- 08:00-18:00",
                           "weekdays 08:00-18:00", "mon"}) {
    EXPECT_FALSE(ParseOfficeHours(text)) << text;
  }
}

TEST(Timeline, KeepsTheHoursOfTheDayThoughTheDatabasesTimeIsAhead) {
  const PoolClock clock = ClockFor("08:00-18:00", "UTC");
  const Timeline time(days(7), &clock, 5h);
  EXPECT_EQ(time.In(Utc("2030-01-07 08:00") + 5h), time.In(Utc("2030-01-07 18:00") + 5h));
  const Instant noon = Utc("2030-01-07 12:00");
  EXPECT_EQ(time.Out(time.In(noon + 5h)), clock.When(clock.Read(noon)) + 5h);
}

TEST(PoolClock, RefusesHoursThatMakeNoSense) {
  const OfficeHours good = ParseOfficeHours("08:00-18:00").value();
  const auto with = [&](auto field, auto value) {
    OfficeHours hours = good;
    hours.*field = value;
    return PoolClock::For(hours);
  };
  EXPECT_TRUE(PoolClock::For(good));
  EXPECT_FALSE(with(&OfficeHours::until_minute, 8 * 60));
  EXPECT_FALSE(with(&OfficeHours::until_minute, 7 * 60));
  EXPECT_FALSE(with(&OfficeHours::days, 0));
  EXPECT_FALSE(with(&OfficeHours::speed, 1));
  for (const char* zone : {"Mars/Olympus", "localtime", "/etc/localtime", "../zoneinfo/UTC", ""}) {
    EXPECT_FALSE(with(&OfficeHours::time_zone, zone)) << zone;
  }
}

TEST(PoolClock, HoursKeepTheirLocalTimesWhenTheClocksChange) {
  const PoolClock clock = ClockFor("mon-fri 08:00-18:00", "Europe/Berlin");
  EXPECT_EQ(clock.Next(Utc("2027-03-26 12:00")),
            std::pair(Utc("2027-03-26 07:00"), Utc("2027-03-26 17:00")));
  EXPECT_EQ(clock.Next(Utc("2027-03-26 17:00")),
            std::pair(Utc("2027-03-29 06:00"), Utc("2027-03-29 16:00")));
  EXPECT_EQ(clock.Next(Utc("2027-10-30 00:00")),
            std::pair(Utc("2027-11-01 07:00"), Utc("2027-11-01 17:00")));
}

// Some of these begin or end in the hour that is skipped, or that happens twice.
TEST(PoolClock, NeverGoesBackOrJumpsThroughAWholeYear) {
  for (const char* zone :
       {"Europe/Berlin", "America/Santiago", "Australia/Lord_Howe", "Asia/Kolkata"}) {
    for (const char* text : {"08:00-18:00", "22:00-02:30", "02:30-09:00", "sun 00:00-02:45"}) {
      const PoolClock clock = ClockFor(text, zone, 0.25);
      SCOPED_TRACE(fmt::format("{} in {}", text, zone));
      const Instant start = Utc("2027-01-04 00:00");
      for (Instant time = start; time < start + days(364); time += 17min) {
        const Duration step = clock.Read(time + 17min) - clock.Read(time);
        ASSERT_TRUE(step > 0s && step < 1h);
        ASSERT_LT(abs(clock.When(clock.Read(time)) - time), 1ms);
      }
      EXPECT_LT(abs(clock.Read(start + days(364)) - clock.Read(start) - days(364)), 1s);
    }
  }
}

TEST(Timeline, HoursThatCanFillHalfOfAnIntervalAreIgnored) {
  const PoolClock clock = ClockFor("08:00-18:00", "UTC");
  EXPECT_EQ(Timeline(days(7), &clock).cycle(), days(7));
  EXPECT_LT(Timeline(36h, &clock).cycle(), 27h);
  EXPECT_TRUE(Timeline(20h, &clock).keeps_hours());
  EXPECT_FALSE(Timeline(12h, &clock).keeps_hours());
}

// Follows a family for a year, and returns its fullest hour once it has converged, over the mean.
double FullestHour(const PoolClock& clock, Duration interval) {
  const Instant start = Utc("2027-01-04 00:00");
  const Steering steering({1, 2}, "a", interval, {}, &clock);
  std::map<std::int64_t, double> hours;
  double count = 0;
  for (SliceState slice : SplitOff(FirstSlice(start), 2000, {}, interval)) {
    while (slice.purged_through < start + days(364)) {
      const Instant at = steering.Trigger(slice);
      if (at <= slice.purged_through || at > steering.Deadline(slice) ||
          clock.Next(at).first <= at) {
        ADD_FAILURE() << "slice " << slice.number << " asks at " << at.time_since_epoch().count();
        return 0;
      }
      if (at > start + days(42)) {
        ++hours[(at - start) / 1h];
        ++count;
      }
      slice = steering.Rewritten({&slice, 1}, at, Cause::kPeriodic, {});
    }
  }
  return std::ranges::max_element(hours, {}, [](const auto& hour) { return hour.second; })->second /
         count * static_cast<double>(hours.size());
}

TEST(Timeline, RewritesKeepTheirDeadlinesAndOutOfClosedHoursAllYear) {
  for (const char* text : {"08:00-18:00", "mon-fri 07:00-19:00", "22:00-02:30"}) {
    for (const Duration interval : {Duration(days(7)), Duration(days(10) + 5h)}) {
      // As the clocks go back, an hour's work has to be done twice as fast, once.
      EXPECT_LT(FullestHour(ClockFor(text, "America/New_York"), interval), 2.5) << text;
    }
  }
}

}  // namespace
}  // namespace neap::schedule
