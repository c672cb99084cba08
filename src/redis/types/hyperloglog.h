// redis/types/hyperloglog.h: an estimate of how many different elements there were, in a string
// that Redis can read too. See docs/formats/hyperloglog.md.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace neap::redis::hyperloglog {

inline constexpr unsigned kIndexBits = 14;
inline constexpr std::size_t kRegisters = 1U << kIndexBits;
// No sound one is as long as this.
inline constexpr std::size_t kTooManyBytes = 3 * kRegisters;

// Each holds the highest rank of the elements that fell to it.
using Registers = std::array<std::uint8_t, kRegisters>;

struct Mark {
  [[nodiscard]] static Mark Of(std::string_view element);

  std::uint16_t index = 0;
  std::uint8_t rank = 0;

  auto operator<=>(const Mark&) const = default;
};

// The errors below are replies for the client.

// Sparse if that is short enough.
[[nodiscard]] std::string Encode(const Registers& registers);
// Raises `registers` to those of `stored`.
[[nodiscard]] Result<> Merge(std::string_view stored, Registers& registers);
// Returns whether any register rose. `marks` must be sorted.
[[nodiscard]] Result<bool> Add(std::string& stored, std::span<const Mark> marks);
[[nodiscard]] std::int64_t Estimate(const Registers& registers);

}  // namespace neap::redis::hyperloglog
