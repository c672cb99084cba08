// schedule/office_hours.h: the hours in which the pool is slower or closed.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/time.h"

namespace neap::schedule {

inline constexpr std::uint8_t kEveryDay = 0x7f;

struct OfficeHours {
  std::uint8_t days = kEveryDay;   // On which they begin. Monday is the lowest bit.
  std::uint32_t from_minute = 0;   // Of the local day.
  std::uint32_t until_minute = 0;  // If it is the smaller, they end on the next day.
  double speed = 0;                // Of the pool in them, over its speed at other times.
  std::string time_zone = "UTC";
  Duration day = 24h;  // Trials at a short interval shorten it too.

  bool operator==(const OfficeHours&) const = default;
};

// Reads the days and times: "08:00-18:00", "mon-fri 08:00-18:00" or "sat,sun 22:00-06:00".
[[nodiscard]] Result<OfficeHours> ParseOfficeHours(std::string_view text);
// The other way.
[[nodiscard]] std::string FormatDaysAndTimes(const OfficeHours& hours);
// Reads like "closed mon-fri 08:00-18:00, Europe/Berlin".
[[nodiscard]] std::string Describe(const OfficeHours& hours);

}  // namespace neap::schedule
