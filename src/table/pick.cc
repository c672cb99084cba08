#include "table/pick.h"

#include <memory>
#include <optional>

#include "table/coded_key.h"
#include "table/compression.h"
#include "table/keys.h"
#include "table/loose.h"

namespace neap::table {
namespace {

struct Match {
  CodedKey coded;
  std::uint64_t value_offset = 0;  // In a packed block.
  StoredValue value;               // In a loose one.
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

std::optional<Match> Seek(Decoder& keys, Layout layout, std::string_view wanted) {
  std::size_t common = 0;  // Between `wanted` and the last key passed.
  for (std::uint64_t value_offset = 0; !keys.rest().empty();) {
    const CodedKey key = CodedKey::Take(keys);
    const bool inline_value = layout == Layout::kLoose && key.kind != EntryKind::kTombstone;
    const StoredValue value = inline_value ? StoredValue::Take(keys) : StoredValue{};
    // One that shares more with the last key is before `wanted` too. One that shares less is after.
    if (key.shared < common) break;
    if (key.shared == common) {
      const std::string_view rest = wanted.substr(common);
      if (key.suffix == rest) return Match{key, value_offset, value};
      if (Before(rest, key.suffix)) break;
      common += CommonPrefix(rest, key.suffix);
    }
    value_offset += key.value_bytes;
  }
  return std::nullopt;
}

Found FoundValue(const CodedKey& coded, Bytes value) {
  Found found{.kind = Found::Kind::kValue,
              .value = std::move(value),
              .typed = coded.typed,
              .expiry_owner = coded.expiry_owner};
  if (coded.kind == EntryKind::kExpiringValue) found.expiry = coded.expiry;
  return found;
}

// These two give nothing if the block is malformed.

std::optional<Found> PickLoose(const Bytes& stored, const Style& style, std::string_view key) {
  Decoder decoder(stored);
  const std::optional<Match> match = Seek(decoder, Layout::kLoose, key);
  if (!match) return Found{};
  if (match->coded.kind == EntryKind::kTombstone) return Found{Found::Kind::kDeleted};
  std::string value(match->coded.value_bytes + StoredValue::kSpareBytes, '\0');
  if (!match->value.Decode(style, {value.data(), match->coded.value_bytes})) return std::nullopt;
  value.resize(match->coded.value_bytes);
  return FoundValue(match->coded, Bytes(std::move(value)));
}

std::optional<Found> PickPacked(const Bytes& stored, std::string_view key) {
  const Result<StoredBlock> columns = Decode<StoredBlock>(stored);
  if (!columns) return std::nullopt;
  const StoredBlock& block = *columns;
  if (block.keys.raw_bytes > kMaxKeyColumnBytes || block.values.raw_bytes > kMaxValueBytes) {
    return std::nullopt;
  }
  const std::optional<Bytes> keys = StartOf(block.keys, block.keys.raw_bytes);
  if (!keys) return std::nullopt;
  Decoder decoder(*keys);
  const std::optional<Match> match = Seek(decoder, Layout::kPacked, key);
  if (decoder.failed()) return std::nullopt;
  if (!match) return Found{};
  const auto& [coded, offset, unused] = *match;
  if (coded.kind == EntryKind::kTombstone) return Found{Found::Kind::kDeleted};

  if (offset + coded.value_bytes > block.values.raw_bytes) return std::nullopt;
  const std::optional<Bytes> values = StartOf(block.values, offset + coded.value_bytes);
  if (!values) return std::nullopt;
  return FoundValue(coded, values->Share(values->view().substr(offset)));
}

}  // namespace

Result<Found> Pick(const Child& line, const Bytes& stored, const Style& style,
                   std::string_view key) {
  std::optional<Found> found;
  if (style.loose()) {
    NEAP_TRY(VerifyLoose(line.extent, stored.view()));
    found = PickLoose(stored, style, key);
  } else {
    NEAP_TRY(Verify(line.extent, stored.view()));
    found = PickPacked(stored, key);
  }
  if (!found) return Damaged("a malformed block", line.extent.offset);
  return *std::move(found);
}

}  // namespace neap::table
