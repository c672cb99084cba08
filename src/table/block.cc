#include "table/block.h"

#include <algorithm>

#include "base/codec.h"
#include "table/compression.h"
#include "table/keys.h"

namespace neap::table {
namespace {

// Far more than a writer puts in a block. It bounds what a hostile one can make us allocate.
constexpr std::size_t kMaxKeyColumnBytes = 4 * kMaxKeyBytes;

// Whether the key made of `shared` bytes of `previous`, and then `suffix`, comes after it.
bool Increases(std::string_view previous, std::size_t shared, std::string_view suffix) {
  return !suffix.empty() &&
         (shared == previous.size() ||
          static_cast<unsigned char>(previous[shared]) < static_cast<unsigned char>(suffix[0]));
}

}  // namespace

Result<std::shared_ptr<const Block>> Block::Decode(const Child& line, const Bytes& stored) {
  NEAP_TRY(Verify(line.extent, stored.view()));
  const Result<StoredBlock> columns = neap::Decode<StoredBlock>(stored);
  auto block = std::make_shared<Block>();
  if (!columns || !block->Unpack(*columns, line.entries) || !block->ExpandKeys(*columns) ||
      block->key(0) != line.first_key || block->key(block->size() - 1) != line.last_key) {
    return Damaged("a malformed block", line.extent.offset);
  }
  return block;
}

bool Block::Unpack(const StoredBlock& stored, std::size_t entries) {
  const auto& [key_bytes, keys, values] = stored;
  if (entries == 0 || entries > keys.raw_bytes || keys.raw_bytes > kMaxKeyColumnBytes ||
      key_bytes > kMaxKeyColumnBytes || values.raw_bytes > kMaxValueBytes) {
    return false;
  }
  const std::size_t bytes = key_bytes + keys.raw_bytes + values.raw_bytes + (2 * kStrideBytes);
  size_ = entries;
  memory_bytes_ = sizeof(Block) + bytes + ((entries + 1) * sizeof(Item));
  items_ = std::make_unique_for_overwrite<Item[]>(entries + 1);  // NOLINT(*-c-arrays)
  bytes_ = std::make_unique_for_overwrite<char[]>(bytes);        // NOLINT(*-c-arrays)
  keys_ = bytes_.get();
  coded_keys_ = keys_ + key_bytes + kStrideBytes;
  values_ = coded_keys_ + keys.raw_bytes + kStrideBytes;
  return Decompress(keys.compression, keys.stored, {coded_keys_, keys.raw_bytes}) &&
         Decompress(values.compression, values.stored, {values_, values.raw_bytes});
}

bool Block::ExpandKeys(const StoredBlock& stored) {
  const Bytes column(nullptr, {coded_keys_, stored.keys.raw_bytes});
  Decoder decoder(column);
  char* const keys = keys_;
  Item* const items = items_.get();
  std::string_view previous(keys, keys);
  std::size_t key_end = 0;
  std::size_t value_end = 0;
  const auto start_item = [&](std::size_t at) {
    items[at] = {static_cast<std::uint32_t>(key_end),
                 static_cast<std::uint32_t>(column.size() - decoder.rest().size()),
                 static_cast<std::uint32_t>(value_end), EntryKind::kValue};
  };

  for (std::size_t at = 0, size = size_; at < size; ++at) {
    start_item(at);
    const auto head = decoder.Take<std::uint32_t>();
    const std::size_t shared = head / kEntryKinds;
    const auto kind = static_cast<EntryKind>(head % kEntryKinds);
    if (kind == EntryKind::kExpiringValue) decoder.Take<Expiry>();
    if (kind != EntryKind::kTombstone) value_end += decoder.Take<std::uint32_t>();
    const auto suffix = decoder.Take<std::string_view>();

    const std::size_t key_size = shared + suffix.size();
    if (decoder.failed() || shared > previous.size() || key_size > kMaxKeyBytes ||
        key_end + key_size > stored.whole_key_bytes ||
        (at > 0 && !Increases(previous, shared, suffix))) {
      return false;
    }
    CopyStrides(keys + key_end, previous.data(), shared);
    CopyStrides(keys + key_end + shared, suffix.data(), suffix.size());
    items[at].kind = kind;
    previous = {keys + key_end, key_size};
    key_end += key_size;
  }
  start_item(size_);
  return decoder.rest().empty() && value_end == stored.values.raw_bytes;
}

Entry Block::entry(std::size_t at) const {
  Entry entry{key(at), values(at, at + 1), std::nullopt, kind(at) == EntryKind::kTombstone};
  if (kind(at) == EntryKind::kExpiringValue) {
    const Bytes coded(nullptr, coded_keys(at, at + 1));
    Decoder decoder(coded);
    decoder.Take<std::uint32_t>();
    entry.expiry = decoder.Take<Expiry>();
  }
  return entry;
}

void Block::Prefetch() const {
  constexpr std::size_t kLineBytes = 64;
  constexpr std::size_t kMostBytes = 4 * kKiB;
  const auto fetch = [](const void* start, std::size_t size) {
    for (std::size_t at = 0; at < size && at < kMostBytes; at += kLineBytes) {
      __builtin_prefetch(static_cast<const char*>(start) + at);
    }
  };
  fetch(items_.get(), size_ * sizeof(Item));
  fetch(keys_, coded_keys_ - keys_);
}

std::size_t Block::From(std::string_view wanted) const {
  const Item* items = items_.get();
  const auto before = [&](const Item& item) { return Before(key(&item - items), wanted); };
  return std::partition_point(items, items + size_, before) - items;
}

}  // namespace neap::table
