#include "rdb/crc64.h"

#include <array>
#include <boost/endian/conversion.hpp>

namespace neap::rdb {
namespace {

constexpr std::uint64_t kPolynomial = 0x95ac9329ac4bc9b5;  // Jones's, lowest bit first.
constexpr std::size_t kStepBytes = 16;

// What a byte adds to the checksum, by how many bytes of its step follow it.
constexpr auto kTables = [] {
  std::array<std::array<std::uint64_t, 256>, kStepBytes> tables{};
  for (std::size_t byte = 0; byte < 256; ++byte) {
    std::uint64_t crc = byte;
    for (auto& table : tables) {
      for (int bit = 0; bit < 8; ++bit) crc = (crc >> 1) ^ ((crc & 1) * kPolynomial);
      table[byte] = crc;
    }
  }
  return tables;
}();

}  // namespace

std::uint64_t Crc64(std::string_view bytes, std::uint64_t crc) {
  for (; bytes.size() >= kStepBytes; bytes.remove_prefix(kStepBytes)) {
    const auto* const step = reinterpret_cast<const unsigned char*>(bytes.data());
    const std::uint64_t first = boost::endian::load_little_u64(step) ^ crc;
    crc = 0;
    for (std::size_t i = 0; i < 8; ++i)
      crc ^= kTables[15 - i][(first >> (8 * i)) & 0xff] ^ kTables[7 - i][step[8 + i]];
  }
  for (const unsigned char byte : bytes) crc = (crc >> 8) ^ kTables[0][(crc ^ byte) & 0xff];
  return crc;
}

}  // namespace neap::rdb
