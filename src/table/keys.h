// table/keys.h: comparing and copying keys, and other strings too short to be worth a call to libc.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace neap::table {

[[nodiscard]] inline std::uint64_t LoadWord(const char* bytes) {
  return boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(bytes));
}

inline void AppendWord(std::string& out, std::uint64_t word) {
  std::array<unsigned char, 8> bytes{};
  boost::endian::store_little_u64(bytes.data(), word);
  out.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

// How many of their first `size` bytes are the same.
[[nodiscard]] inline std::size_t CommonPrefix(const char* a, const char* b, std::size_t size) {
  if (size < 8) return std::mismatch(a, a + size, b).first - a;
  for (std::size_t at = 0;; at += 8) {
    at = std::min(at, size - 8);
    const std::uint64_t difference = LoadWord(a + at) ^ LoadWord(b + at);
    if (difference != 0) return at + (std::countr_zero(difference) / 8);
    if (at == size - 8) return size;
  }
}

[[nodiscard]] inline std::size_t CommonPrefix(std::string_view a, std::string_view b) {
  return CommonPrefix(a.data(), b.data(), std::min(a.size(), b.size()));
}

// a < b
[[nodiscard]] inline bool Before(std::string_view a, std::string_view b) {
  const std::size_t common = CommonPrefix(a, b);
  if (common == b.size()) return false;
  return common == a.size() ||
         static_cast<unsigned char>(a[common]) < static_cast<unsigned char>(b[common]);
}

// Asks for all of that memory at once, rather than a miss at a time.
inline void Prefetch(const void* start, std::size_t size) {
  constexpr std::size_t kLineBytes = 64;
  for (std::size_t at = 0; at < size; at += kLineBytes) {
    __builtin_prefetch(static_cast<const char*>(start) + at);
  }
}

inline constexpr std::size_t kStrideBytes = 16;

// It reads and writes up to a stride past the end. `from` is elsewhere, or `size` before `to`.
inline void CopyStrides(char* to, const char* from, std::size_t size) {
  std::size_t at = 0;
  do {
    std::memmove(to + at, from + at, kStrideBytes);
    at += kStrideBytes;
  } while (at < size);
}

}  // namespace neap::table
