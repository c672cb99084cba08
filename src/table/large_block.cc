#include "table/large_block.h"

#include <algorithm>

#include "table/coded_key.h"

namespace neap::table {

std::size_t LargeValueBytes(const Child& line, const Bytes& stored, const Style& style) {
  if (line.entries != 1) return 0;
  Decoder decoder(stored);
  const std::size_t bytes = style.loose() ? CodedKey::Take(decoder).value_bytes
                                          : decoder.Take<StoredBlock>().values.raw_bytes;
  return bytes > kMostDecodedOnLoopBytes ? std::min(bytes, kMaxValueBytes) : 0;
}

Task<Result<std::shared_ptr<const Block>>> DecodeLarge(io::Runtime* runtime, Child line,
                                                       Bytes stored, Style style) {
  auto decode = [extent = line.extent, entries = line.entries, stored = std::move(stored),
                 style = std::move(style)]() mutable {
    return Block::Decode({.extent = extent, .entries = entries}, std::exchange(stored, {}), style);
  };
  co_return runtime == nullptr ? decode() : co_await io::Offload(*runtime, std::move(decode));
}

}  // namespace neap::table
