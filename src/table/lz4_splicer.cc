#include "table/lz4_splicer.h"

#include <lz4.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/checksum.h"
#include "table/compression.h"
#include "table/keys.h"

namespace neap::table {
namespace {

// From LZ4's block format.
constexpr std::size_t kMinMatch = 4;
constexpr std::size_t kLastLiterals = 5;
constexpr std::size_t kLastMatchMargin = 12;
constexpr std::size_t kNibbleMax = 15;

constexpr int kHashBits = 12;
constexpr std::size_t kSampleOdds = 16;
constexpr double kBearableLoss = 0.01;

// Denser matches than this are given up on, once there are enough of them to tell.
constexpr std::size_t kLeastBytesPerMatch = 32;
constexpr std::size_t kMatchesToTell = 16;

std::size_t ReadLength(std::size_t nibble, const unsigned char*& in) {
  if (nibble < kNibbleMax) return nibble;
  std::size_t length = nibble;
  do {
    length += *in;
  } while (*in++ == 255);
  return length;
}

}  // namespace

void ListMatches(std::string_view packed, std::vector<Match>& matches) {
  matches.clear();
  const auto* in = reinterpret_cast<const unsigned char*>(packed.data());
  const unsigned char* const end = in + packed.size();
  for (std::uint32_t at = 0;;) {
    const std::size_t token = *in++;
    const std::size_t literals = ReadLength(token >> 4, in);
    in += literals;
    if (in >= end) return;
    Match& match = matches.emplace_back();
    match.distance = boost::endian::load_little_u16(in);
    in += 2;
    match.start = at + literals;
    match.end = at = match.start + kMinMatch + ReadLength(token & kNibbleMax, in);
    if (matches.size() > kMatchesToTell + (at / kLeastBytesPerMatch)) return matches.clear();
  }
}

// Writes the sequences of one block.
class Lz4Splicer::Output {
 public:
  // `raw` is longer than kLastMatchMargin.
  Output(std::string_view raw, char* out, std::span<std::uint16_t, 1 << kHashBits> seen)
      : raw_(raw.data()), size_(raw.size()), out_(out), seen_(seen) {}

  void Follow(const Match& hint) {
    const std::size_t start = std::max<std::size_t>(hint.start, written_);
    const std::size_t end = std::min<std::size_t>(hint.end, size_ - kLastMatchMargin);
    if (start >= end) return;
    if (hint.distance != 0 && hint.distance <= start) {
      const std::size_t length = MatchLength(start, hint.distance);
      if (length >= kMinMatch) {
        Seen(start) = start;
        Write(start, hint.distance, length);
        if (written_ >= end) return;
      }
    }
    Search(std::max(start, written_), end);
  }

  char* Finish() {
    WriteLiterals(size_, 0);
    return out_;
  }

 private:
  // As the library does it: one probe at each place, in longer strides while nothing turns up.
  void Search(std::size_t at, std::size_t end) {
    for (std::size_t misses = 0; at < end; at += 1 + (misses++ / 64)) {
      const std::size_t earlier = std::exchange(Seen(at), at);
      if (Quad(earlier) != Quad(at) || earlier >= at) continue;
      const std::size_t distance = at - earlier;
      while (at > std::max(written_, distance) && raw_[at - 1] == raw_[at - 1 - distance]) --at;
      Write(at, distance, MatchLength(at, distance));
      at = written_ - 1;
      misses = 0;
    }
  }

  [[nodiscard]] std::uint32_t Quad(std::size_t at) const {
    return static_cast<std::uint32_t>(LoadWord(raw_ + at));
  }

  // The last place where the same four bytes were, with luck.
  [[nodiscard]] std::uint16_t& Seen(std::size_t at) const {
    return seen_[(Quad(at) * 2654435761U) >> (32 - kHashBits)];
  }

  [[nodiscard]] std::size_t MatchLength(std::size_t at, std::size_t distance) const {
    constexpr std::size_t kLeap = 32;  // Compared as vectors.
    const char* const start = raw_ + at;
    const char* const limit = raw_ + size_ - kLastLiterals;
    const char* end = start;
    while (limit - end >= std::ptrdiff_t{kLeap} && std::memcmp(end, end - distance, kLeap) == 0) {
      end += kLeap;
    }
    return (end - start) + CommonPrefix(end, end - distance, limit - end);
  }

