#include "cli/moment.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <cmath>
#include <optional>

#include "base/units.h"

namespace neap::cli {

Result<Instant> ParseMoment(std::string_view text, Instant now) {
  constexpr double kMostSeconds = 1e11;
  const std::string whole(text);
  std::optional<Instant> moment;
  if (absl::Time time; absl::ParseTime(absl::RFC3339_full, whole, &time, nullptr)) {
    moment = Instant(Duration(absl::ToUnixMicros(time)));
  } else if (double seconds = 0; absl::SimpleAtod(whole, &seconds)) {
    if (std::abs(seconds) < kMostSeconds) moment = Instant(Duration(std::llround(seconds * 1e6)));
  } else if (const Result<Duration> ago = ParseDuration(text)) {
    moment = now - *ago;
  }
  if (moment && *moment >= Instant{} && ToUnixSeconds(*moment) < kMostSeconds) return *moment;
  return Fail(ErrorKind::kInvalid,
              "'{}' is not a time such as 2027-01-08T10:00:00Z, Unix seconds, or a duration ago "
              "such as 10m",
              text);
}

Result<> CheckMoment(std::string_view text) {
  NEAP_TRY(ParseMoment(text, Instant(std::chrono::years(1000))));
  return {};
}

}  // namespace neap::cli
