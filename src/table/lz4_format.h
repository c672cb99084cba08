// table/lz4_format.h: the constants of LZ4's block format.
#pragma once

#include <cstddef>

namespace neap::table::lz4 {

inline constexpr std::size_t kMinMatch = 4;
// No match ends, or starts, within so many bytes of a block's end.
inline constexpr std::size_t kLastLiterals = 5;
inline constexpr std::size_t kLastMatchMargin = 12;
// A token has two lengths. One that reaches this goes on in further bytes.
inline constexpr std::size_t kNibbleMax = 15;

}  // namespace neap::table::lz4
