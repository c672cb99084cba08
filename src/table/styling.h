// table/styling.h: chooses a file's style from a sample of its entries.
//
// Loose blocks make a rewrite several times cheaper, so a file has them unless they would make it
// much larger than packed ones.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "table/block.h"

namespace neap::table {

// Blocks with their values, from all over the file if that can be done.
using Sample = std::span<const std::shared_ptr<const Block>>;
inline constexpr std::size_t kSampleBlocks = 12;

// Choosing afresh takes some milliseconds, which a smaller file is not worth.
[[nodiscard]] constexpr std::uint64_t LeastRestyledBytes(std::uint64_t slice_bytes) {
  return std::min<std::uint64_t>(16 * kMiB, slice_bytes / 4);
}

// Without symbols.
[[nodiscard]] Style ChooseStyle(Sample sample, Compression compression);

// For a compaction's output of about `file_bytes`, most of which is now in the `present` style. It
// keeps that while it will do, since a change sends every value through the worker.
[[nodiscard]] Style ChooseStyle(Sample sample, Compression compression, const Style& present,
                                std::uint64_t file_bytes);

// Text that a flush spells in its slice's symbols never has to visit a worker.
class FlushStyling {
 public:
  using Blocks = std::vector<std::shared_ptr<const Block>>;
  using EntryAt = std::function<Entry(std::size_t)>;

  // `below` is the style of the slice's oldest run, unless the flush will be that.
  FlushStyling(Compression compression, std::uint64_t slice_bytes, std::optional<Style> below)
      : compression_(compression), slice_bytes_(slice_bytes), below_(std::move(below)) {}

  // A flush with fewer bytes does without symbols. Absent if any does.
  [[nodiscard]] std::optional<std::uint64_t> least_bytes() const;
  // Of so many entries, which are in order.
  [[nodiscard]] Blocks TakeSample(std::size_t entries, const EntryAt& entry_at) const;
  // A style with symbols, if one suits.
  [[nodiscard]] std::optional<Style> Choose(Sample sample) const;

 private:
  Compression compression_;
  std::uint64_t slice_bytes_;
  std::optional<Style> below_;
};

}  // namespace neap::table
