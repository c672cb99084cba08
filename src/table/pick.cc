#include "table/pick.h"

#include <memory>
#include <optional>

#include "table/coded_key.h"
#include "table/compression.h"
#include "table/keys.h"

namespace neap::table {
namespace {

struct Match {
  CodedKey coded;
  std::uint64_t value_offset = 0;
};

// At least the first `size` bytes of a column.
std::optional<Bytes> StartOf(const StoredBlock::Column& column, std::size_t size) {
  auto raw = std::make_shared_for_overwrite<char[]>(column.raw_bytes + 1);  // NOLINT(*-c-arrays)
  if (!DecompressStart(column.compression, column.stored, {raw.get(), column.raw_bytes}, size)) {
    return std::nullopt;
  }
  const std::string_view start(raw.get(), size);
  return Bytes(std::move(raw), start);
}

std::optional<Match> Seek(Decoder& keys, std::string_view wanted) {
  std::size_t common = 0;  // Between `wanted` and the last key passed.
  for (std::uint64_t value_offset = 0; !keys.rest().empty();) {
    const CodedKey key = CodedKey::Take(keys);
    // One that shares more with the last key is before `wanted` too. One that shares less is after.
    if (key.shared < common) break;
    if (key.shared == common) {
      const std::string_view rest = wanted.substr(common);
      if (key.suffix == rest) return Match{key, value_offset};
      if (Before(rest, key.suffix)) break;
      common += CommonPrefix(rest, key.suffix);
    }
    value_offset += key.value_bytes;
  }
  return std::nullopt;
}

// Absent if the block is malformed.
std::optional<Found> PickFrom(const StoredBlock& block, std::string_view key) {
  if (block.keys.raw_bytes > kMaxKeyColumnBytes || block.values.raw_bytes > kMaxValueBytes) {
    return std::nullopt;
  }
  const std::optional<Bytes> keys = StartOf(block.keys, block.keys.raw_bytes);
  if (!keys) return std::nullopt;
  Decoder decoder(*keys);
  const std::optional<Match> match = Seek(decoder, key);
  if (decoder.failed()) return std::nullopt;
  if (!match) return Found{};
  const auto& [coded, offset] = *match;
  if (coded.kind == EntryKind::kTombstone) return Found{Found::Kind::kDeleted};

  if (offset + coded.value_bytes > block.values.raw_bytes) return std::nullopt;
  const std::optional<Bytes> values = StartOf(block.values, offset + coded.value_bytes);
  if (!values) return std::nullopt;
  Found found{Found::Kind::kValue, values->Share(values->view().substr(offset))};
  if (coded.kind == EntryKind::kExpiringValue) found.expiry = coded.expiry;
  return found;
}

}  // namespace

Result<Found> Pick(const Child& line, const Bytes& stored, std::string_view key) {
  NEAP_TRY(Verify(line.extent, stored.view()));
  const Result<StoredBlock> block = Decode<StoredBlock>(stored);
  std::optional<Found> found = block ? PickFrom(*block, key) : std::nullopt;
  if (!found) return Damaged("a malformed block", line.extent.offset);
  return *std::move(found);
}

}  // namespace neap::table
