#include "table/origin.h"

#include <boost/endian/conversion.hpp>
#include <limits>
#include <utility>

#include "table/lz4_format.h"

namespace neap::table {
namespace {

// Denser matches than this are given up on, once there are enough of them to tell.
constexpr std::size_t kLeastBytesPerMatch = 32;
constexpr std::size_t kMatchesToTell = 16;

std::uint32_t ReadLength(std::uint32_t nibble, const unsigned char*& in) {
  if (nibble < lz4::kNibbleMax) return nibble;
  std::uint32_t length = nibble;
  do {
    length += *in;
  } while (*in++ == 255);
  return length;
}

std::vector<Sequence> ListSequences(std::string_view stored) {
  std::vector<Sequence> sequences;
  sequences.reserve(kMatchesToTell + (kBlockBytes / kLeastBytesPerMatch));
  const auto* const start = reinterpret_cast<const unsigned char*>(stored.data());
  const unsigned char* in = start;
  for (std::uint32_t at = 0, count = 0; count <= kMatchesToTell + (at / kLeastBytesPerMatch);
       ++count) {
    const auto stored_at = static_cast<std::uint32_t>(in - start);
    const std::uint32_t token = *in++;
    const std::uint32_t literals = ReadLength(token >> 4, in);
    const std::uint32_t match = at + literals;
    in += literals;
    if (in >= start + stored.size()) {
      sequences.push_back({stored_at, at, match, std::numeric_limits<std::uint32_t>::max()});
      return sequences;
    }
    const std::uint32_t distance = boost::endian::load_little_u16(in);
    if (distance == 0) break;  // The format forbids it, but the library lets it pass.
    in += 2;
    const std::uint32_t end = match + lz4::kMinMatch + ReadLength(token & lz4::kNibbleMax, in);
    sequences.push_back({stored_at, std::exchange(at, end), match, end, distance});
  }
  return {};
}

}  // namespace

Origin::Origin(Compression compression, Bytes stored, Place place)
    : compression_(compression), stored_(std::move(stored)), place_(place) {
  if (compression == Compression::kLz4) sequences_ = ListSequences(stored_.view());
}

}  // namespace neap::table