  void Write(std::size_t at, std::size_t distance, std::size_t length) {
    WriteLiterals(at, std::min(length - kMinMatch, kNibbleMax));
    boost::endian::store_little_u16(reinterpret_cast<unsigned char*>(out_), distance);
    out_ += 2;
    WriteLength(length - kMinMatch);
    written_ = at + length;
  }

  void WriteLiterals(std::size_t end, std::size_t match_nibble) {
    const std::size_t count = end - written_;
    *out_++ = static_cast<char>((std::min(count, kNibbleMax) << 4) | match_nibble);
    WriteLength(count);
    CopyStrides(out_, raw_ + written_, count);
    out_ += count;
  }

  // What the token's nibble could not hold.
  void WriteLength(std::size_t length) {
    if (length < kNibbleMax) return;
    for (length -= kNibbleMax; length >= 255; length -= 255) *out_++ = '\xff';
    *out_++ = static_cast<char>(length);
  }

  const char* raw_;
  std::size_t size_;
  std::size_t written_ = 0;  // Of the input.
  char* out_;
  std::span<std::uint16_t, 1 << kHashBits> seen_;
};

void Lz4Splicer::Reuse(std::span<const Match> matches, std::size_t from, std::size_t to,
                       std::size_t size) {
  if (size == 0 || from + size >= kMaxInputBytes) return;
  HintUnknown(to);
  hinted_end_ = to + size;
  reused_bytes_ += size;

  // The sums below wrap, as a shift may be backwards.
  const auto shift = static_cast<std::uint32_t>(to - from);
  const auto begin = static_cast<std::uint32_t>(from);
  const auto end = static_cast<std::uint32_t>(from + size);
  std::fill(&shifts_[begin / kGrainBytes], &shifts_[(end - 1) / kGrainBytes] + 1, shift);
  auto match =
      std::ranges::partition_point(matches, [&](const Match& m) { return m.end <= begin; });
  for (; match != matches.end() && match->start < end; ++match) {
    const std::uint32_t start = std::max(match->start, begin);
    const auto source = static_cast<std::uint16_t>(start - match->distance);
    Match& hint = hints_.emplace_back();
    hint.start = start + shift;
    hint.end = std::min(match->end, end) + shift;
    hint.distance = match->distance + shift - shifts_[source / kGrainBytes];
  }
}

void Lz4Splicer::HintUnknown(std::size_t end) {
  if (hinted_end_ == end) return;
  hints_.push_back({static_cast<std::uint32_t>(hinted_end_), static_cast<std::uint32_t>(end)});
}

std::string_view Lz4Splicer::Compress(std::string_view raw, std::string& scratch) {
  const std::string_view packed = SpliceOrSearch(raw, scratch);
  hints_.clear();
  hinted_end_ = 0;
  reused_bytes_ = 0;
  return packed;
}

// Splicing never finds a match that was not there before, and on some data the loss adds up from
// rewrite to rewrite. So a sample of blocks, a different one each time, is compressed both ways.
std::string_view Lz4Splicer::SpliceOrSearch(std::string_view raw, std::string& scratch) {
  const bool suits = raw.size() > kLastMatchMargin && raw.size() < kMaxInputBytes &&
                     reused_bytes_ > raw.size() * 2 / 3;
  if (!suits || (!trusted_ && untrusted_blocks_++ % kSampleOdds != 0)) {
    return table::Compress(Compression::kLz4, raw, scratch);
  }
  const std::string_view spliced = Splice(raw, scratch);
  if (trusted_ && Checksum(spliced.substr(0, kKiB)) % kSampleOdds != 0) return spliced;
  const std::string_view searched = table::Compress(Compression::kLz4, raw, scratch);
  const double loss =
      (static_cast<double>(spliced.size()) / static_cast<double>(searched.size())) - 1;
  excess_loss_ = (0.9 * excess_loss_) + loss - kBearableLoss;
  trusted_ = excess_loss_ < 0;
  return searched;
}

std::string_view Lz4Splicer::Splice(std::string_view raw, std::string& scratch) {
  HintUnknown(raw.size());
  const std::size_t room = LZ4_compressBound(static_cast<int>(raw.size())) + kStrideBytes;
  scratch.resize(std::max(scratch.size(), room));
  std::array<std::uint16_t, 1 << kHashBits> seen{};
  Output output(raw, scratch.data(), seen);
  for (const Match& hint : hints_) output.Follow(hint);
  return {scratch.data(), output.Finish()};
}

}  // namespace neap::table
