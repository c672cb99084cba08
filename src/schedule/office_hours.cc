#include "schedule/office_hours.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>
#include <vector>

namespace neap::schedule {
namespace {

constexpr std::array<std::string_view, 7> kDays = {"mon", "tue", "wed", "thu", "fri", "sat", "sun"};
constexpr std::uint32_t kMinutesPerDay = 24 * 60;

std::pair<std::string, std::string> Cut(const std::string& text, char at) {
  return absl::StrSplit(text, absl::MaxSplits(at, 1));
}

std::optional<std::uint32_t> ParseMinute(const std::string& text) {
  const auto [hours, minutes] = Cut(text, ':');
  std::uint32_t hour = 0;
  std::uint32_t minute = 0;
  if (!absl::SimpleAtoi(hours, &hour) || !absl::SimpleAtoi(minutes, &minute)) return {};
  if (minutes.size() != 2 || minute > 59 || hour > 24 || hour * 60 + minute > kMinutesPerDay)
    return {};
  return (hour * 60 + minute) % kMinutesPerDay;
}

std::optional<std::uint8_t> ParseDays(const std::string& text) {
  const auto number = [](const std::string& name) {
    return static_cast<std::size_t>(std::ranges::find(kDays, name) - kDays.begin());
  };
  unsigned days = 0;
  for (const std::string& range : std::vector<std::string>(absl::StrSplit(text, ','))) {
    const auto [first, last] = Cut(range, '-');
    const std::size_t end = number(range == first ? first : last);
    if (number(first) == kDays.size() || end == kDays.size()) return {};
    for (std::size_t day = number(first); day != end; day = (day + 1) % kDays.size())
      days |= 1U << day;
    days |= 1U << end;
  }
  return static_cast<std::uint8_t>(days);
}

}  // namespace

Result<OfficeHours> ParseOfficeHours(std::string_view text) {
  auto [days_text, times] = Cut(absl::AsciiStrToLower(std::string(text)), ' ');
  if (times.empty()) times = std::exchange(days_text, "mon-sun");
  const auto [from_text, until_text] = Cut(times, '-');
  const auto days = ParseDays(days_text);
  const auto from = ParseMinute(from_text);
  const auto until = ParseMinute(until_text);
  if (!days || !from || !until) {
    return Fail(ErrorKind::kInvalid, "'{}' is not like 08:00-18:00, or 'mon-fri 08:00-18:00'",
                text);
  }
  return OfficeHours{*days, *from, *until};
}

std::string FormatDaysAndTimes(const OfficeHours& hours) {
  const auto has = [&](std::size_t day) {
    return day < kDays.size() && (hours.days >> day & 1U) != 0;
  };
  std::vector<std::string> ranges;
  for (std::size_t day = 0; day < kDays.size() && hours.days != kEveryDay; ++day) {
    if (!has(day)) continue;
    const std::size_t first = day;
    while (has(day + 1)) ++day;
    ranges.push_back(first == day ? std::string(kDays[day])
                                  : fmt::format("{}-{}", kDays[first], kDays[day]));
  }
  return fmt::format("{}{}{:02}:{:02}-{:02}:{:02}", fmt::join(ranges, ","),
                     ranges.empty() ? "" : " ", hours.from_minute / 60, hours.from_minute % 60,
                     hours.until_minute / 60, hours.until_minute % 60);
}

std::string Describe(const OfficeHours& hours) {
  return fmt::format("{} {}, {}",
                     hours.speed > 0 ? fmt::format("at {:g}% speed", hours.speed * 100) : "closed",
                     FormatDaysAndTimes(hours), hours.time_zone);
}

}  // namespace neap::schedule
