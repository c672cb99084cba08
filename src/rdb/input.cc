#include "rdb/input.h"

#include <lzf.h>

#include <algorithm>

namespace neap::rdb {

Input::Input(std::string_view whole) : most_string_bytes_(SIZE_MAX), rest_(whole) {}

void Input::Stop(Error why) {
  if (ok()) error_ = std::move(why);
}

void Input::Expect(bool sound, std::string_view flaw) {
  if (!sound) Stop({ErrorKind::kDamaged, std::string(flaw)});
}

bool Input::AtEnd() {
  if (ok() && rest_.empty() && source_) {
    const Result<std::string_view> more = source_();
    more ? void(rest_ = *more) : Stop(more.error());
  }
  return !ok() || rest_.empty();
}

bool Input::Fits(std::uint64_t size) {
  if (size <= most_string_bytes_) return ok();
  Stop({ErrorKind::kInvalid,
        fmt::format("a string has {} bytes, and the limit is {}", size, most_string_bytes_)});
  return false;
}

std::string Input::Take(std::uint64_t size) {
  std::string bytes;
  while (bytes.size() < size && !AtEnd()) {
    const std::string_view piece = rest_.substr(0, size - bytes.size());
    bytes += piece;
    if (source_) crc_.process_bytes(piece.data(), piece.size());
    rest_.remove_prefix(piece.size());
    offset_ += piece.size();
  }
  Expect(bytes.size() == size, "it is cut short");
  return ok() ? bytes : "";
}

std::uint64_t Input::LittleEndian(std::size_t size) {
  std::uint64_t number = 0;
  for (int shift = 0; const char byte : Take(size)) {
    number |= std::uint64_t{static_cast<std::uint8_t>(byte)} << shift;
    shift += 8;
  }
  return number;
}

std::int64_t Input::Signed(std::size_t size) {
  const std::size_t spare_bits = 64 - (8 * size);
  return static_cast<std::int64_t>(LittleEndian(size) << spare_bits) >> spare_bits;
}

std::uint64_t Input::BigEndian(std::size_t size) {
  return __builtin_bswap64(LittleEndian(size)) >> (64 - (8 * size));
}

std::uint64_t Input::Length() { return LengthAfter(Byte()); }

std::uint64_t Input::LengthAfter(std::uint8_t first) {
  if (first < 0x40) return first;
  if (first < 0x80) return ((first & 0x3fU) << 8) | Byte();
  Expect(first <= 0x81, "a length has an unknown form");
  return BigEndian(first == 0x80 ? 4 : 8);
}

std::string Input::String() {
  constexpr std::uint8_t kInteger = 0xc0;  // And the next two, for 2 and 4 bytes.
  constexpr std::uint8_t kCompressed = 0xc3;
  const std::uint8_t first = Byte();
  if (first >= kInteger && first < kCompressed)
    return std::to_string(Signed(1U << (first - kInteger)));
  if (first != kCompressed) {
    const std::uint64_t size = LengthAfter(first);
    return Fits(size) ? Take(size) : "";
  }
  const std::uint64_t packed_size = Length();
  const std::uint64_t size = Length();
  if (!Fits(std::max(packed_size, size))) return "";
  const std::string packed = Take(packed_size);
  if (!ok()) return "";
  std::string bytes(size, '\0');
  Expect(size > 0 && !packed.empty() &&
             lzf_decompress(packed.data(), packed.size(), bytes.data(), size) == size,
         "a compressed string is damaged");
  return ok() ? bytes : "";
}

}  // namespace neap::rdb
