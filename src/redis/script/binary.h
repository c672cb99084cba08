// redis/script/binary.h: numbers of up to 8 bytes, for cmsgpack and struct.
#pragma once

#include <bit>
#include <cstdint>
#include <string_view>

#include "redis/script/sandbox.h"

namespace neap::redis::script {

inline void AppendBits(Sandbox& out, std::uint64_t bits, std::size_t size, std::endian order) {
  for (std::size_t i = 0; i < size; ++i) {
    out.Append(static_cast<char>(bits >> (8 * (order == std::endian::big ? size - 1 - i : i))));
  }
}

[[nodiscard]] inline std::uint64_t BitsOf(std::string_view bytes, std::endian order) {
  std::uint64_t bits = 0;
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    const std::size_t at = order == std::endian::big ? i : bytes.size() - 1 - i;
    bits = (bits << 8) | static_cast<unsigned char>(bytes[at]);
  }
  return bits;
}

[[nodiscard]] inline double SignedOf(std::string_view bytes, std::endian order) {
  const std::size_t spare = 64 - (8 * bytes.size());
  return static_cast<double>(static_cast<std::int64_t>(BitsOf(bytes, order) << spare) >> spare);
}

// Of 4 bytes or 8.
[[nodiscard]] inline double RealOf(std::string_view bytes, std::endian order) {
  const std::uint64_t bits = BitsOf(bytes, order);
  return bytes.size() == sizeof(float) ? std::bit_cast<float>(static_cast<std::uint32_t>(bits))
                                       : std::bit_cast<double>(bits);
}

inline void AppendReal(Sandbox& out, double number, std::size_t size, std::endian order) {
  AppendBits(out,
             size == sizeof(float) ? std::bit_cast<std::uint32_t>(static_cast<float>(number))
                                   : std::bit_cast<std::uint64_t>(number),
             size, order);
}

// As a processor converts it: one that does not fit becomes the least.
[[nodiscard]] inline std::int64_t WholePart(double number) {
  return number >= -0x1p63 && number < 0x1p63 ? static_cast<std::int64_t>(number) : INT64_MIN;
}

}  // namespace neap::redis::script
