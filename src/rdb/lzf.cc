#include "rdb/lzf.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

namespace neap::rdb {
namespace {

// The top three bits of a part's first byte are zero if bytes follow as they are. Otherwise they
// give the length of a repeat of earlier output, and with this value the next byte adds to that.
constexpr std::size_t kLongRepeat = 7;
// No other part is longer. Copying this much every time costs less than a branch on the length.
constexpr std::size_t kStrideBytes = 32;

struct Cursor {
  std::size_t read = 0;
  std::size_t written = 0;
};

std::size_t ByteAt(std::string_view bytes, std::size_t at) {
  return static_cast<unsigned char>(bytes[at]);
}

std::size_t Distance(std::size_t first, std::size_t last) { return ((first & 31) << 8) + last + 1; }

// Stops near either end, and before a repeat that is long, overlaps itself or reaches too far back.
// Parts are a few bytes each, and their kinds can't be foreseen, so it does not branch on those.
Cursor TakeUsualParts(std::string_view packed, std::span<char> out, Cursor at) {
  while (packed.size() - at.read > kStrideBytes && out.size() - at.written >= kStrideBytes) {
    const std::size_t first = ByteAt(packed, at.read);
    const std::size_t repeats = first >> 5 != 0 ? 1 : 0;
    const std::size_t length = std::array{first + 1, (first >> 5) + 2}[repeats];
    const std::size_t back = repeats * Distance(first, ByteAt(packed, at.read + 1));
    if (first >> 5 == kLongRepeat || back < repeats * length || back > at.written) break;
    const std::array<const char*, 2> from{&packed[at.read + 1], &out[at.written - back]};
    std::array<char, kStrideBytes> stride;
    std::memcpy(stride.data(), from[repeats], kStrideBytes);
    std::memcpy(&out[at.written], stride.data(), kStrideBytes);
    at.read += 2 + (first & (repeats - 1));
    at.written += length;
  }
  return at;
}

bool TakeAnyPart(std::string_view packed, std::span<char> out, Cursor& at) {
  const std::size_t first = ByteAt(packed, at.read++);
  const std::size_t unread = packed.size() - at.read;
  const std::size_t room = out.size() - at.written;
  if (first >> 5 == 0) {
    if (first >= unread || first >= room) return false;
    at.written += packed.copy(&out[at.written], first + 1, at.read);
    at.read += first + 1;
    return true;
  }
  const bool is_long = first >> 5 == kLongRepeat;
  if (unread < (is_long ? 2 : 1)) return false;
  std::size_t length = (first >> 5) + 2 + (is_long ? ByteAt(packed, at.read++) : 0);
  const std::size_t back = Distance(first, ByteAt(packed, at.read++));
  if (back > at.written || length > room) return false;
  for (const std::size_t from = at.written - back; length > 0;) {
    const std::size_t step = std::min(length, at.written - from);
    std::memcpy(&out[at.written], &out[from], step);
    at.written += step;
    length -= step;
  }
  return true;
}

}  // namespace

std::optional<std::string> UnpackLzf(std::string_view packed, std::size_t size) {
  std::string out(size, '\0');
  Cursor at;
  while (at.read < packed.size()) {
    if (!TakeAnyPart(packed, out, at)) return std::nullopt;
    at = TakeUsualParts(packed, out, at);
  }
  if (at.written != size) return std::nullopt;
  return out;
}

}  // namespace neap::rdb
