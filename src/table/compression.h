// table/compression.h: LZ4 and zstd, on whole buffers. Any thread may call these.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace neap::table {

// Replaces the contents of `packed`.
void Compress(Compression compression, std::string_view raw, std::string& packed);

// Whether `packed`, which may be any bytes, filled `raw` exactly.
[[nodiscard]] bool Decompress(Compression compression, std::string_view packed,
                              std::span<char> raw);

}  // namespace neap::table
