// base/units.h: durations, sizes, times and compressions as people write them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"

namespace neap {

// "500ms", "20s", "20m", "1.5h", "7d" or "0".
[[nodiscard]] Result<Duration> ParseDuration(std::string_view text);
// "64KiB", "1.5GiB", "500MB" or a number of bytes.
[[nodiscard]] Result<std::uint64_t> ParseSize(std::string_view text);
// "lz4", "zstd" or "none".
[[nodiscard]] Result<Compression> ParseCompression(std::string_view text);

// Rounded to about three digits, in the forms above.
[[nodiscard]] std::string FormatDuration(Duration duration);
[[nodiscard]] std::string FormatSize(std::uint64_t bytes);
// "2027-01-04T23:04:26Z"
[[nodiscard]] std::string FormatTime(Instant time);
[[nodiscard]] std::string_view FormatCompression(Compression compression);

}  // namespace neap
