// cli/moment.h: a time in the past, as people write it.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "base/time.h"

namespace neap::cli {

// "2027-01-08T10:00:00Z", Unix seconds, or a duration before `now`.
[[nodiscard]] Result<Instant> ParseMoment(std::string_view text, Instant now);
// Whether it has the form of one.
[[nodiscard]] Result<> CheckMoment(std::string_view text);

}  // namespace neap::cli
