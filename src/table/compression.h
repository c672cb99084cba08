// table/compression.h: LZ4 and zstd, on whole buffers. Any thread may call these.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace neap::table {

// The result is in `scratch`, unless it is `raw` itself.
std::string_view Compress(Compression compression, std::string_view raw, std::string& scratch);

// Whether `packed`, which may be any bytes, filled `raw` exactly.
[[nodiscard]] bool Decompress(Compression compression, std::string_view packed,
                              std::span<char> raw);
// The same, but it may stop once it has filled the first `size` bytes.
[[nodiscard]] bool DecompressStart(Compression compression, std::string_view packed,
                                   std::span<char> raw, std::size_t size);

}  // namespace neap::table
