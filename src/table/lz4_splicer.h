// table/lz4_splicer.h: LZ4 compression of bytes that were mostly compressed before.
//
// Nearly all of a compressor's time goes into looking for matches. A rewrite that changes a tenth
// of a block knows where the rest had them, so it only checks that each still holds, and searches
// the bytes that are new or whose match is gone. Old matches are hints, never trusted: the output
// is an ordinary LZ4 block, made from the new bytes alone.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace neap::table {

// The bytes from `start` up to `end` repeat those `distance` before them.
struct Match {
  std::uint32_t start = 0;
  std::uint32_t end = 0;
  std::uint16_t distance = 0;
};

// Replaces `matches` with those of a valid LZ4 block, or with none if they are too dense to be
// worth reusing. Following a match costs about what finding it does; the saving is in the bytes
// between.
void ListMatches(std::string_view packed, std::vector<Match>& matches);

class Lz4Splicer {
 public:
  // The `size` bytes at `to` in the new input were at `from` in an old one, which had `matches`.
  // Calls go in the order of `to`.
  void Reuse(std::span<const Match> matches, std::size_t from, std::size_t to, std::size_t size);
  // Ends the new input. It reads up to kStrideBytes past `raw`. The result is in `scratch`.
  std::string_view Compress(std::string_view raw, std::string& scratch);

 private:
  class Output;

  static constexpr std::size_t kMaxInputBytes = 1 << 16;
  static constexpr std::size_t kGrainBytes = 16;

  void HintUnknown(std::size_t end);
  std::string_view SpliceOrSearch(std::string_view raw, std::string& scratch);
  std::string_view Splice(std::string_view raw, std::string& scratch);

  // Where a match is likely. With no distance, nothing is known of the bytes.
  std::vector<Match> hints_;
  std::size_t hinted_end_ = 0;
  std::size_t reused_bytes_ = 0;
  // How far each grain of the old input moved. Stale figures only make for hints that fail.
  std::array<std::uint16_t, kMaxInputBytes / kGrainBytes> shifts_{};

  double excess_loss_ = 0;  // Against the library, summed over recent samples.
  bool trusted_ = false;
  std::size_t untrusted_blocks_ = 0;
};

}  // namespace neap::table
