// table/large_block.h: decodes a block that has one large value, without holding up the loop.
#pragma once

#include <memory>

#include "io/runtime.h"
#include "table/block.h"

namespace neap::table {

// More than this is neither read nor decoded on the loop.
inline constexpr std::size_t kMostDecodedOnLoopBytes = 256 * kKiB;

// The size of the block's value if it is that large, and otherwise zero. The block has yet to be
// checked, so this is only a hint.
[[nodiscard]] std::size_t LargeValueBytes(const Child& line, const Bytes& stored,
                                          const Style& style);

// Block::Decode, on another thread unless `runtime` is null.
Task<Result<std::shared_ptr<const Block>>> DecodeLarge(io::Runtime* runtime, Child line,
                                                       Bytes stored, Style style);

}  // namespace neap::table
