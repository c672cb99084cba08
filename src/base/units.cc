#include "base/units.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

namespace neap {
namespace {

struct Unit {
  std::string_view name;
  double size;
};

constexpr auto kMicroseconds = std::to_array<Unit>(
    {{"us", 1}, {"ms", 1e3}, {"s", 1e6}, {"m", 60e6}, {"h", 3600e6}, {"d", 86400e6}});
// Read but not printed, since "7d" is the usual name of the usual interval.
constexpr auto kWeeks = std::to_array<Unit>({{"w", 7 * 86400e6}});
constexpr auto kBinaryBytes = std::to_array<Unit>({{"B", 1},
                                                   {"KiB", 0x1p10},
                                                   {"MiB", 0x1p20},
                                                   {"GiB", 0x1p30},
                                                   {"TiB", 0x1p40},
                                                   {"PiB", 0x1p50}});
constexpr auto kDecimalBytes = std::to_array<Unit>(
    {{"", 1}, {"kB", 1e3}, {"MB", 1e6}, {"GB", 1e9}, {"TB", 1e12}, {"PB", 1e15}});

// Leaves room to add and multiply a little in 63 bits.
constexpr double kLargest = 0x1p59;

// "1M" could be a minute or a month, so only sizes may be in either case.
enum class Case : bool { kExact, kAny };

std::optional<std::int64_t> Parse(std::string_view text, std::span<const Unit> units,
                                  Case letters = Case::kExact) {
  if (text == "0") return 0;
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  std::string_view name(end, text.end());
  if (name.starts_with(' ')) name.remove_prefix(1);
  const auto unit = std::ranges::find_if(units, [&](const Unit& each) {
    const auto lower = [](unsigned char letter) { return std::tolower(letter); };
    return letters == Case::kAny ? std::ranges::equal(each.name, name, {}, lower, lower)
                                 : each.name == name;
  });
  if (error != std::errc() || unit == units.end()) return std::nullopt;
  number *= unit->size;
  // Nothing may round to 0, which often means "no limit".
  if (number == 0 || (number >= 0.5 && number <= kLargest)) return std::llround(number);
  return std::nullopt;
}

std::string Format(double amount, std::span<const Unit> units) {
  Unit best = units.front();
  for (const Unit& unit : units) {
    if (std::abs(amount) >= unit.size) best = unit;
  }
  const double number = amount / best.size;
  if (std::abs(number) >= 100) return fmt::format("{:.0f}{}", number, best.name);
  return fmt::format("{:.3g}{}", number, best.name);
}

}  // namespace

Result<Duration> ParseDuration(std::string_view text) {
  if (const auto count = Parse(text, kMicroseconds)) return Duration(*count);
  if (const auto count = Parse(text, kWeeks)) return Duration(*count);
  return Fail(ErrorKind::kInvalid, "'{}' is not a duration such as 500ms, 20s, 20m, 12h or 7d",
              text);
}

Result<std::uint64_t> ParseSize(std::string_view text) {
  if (const auto bytes = Parse(text, kBinaryBytes, Case::kAny)) return *bytes;
  if (const auto bytes = Parse(text, kDecimalBytes, Case::kAny)) return *bytes;
  return Fail(ErrorKind::kInvalid, "'{}' is not a size such as 4096, 64KiB, 50MiB or 1GiB", text);
}

Result<Compression> ParseCompression(std::string_view text) {
  for (const auto known : {Compression::kNone, Compression::kLz4, Compression::kZstd}) {
    if (FormatCompression(known) == text) return known;
  }
  return Fail(ErrorKind::kInvalid, "'{}' is not a compression: use lz4, zstd or none", text);
}

std::string FormatDuration(Duration duration) {
  if (duration == Duration::zero()) return "0s";
  return Format(static_cast<double>(duration.count()), kMicroseconds);
}

std::string FormatSize(std::uint64_t bytes) {
  return Format(static_cast<double>(bytes), kBinaryBytes);
}

std::string FormatTime(Instant time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time.time_since_epoch());
  return fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<std::time_t>(seconds.count())));
}

std::string_view FormatCompression(Compression compression) {
  switch (compression) {
    case Compression::kNone:
      return "none";
    case Compression::kLz4:
      return "lz4";
    case Compression::kZstd:
      return "zstd";
  }
  return "unknown";
}

}  // namespace neap
