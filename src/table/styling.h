// table/styling.h: chooses a file's style from a sample of its entries.
//
// Loose blocks make a rewrite several times cheaper, so a file has them unless they would make it
// much larger than packed ones.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "table/block.h"

namespace neap::table {

// Blocks with their values, from all over the file if that can be done.
using Sample = std::span<const std::shared_ptr<const Block>>;

// For a file that is being written from memory. It has no symbols.
[[nodiscard]] Style ChooseStyle(Sample sample, Compression compression);

// For a compaction's output of about `file_bytes`, most of which is now in the `present` style. It
// keeps that while it will do, since a change sends every value through the worker.
[[nodiscard]] Style ChooseStyle(Sample sample, Compression compression, const Style& present,
                                std::uint64_t file_bytes);

}  // namespace neap::table
