#include "rdb/input.h"

#include <algorithm>

#include "rdb/crc64.h"
#include "rdb/lzf.h"

namespace neap::rdb {

Input::Input(std::string_view whole, std::size_t most_string_bytes)
    : most_string_bytes_(most_string_bytes), piece_(whole), rest_(whole) {}

void Input::Stop(Error why) {
  if (ok()) error_ = std::move(why);
}

std::uint64_t Input::checksum() const {
  return Crc64(piece_.substr(0, piece_.size() - rest_.size()), crc_);
}

bool Input::ExpectMore() {
  Expect(!AtEnd(), "it is cut short");
  return ok();
}

bool Input::AtEnd() {
  if (ok() && rest_.empty() && source_) {
    crc_ = checksum();
    piece_offset_ += piece_.size();
    piece_ = {};
    const Result<std::string_view> more = source_();
    more ? void(piece_ = rest_ = *more) : Stop(more.error());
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
  while (bytes.size() < size && ExpectMore()) {
    const std::string_view part = rest_.substr(0, size - bytes.size());
    bytes += part;
    rest_.remove_prefix(part.size());
  }
  if (!ok()) bytes.clear();
  return bytes;
}

std::uint64_t Input::LittleEndian(std::size_t size) {
  std::uint64_t number = 0;
  for (std::size_t i = 0; i < size; ++i) number |= std::uint64_t{Byte()} << (8 * i);
  return ok() ? number : 0;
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
  Expect(size <= packed_size * kMostExpansion, "a compressed string is damaged");
  unpacked_bytes_ += size;
  if (!source_ && unpacked_bytes_ > most_string_bytes_) {
    Stop({ErrorKind::kInvalid,
          fmt::format("it unpacks to too many bytes: the limit is {}", most_string_bytes_)});
  }
  if (!ok()) return "";
  std::string bytes = UnpackLzf(packed, size).value_or("");
  Expect(!bytes.empty(), "a compressed string is damaged");
  return bytes;
}

}  // namespace neap::rdb
