// table/format.h: the stored structures of a run file. See docs/formats/run.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/checksum.h"
#include "base/ids.h"
#include "base/result.h"
#include "table/entry.h"
#include "table/style.h"
#include "table/summary.h"

namespace neap::table {

// A file starts and ends with this.
inline constexpr std::string_view kMagic = "neap run 1\n";
// The size (8 bytes) and checksum (8) of the trailer before it, little-endian; then the magic.
inline constexpr std::size_t kFooterBytes = 16 + kMagic.size();

// The most that a block holds before compression, as a rule.
inline constexpr std::size_t kBlockBytes = 16 * kKiB;
// From format 6, about what it takes in the file. That is what a lookup reads.
inline constexpr std::size_t kSmallBlockBytes = 4 * kKiB;
inline constexpr std::size_t kMaxSectionBlocks = 64;
// A larger block has a section to itself, which a merge fetches only when its key comes up.
inline constexpr std::size_t kLargeBlockBytes = kMiB;

// Where a block or an index page is. Its checksum is kept by whatever points to it, so that a
// sound page in the wrong place is damage too.
struct Extent {
  std::uint64_t offset = 0;
  std::uint32_t size_bytes = 0;
  std::uint64_t checksum = 0;

  [[nodiscard]] std::uint64_t end() const { return offset + size_bytes; }
  [[nodiscard]] bool Inside(std::uint64_t from, std::uint64_t to) const {
    return from <= offset && offset <= to && size_bytes <= to - offset;
  }
  bool operator==(const Extent&) const = default;
};

// One line of an index page. The root's lines are index pages, and theirs are blocks.
struct Child {
  std::string_view first_key;
  std::string_view last_key;
  Extent extent;
  // Only for a block:
  std::uint32_t entries = 0;
  std::uint32_t tombstones = 0;
  std::optional<Expiry> first_expiry;
  std::string_view filter;
};

// A packed block. A loose one is in loose.h.
struct StoredBlock {
  struct Column {
    Compression compression = Compression::kNone;
    std::uint32_t raw_bytes = 0;
    std::string_view stored;
  };

  std::uint32_t whole_key_bytes = 0;  // With their shared prefixes put back.
  Column keys;
  Column values;
};

enum class EntryKind : std::uint8_t { kValue, kExpiringValue, kTombstone };
inline constexpr std::uint32_t kEntryKinds = 3;

// It is followed by each deleted range.
struct Trailer {
  static constexpr std::size_t kFieldsInV1 = 5;
  static constexpr std::size_t kFieldsInV5 = 7;

  Compression compression = Compression::kNone;
  Counts counts;
  std::string_view first_key;
  std::string_view last_key;
  Extent root;
  Layout layout = Layout::kPacked;
  std::vector<std::string_view> symbols;
  bool small_blocks = false;
};

[[nodiscard]] inline Failure Damaged(std::string_view what, std::uint64_t offset) {
  return Fail(ErrorKind::kDamaged, "a run file has {} at byte {}", what, offset);
}

[[nodiscard]] inline Failure WrongChecksum() {
  return Fail(ErrorKind::kDamaged, "a run file does not have the checksum on record");
}

[[nodiscard]] inline Result<> Verify(const Extent& extent, std::string_view bytes) {
  if (Checksum(bytes) != extent.checksum) return Damaged("a wrong checksum", extent.offset);
  return {};
}

}  // namespace neap::table
