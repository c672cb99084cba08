#include "table/lz4_splicer.h"

#include <lz4.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/checksum.h"
#include "table/compression.h"
#include "table/keys.h"
#include "table/lz4_format.h"

namespace neap::table {
namespace {

using lz4::kLastLiterals;
using lz4::kLastMatchMargin;
using lz4::kMinMatch;
using lz4::kNibbleMax;

constexpr std::size_t kMaxInputBytes = 1 << 16;
constexpr int kHashBits = 12;
constexpr std::size_t kSampleOdds = 64;
constexpr double kBearableLoss = 0.01;

// How far back the bytes that a sequence repeats are now, or zero if they are gone. The sequence is
// in the last of `stretches`.
std::size_t NewDistance(const Sequence& sequence, std::span<const Stretch> stretches) {
  const Stretch& own = stretches.back();
  const std::size_t match = std::max<std::size_t>(sequence.match, own.from);
  const std::size_t source = match - sequence.distance;
  const auto holder = std::find_if(stretches.rbegin(), stretches.rend(), [&](const Stretch& other) {
    return other.origin == own.origin && other.from <= source;
  });
  if (holder == stretches.rend() || source >= holder->from + holder->size) return 0;
  return (own.to + (match - own.from)) - (holder->to + (source - holder->from));
}

// Writes the sequences of one block.
class Output {
 public:
  // `raw` is longer than kLastMatchMargin, and shorter than kMaxInputBytes.
  Output(std::string_view raw, char* out, std::span<std::uint16_t, 1 << kHashBits> seen,
         std::vector<Loan>& loans)
      : raw_(raw.data()), size_(raw.size()), start_(out), out_(out), seen_(seen), loans_(loans) {}

  std::string_view Splice(std::span<const Stretch> stretches) {
    std::size_t known = 0;
    for (std::size_t i = 0; i < stretches.size(); ++i) {
      if (!stretches[i].origin->spliceable()) continue;
      Mend(known, stretches[i].to, 0);
      Reuse(stretches.first(i + 1));
      known = stretches[i].to + stretches[i].size;
    }
    Mend(known, size_, 0);
    WriteLiterals(size_, 0);
    return {start_, out_};
  }

 private:
  // Writes the matches of the last of `stretches`.
  void Reuse(std::span<const Stretch> stretches) {
    const auto& [origin, from, to, size] = stretches.back();
    const auto moved = [&](std::size_t at) {
      return to + (std::clamp(at, from, from + size) - from);
    };
    for (const Sequence* next = origin->Seek(from); next->match < from + size;) {
      const Sequence* const first = next;
      if (first->begin >= from && moved(first->begin) == written_) {
        next = SkipIntact(first, stretches.back());
      }
      if (next == first) {
        Mend(moved(first->match), moved(first->end), NewDistance(*next++, stretches));
      } else {
        Borrow(*origin, first->stored_at, next->stored_at);
        written_ = moved(next->begin);
      }
    }
  }

  // Passes the sequences that mean in the new block what they did in the old.
  [[nodiscard]] const Sequence* SkipIntact(const Sequence* next, const Stretch& stretch) const {
    const std::size_t from = stretch.from;
    const std::size_t block_end = from + (size_ - stretch.to);
    const std::size_t end = from + stretch.size;
    while (next->end <= end && next->match - next->distance >= from &&
           next->end + kLastLiterals <= block_end && next->match + kLastMatchMargin <= block_end) {
      ++next;
    }
    return next;
  }

  void Borrow(const Origin& origin, std::size_t from, std::size_t to) {
    NoteLoan(loans_, out_ - start_, to - from, origin.place().After(from));
    out_ = std::copy_n(origin.stored().data() + from, to - from, out_);
  }

  // Looks for matches from `start` up to `end`: first at `distance`, unless that is zero.
  void Mend(std::size_t start, std::size_t end, std::size_t distance) {
    start = std::max(start, written_);
    end = std::min(end, size_ - kLastMatchMargin);
    if (start >= end) return;
    if (distance != 0) {
      const std::size_t length = MatchLength(start, distance);
      if (length >= kMinMatch) {
        Seen(start) = start;
        Write(start, distance, length);
        if (written_ >= end) return;
      }
    }
    Search(std::max(start, written_), end);
  }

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
  const char* start_;
  char* out_;
  std::span<std::uint16_t, 1 << kHashBits> seen_;
  std::vector<Loan>& loans_;
};

bool Suits(std::string_view raw, std::span<const Stretch> stretches) {
  std::size_t known_bytes = 0;
  for (const Stretch& stretch : stretches) {
    if (stretch.origin->spliceable()) known_bytes += stretch.size;
  }
  return raw.size() > kLastMatchMargin && raw.size() < kMaxInputBytes &&
         known_bytes > raw.size() * 2 / 3;
}

std::string_view Splice(std::string_view raw, std::span<const Stretch> stretches,
                        std::string& scratch, std::vector<Loan>& loans) {
  const std::size_t room = LZ4_compressBound(static_cast<int>(raw.size())) + kStrideBytes;
  scratch.resize(std::max(scratch.size(), room));
  std::array<std::uint16_t, 1 << kHashBits> seen{};
  return Output(raw, scratch.data(), seen, loans).Splice(stretches);
}

}  // namespace

// Splicing never finds a match that was not there before, and on some data the loss adds up from
// rewrite to rewrite. So a sample of blocks, a different one each time, is compressed both ways.
std::string_view Lz4Splicer::Compress(std::string_view raw, std::span<const Stretch> stretches,
                                      std::string& scratch, std::vector<Loan>& loans) {
  loans.clear();
  if (!Suits(raw, stretches) || (!trusted_ && untrusted_blocks_++ % kSampleOdds != 0)) {
    return table::Compress(Compression::kLz4, raw, scratch);
  }
  const std::string_view spliced = Splice(raw, stretches, scratch, loans);
  if (trusted_ && Checksum(spliced.substr(0, kKiB)) % kSampleOdds != 0) return spliced;
  loans.clear();
  const std::string_view searched = table::Compress(Compression::kLz4, raw, scratch);
  const double loss =
      (static_cast<double>(spliced.size()) / static_cast<double>(searched.size())) - 1;
  excess_loss_ = (0.9 * excess_loss_) + loss - kBearableLoss;
  trusted_ = excess_loss_ < 0;
  return searched;
}

}  // namespace neap::table
