// redis/text.h: words and numbers in arguments, read and written as Redis does.
#pragma once

#include <absl/strings/match.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace neap::redis {

// A command's name, then its arguments.
using Args = std::span<const std::string_view>;

[[nodiscard]] inline bool IsWord(std::string_view argument, std::string_view word) {
  return absl::EqualsIgnoreCase({argument.data(), argument.size()}, {word.data(), word.size()});
}

// Takes only the one way to write each number: no "+1", "01", "-0" or spaces.
[[nodiscard]] std::optional<std::int64_t> ParseInteger(std::string_view text);

[[nodiscard]] std::optional<long double> ParseFloat(std::string_view text);
[[nodiscard]] std::string FormatFloat(long double number);

// Scores are doubles, written with 17 digits.
[[nodiscard]] std::optional<double> ParseDouble(std::string_view text);
// It may also be empty, start with spaces, or be too large for a double.
[[nodiscard]] std::optional<double> ParseLooseDouble(std::string_view text);

class DoubleText {
 public:
  explicit DoubleText(double number);
  [[nodiscard]] std::string_view view() const { return {digits_.data(), size_}; }

 private:
  std::array<char, 32> digits_;
  std::size_t size_;
};

// As much of an argument as an error message quotes.
[[nodiscard]] std::string_view Excerpt(std::string_view argument, std::size_t max_bytes = 128);

}  // namespace neap::redis
