// table/compression.h: LZ4 and zstd, on whole buffers. Any thread may call these.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"

union LZ4_stream_u;

namespace neap::table {

// The result is in `scratch`, unless it is `raw` itself.
std::string_view Compress(Compression compression, std::string_view raw, std::string& scratch);

// LZ4 for many small inputs, without clearing its hash table for each. No output refers to another.
class SmallLz4 {
 public:
  SmallLz4();

  // The result is valid until the next call.
  std::string_view Compress(std::string_view raw);

 private:
  std::shared_ptr<LZ4_stream_u> stream_;
  std::string scratch_;
};

// Whether `packed`, which may be any bytes, filled `raw` exactly.
[[nodiscard]] bool Decompress(Compression compression, std::string_view packed,
                              std::span<char> raw);
// The same, but it may stop once it has filled the first `size` bytes.
[[nodiscard]] bool DecompressStart(Compression compression, std::string_view packed,
                                   std::span<char> raw, std::size_t size);

}  // namespace neap::table
