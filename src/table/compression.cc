#include "table/compression.h"

#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <memory>

#include "base/check.h"

namespace neap::table {
namespace {

// Only working memory: no call's result depends on an earlier one.
thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd_compressor(
    ZSTD_createCCtx(), ZSTD_freeCCtx);
thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> zstd_decompressor(
    ZSTD_createDCtx(), ZSTD_freeDCtx);

template <class Buffer>
int IntSize(const Buffer& buffer) {
  return static_cast<int>(buffer.size());
}

}  // namespace

void Compress(Compression compression, std::string_view raw, std::string& packed) {
  if (compression == Compression::kLz4) {
    packed.resize(LZ4_compressBound(IntSize(raw)));
    packed.resize(LZ4_compress_default(raw.data(), packed.data(), IntSize(raw), IntSize(packed)));
  } else if (compression == Compression::kZstd) {
    packed.resize(ZSTD_compressBound(raw.size()));
    const std::size_t size = ZSTD_compressCCtx(zstd_compressor.get(), packed.data(), packed.size(),
                                               raw.data(), raw.size(), ZSTD_CLEVEL_DEFAULT);
    NEAP_CHECK(ZSTD_isError(size) == 0);
    packed.resize(size);
  } else {
    packed = raw;
  }
}

bool Decompress(Compression compression, std::string_view packed, std::span<char> raw) {
  switch (compression) {
    case Compression::kNone:
      if (packed.size() != raw.size()) return false;
      std::ranges::copy(packed, raw.begin());
      return true;
    case Compression::kLz4:
      return LZ4_decompress_safe(packed.data(), raw.data(), IntSize(packed), IntSize(raw)) ==
             IntSize(raw);
    case Compression::kZstd:
      return ZSTD_decompressDCtx(zstd_decompressor.get(), raw.data(), raw.size(), packed.data(),
                                 packed.size()) == raw.size();
  }
  return false;
}

}  // namespace neap::table
