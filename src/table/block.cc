#include "table/block.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/codec.h"
#include "table/coded_key.h"
#include "table/compression.h"
#include "table/keys.h"

namespace neap::table {
namespace {

// Whether the key made of `shared` bytes of `previous`, and then `suffix`, comes after it.
bool Increases(std::string_view previous, std::size_t shared, std::string_view suffix) {
  return !suffix.empty() &&
         (shared == previous.size() ||
          static_cast<unsigned char>(previous[shared]) < static_cast<unsigned char>(suffix[0]));
}

// Puts keys together, end to end, each from the start of the last and a suffix. Loading the last
// key just after storing it in parts would stall the CPU, so its head is kept in registers.
class KeyJoiner {
 public:
  static constexpr std::size_t kHeadBytes = 32;

  // It touches up to kHeadBytes on either side of `suffix`, and past the new key.
  std::string_view Join(std::string_view last, std::size_t shared, std::string_view suffix,
                        char* to) {
    const std::size_t kept = std::min(shared, kHeadBytes);
    Head mask;
    Head fresh;
    std::memcpy(&mask, &kMasks[kHeadBytes - kept], kHeadBytes);
    std::memcpy(&fresh, suffix.data() - kept, kHeadBytes);
    head_ = (head_ & mask) | (fresh & ~mask);
    std::memcpy(to, &head_, kHeadBytes);
    if (shared + suffix.size() > kHeadBytes) {
      if (shared > kept) CopyStrides(to + kept, last.data() + kept, shared - kept);
      CopyStrides(to + shared, suffix.data(), suffix.size());
    }
    return {to, shared + suffix.size()};
  }

 private:
  using Head = std::uint8_t __attribute__((vector_size(kHeadBytes)));

  static constexpr auto kMasks = [] {
    std::array<std::uint8_t, 2 * kHeadBytes> masks{};
    std::fill_n(masks.begin(), kHeadBytes, 0xff);
    return masks;
  }();

  Head head_{};
};

constexpr std::size_t kMarginBytes = KeyJoiner::kHeadBytes;

// Eight bytes of a key, and of whatever follows it, as a number that sorts as they do.
std::uint64_t Digits(const char* bytes) { return boost::endian::endian_reverse(LoadWord(bytes)); }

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
  const std::size_t bytes = key_bytes + keys.raw_bytes + values.raw_bytes + (2 * kMarginBytes);
  size_ = entries;
  memory_bytes_ = sizeof(Block) + bytes + ((entries + 1) * sizeof(Item));
  items_ = std::make_unique_for_overwrite<Item[]>(entries + 1);  // NOLINT(*-c-arrays)
  bytes_ = std::make_unique_for_overwrite<char[]>(bytes);        // NOLINT(*-c-arrays)
  keys_ = bytes_.get();
  coded_keys_ = keys_ + key_bytes + kMarginBytes;
  values_ = coded_keys_ + keys.raw_bytes + kMarginBytes;
  return Decompress(keys.compression, keys.stored, {coded_keys_, keys.raw_bytes}) &&
         Decompress(values.compression, values.stored, {values_, values.raw_bytes});
}

bool Block::ExpandKeys(const StoredBlock& stored) {
  const Bytes column(nullptr, {coded_keys_, stored.keys.raw_bytes});
  Decoder decoder(column);
  char* const keys = keys_;
  Item* const items = items_.get();
  std::string_view previous(keys, keys);
  KeyJoiner joiner;
  std::size_t key_end = 0;
  std::size_t value_end = 0;
  const auto start_item = [&](std::size_t at) {
    items[at] = {static_cast<std::uint32_t>(key_end),
                 static_cast<std::uint32_t>(column.size() - decoder.rest().size()),
                 static_cast<std::uint32_t>(value_end), EntryKind::kValue};
  };

  for (std::size_t at = 0, size = size_; at < size; ++at) {
    start_item(at);
    const auto [shared, kind, expiry, value_bytes, suffix] = CodedKey::Take(decoder);
    value_end += value_bytes;

    const std::size_t key_size = shared + suffix.size();
    if (decoder.failed() || shared > previous.size() || key_size > kMaxKeyBytes ||
        key_end + key_size > stored.whole_key_bytes ||
        (at > 0 && !Increases(previous, shared, suffix))) {
      return false;
    }
    items[at].kind = kind;
    previous = joiner.Join(previous, shared, suffix, keys + key_end);
    key_end += key_size;
  }
  start_item(size_);
  if (!decoder.rest().empty() || value_end != stored.values.raw_bytes) return false;
  prefix_bytes_ = CommonPrefix(key(0), previous);
  return true;
}

Entry Block::entry(std::size_t at) const {
  Entry entry{key(at), values(at, at + 1), std::nullopt, kind(at) == EntryKind::kTombstone};
  if (kind(at) == EntryKind::kExpiringValue) {
    const Bytes coded(nullptr, coded_keys(at, at + 1));
    Decoder decoder(coded);
    entry.expiry = CodedKey::Take(decoder).expiry;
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

std::size_t Block::Onward(std::size_t at, std::string_view wanted) const {
  if (Before(key(size_ - 1), wanted)) return size_;
  std::array<char, 8> digits{};
  wanted.copy(digits.data(), digits.size(), prefix_bytes_);
  // What follows a short key can only make this stop early.
  const std::uint64_t bound = Digits(digits.data());
  while (Digits(keys_ + items_[at].key + prefix_bytes_) < bound) ++at;
  while (Before(key(at), wanted)) ++at;
  return at;
}

}  // namespace neap::table
