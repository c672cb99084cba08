// table/patch.h: a compaction's output, less the bytes that whoever has its inputs can fill in.
//
// Most of a rewrite's output repeats its inputs, and sending it back would cost a worker more than
// making it did. See docs/pool.md.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "table/origin.h"

namespace neap::table {

inline constexpr std::size_t kMaxExcerptBytes = 4 * kMiB;  // All of a patch's, together.

// A part of an input. One that a patch draws on lies within one of the compaction's reads.
struct Excerpt {
  std::uint32_t input = 0;
  std::uint64_t offset = 0;
  std::size_t size_bytes = 0;
};

struct Patch {
  // Strings of new bytes. Between each two, what to copy: an excerpt's number, an offset in it and
  // a size.
  Bytes steps;
  std::vector<Excerpt> excerpts;
};

// A block that the compaction never fetched. It belongs `at` this offset among the bytes that the
// compaction made, and whoever puts it there verifies it.
struct Hole {
  std::size_t at = 0;
  std::uint32_t input = 0;
  Extent extent;
};

// `loans` are those of `bytes`, in order.
[[nodiscard]] Patch MakePatch(std::string_view bytes, std::span<const Loan> loans);

// `excerpts` are the bytes of the patch's. It is safe on any input.
Result<Bytes> ApplyPatch(const Bytes& steps, std::span<const Bytes> excerpts);

}  // namespace neap::table
