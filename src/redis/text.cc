#include "redis/text.h"

#include <absl/strings/ascii.h>

#include <array>
#include <cerrno>
#include <charconv>
#include <cmath>
#include <cstdlib>

namespace neap::redis {
namespace {

// Enough for the largest long double, written out in full.
constexpr std::size_t kMaxFloatChars = 5120;

template <class Real>
std::optional<Real> ParseReal(std::string_view text, Real (*convert)(const char*, char**)) {
  if (text.empty() || text.size() >= kMaxFloatChars || absl::ascii_isspace(text.front())) {
    return std::nullopt;
  }
  const std::string terminated(text);
  char* end = nullptr;
  errno = 0;
  const Real number = convert(terminated.c_str(), &end);
  const bool out_of_range = errno == ERANGE && (std::isinf(number) || number == 0);
  if (end != terminated.c_str() + text.size() || out_of_range || std::isnan(number)) {
    return std::nullopt;
  }
  return number;
}

}  // namespace

std::optional<std::int64_t> ParseInteger(std::string_view text) {
  if (text.size() > 1 && (text.starts_with('0') || text.starts_with("-0"))) return std::nullopt;
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

std::optional<long double> ParseFloat(std::string_view text) {
  return ParseReal(text, std::strtold);
}

std::optional<double> ParseDouble(std::string_view text) {
  if (const auto whole = ParseInteger(text)) return static_cast<double>(*whole);
  return ParseReal(text, std::strtod);
}

std::optional<double> ParseLooseDouble(std::string_view text) {
  const std::string terminated(text.substr(0, kMaxFloatChars));
  char* end = nullptr;
  const double number = std::strtod(terminated.c_str(), &end);
  return *end != '\0' || std::isnan(number) ? std::nullopt : std::optional(number);
}

DoubleText::DoubleText(double number) {
  constexpr int kDigits = 17;
  constexpr double kExact = 1e15;
  char* const start = digits_.data();
  char* const end = start + digits_.size();
  const bool whole = number != 0 && std::abs(number) < kExact && number == std::trunc(number);
  size_ = (whole ? std::to_chars(start, end, static_cast<std::int64_t>(number))
                 : std::to_chars(start, end, number, std::chars_format::general, kDigits))
              .ptr -
          start;
}

std::string FormatFloat(long double number) {
  std::array<char, kMaxFloatChars> buffer{};
  std::string text(
      buffer.data(),
      std::to_chars(buffer.begin(), buffer.end(), number, std::chars_format::fixed, 17).ptr);
  text.erase(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return text == "-0" ? "0" : text;
}

std::string_view Excerpt(std::string_view argument, std::size_t max_bytes) {
  const std::string_view start = argument.substr(0, max_bytes);
  return start.substr(0, start.find('\0'));
}

}  // namespace neap::redis
