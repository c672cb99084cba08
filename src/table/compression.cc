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

std::string_view Compress(Compression compression, std::string_view raw, std::string& scratch) {
  if (compression == Compression::kNone) return raw;
  const std::size_t room =
      std::max<std::size_t>(LZ4_compressBound(IntSize(raw)), ZSTD_compressBound(raw.size()));
  scratch.resize(std::max(scratch.size(), room));
  const std::size_t size =
      compression == Compression::kLz4
          ? LZ4_compress_default(raw.data(), scratch.data(), IntSize(raw), IntSize(scratch))
          : ZSTD_compressCCtx(zstd_compressor.get(), scratch.data(), scratch.size(), raw.data(),
                              raw.size(), ZSTD_CLEVEL_DEFAULT);
  NEAP_CHECK(size > 0 && size <= room);
  return {scratch.data(), size};
}

SmallLz4::SmallLz4() : stream_(LZ4_createStream(), LZ4_freeStream) {}

std::string_view SmallLz4::Compress(std::string_view raw) {
  scratch_.resize(std::max<std::size_t>(scratch_.size(), LZ4_compressBound(IntSize(raw))));
  LZ4_resetStream_fast(stream_.get());
  const int size = LZ4_compress_fast_continue(stream_.get(), raw.data(), scratch_.data(),
                                              IntSize(raw), IntSize(scratch_), 1);
  NEAP_CHECK(size > 0);
  return {scratch_.data(), static_cast<std::size_t>(size)};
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

bool DecompressStart(Compression compression, std::string_view packed, std::span<char> raw,
                     std::size_t size) {
  if (compression != Compression::kLz4) return Decompress(compression, packed, raw);
  const int wanted = static_cast<int>(size);
  return LZ4_decompress_safe_partial(packed.data(), raw.data(), IntSize(packed), wanted,
                                     IntSize(raw)) == wanted;
}

}  // namespace neap::table
