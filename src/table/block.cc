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

Result<std::shared_ptr<const Block>> Block::Decode(const Child& line, const Bytes& stored,
                                                   const Style& style) {
  auto block = std::make_shared<Block>();
  if (style.loose()) {
    NEAP_LET(const std::string_view skeleton, VerifyLoose(line.extent, stored.view()));
    if (block->TakeSkeleton<Form::kLoose>(line, skeleton, {stored.view(), &style})) return block;
  } else {
    NEAP_TRY(Verify(line.extent, stored.view()));
    if (block->Unpack(line, stored)) return block;
  }
  return Damaged("a malformed block", line.extent.offset);
}

Result<std::shared_ptr<const Block>> Block::DecodeKeys(const Child& line, const Bytes& stored,
                                                       const Style& style) {
  if (!style.loose()) return Decode(line, stored, style);
  const std::optional<std::string_view> skeleton = SkeletonOf(stored.view());
  if (!skeleton) return Damaged("a malformed block", line.extent.offset);
  return DecodeSkeleton(line, *skeleton);
}

Result<std::shared_ptr<const Block>> Block::DecodeSkeleton(const Child& line,
                                                           std::string_view skeleton) {
  NEAP_TRY(Verify(line.extent, skeleton));
  auto block = std::make_shared<Block>();
  if (block->TakeSkeleton<Form::kSkeleton>(line, skeleton, {})) return block;
  return Damaged("a malformed block", line.extent.offset);
}

bool Block::Unpack(const Child& line, const Bytes& stored) {
  const Result<StoredBlock> columns = neap::Decode<StoredBlock>(stored);
  if (!columns) return false;
  const auto& [key_bytes, keys, values] = *columns;
  const Totals totals{key_bytes, values.raw_bytes};
  return Allocate(line.entries, totals, keys.raw_bytes) &&
         Decompress(keys.compression, keys.stored, {coded_keys_, keys.raw_bytes}) &&
         Decompress(values.compression, values.stored, {values_, values.raw_bytes}) &&
         Expand<Form::kPacked>(line, totals, keys.raw_bytes, {});
}

template <Block::Form Into>
bool Block::TakeSkeleton(const Child& line, std::string_view skeleton, LooseValues loose) {
  form_ = Into;
  const std::optional<Totals> totals = Totals::TakeFrom(skeleton);
  if (!totals || !Allocate(line.entries, *totals, skeleton.size())) return false;
  skeleton.copy(coded_keys_, skeleton.size());
  return Expand<Into>(line, *totals, skeleton.size(), loose);
}

bool Block::Allocate(std::size_t entries, const Totals& totals, std::size_t coded_bytes) {
  if (entries == 0 || entries > coded_bytes || coded_bytes > kMaxKeyColumnBytes ||
      totals.whole_key_bytes > kMaxKeyColumnBytes || totals.value_bytes > kMaxValueBytes) {
    return false;
  }
  const std::size_t value_bytes = form_ == Form::kSkeleton ? 0 : totals.value_bytes;
  const std::size_t bytes = totals.whole_key_bytes + coded_bytes + value_bytes +
                            (2 * kMarginBytes) + StoredValue::kSpareBytes;
  size_ = entries;
  memory_bytes_ = sizeof(Block) + bytes + ((entries + 1) * sizeof(Item));
  items_ = std::make_unique_for_overwrite<Item[]>(entries + 1);  // NOLINT(*-c-arrays)
  bytes_ = std::make_unique_for_overwrite<char[]>(bytes);        // NOLINT(*-c-arrays)
  keys_ = bytes_.get();
  coded_keys_ = keys_ + totals.whole_key_bytes + kMarginBytes;
  values_ = coded_keys_ + coded_bytes + kMarginBytes;
  return true;
}

template <Block::Form Into>
bool Block::Expand(const Child& line, const Totals& totals, std::size_t coded_bytes,
                   LooseValues loose) {
  const Bytes column(nullptr, {coded_keys_, coded_bytes});
  Decoder decoder(column);
  char* const keys = keys_;
  Item* const items = items_.get();
  std::string_view previous(keys, keys);
  KeyJoiner joiner;
  std::size_t key_end = 0;
  std::size_t value_end = 0;
  std::uint64_t left_out_bytes = 0;  // By the skeleton so far, less its digests.
  const auto decoded_bytes = [&] { return coded_bytes - decoder.rest().size(); };
  const auto item_here = [&] {
    return Item{.key = static_cast<std::uint32_t>(key_end),
                .value = static_cast<std::uint32_t>(value_end),
                .stored = static_cast<std::uint32_t>(decoded_bytes() + left_out_bytes),
                .coded_key = static_cast<std::uint32_t>(decoded_bytes())};
  };

  for (std::size_t at = 0, size = size_; at < size; ++at) {
    Item item = item_here();
    const auto [shared, kind, expiry, value_bytes, typed, expiry_owner, suffix] =
        CodedKey::Take(decoder);
    if (Into != Form::kPacked && kind != EntryKind::kTombstone) {
      const Coding coding = Coding::Take(decoder);
      if constexpr (Into == Form::kLoose) {
        // This skeleton was made from that block, so both sizes are in bounds.
        const char* const stored = loose.block.data() + (decoded_bytes() + left_out_bytes);
        const StoredValue value{{stored, coding.stored_bytes}, coding.symbols};
        if (!value.Decode(*loose.style, {values_ + value_end, value_bytes})) return false;
      }
      left_out_bytes += std::uint64_t{coding.stored_bytes} - kDigestBytes;
      decoder.TakeBytes(kDigestBytes);
    }
    value_end += value_bytes;

    const std::size_t key_size = shared + suffix.size();
    if (decoder.failed() || shared > previous.size() || key_size > kMaxKeyBytes ||
        key_end + key_size > totals.whole_key_bytes ||
        (at > 0 && !Increases(previous, shared, suffix))) {
      return false;
    }
    item.kind = kind;
    item.typed = typed;
    items[at] = item;
    previous = joiner.Join(previous, shared, suffix, keys + key_end);
    key_end += key_size;
  }
  items[size_] = item_here();
  prefix_bytes_ = CommonPrefix(key(0), previous);
  return decoder.rest().empty() && value_end == totals.value_bytes &&
         (Into == Form::kPacked || coded_bytes + left_out_bytes == line.extent.size_bytes);
}

Entry Block::entry(std::size_t at) const {
  Entry entry{key(at), {}, std::nullopt, kind(at) == EntryKind::kTombstone, items_[at].typed};
  if (form_ != Form::kSkeleton) entry.value = values(at, at + 1);
  if (kind(at) == EntryKind::kExpiringValue) {
    const Bytes coded(nullptr, coded_keys(at, at + 1));
    Decoder decoder(coded);
    const CodedKey coded_key = CodedKey::Take(decoder);
    entry.expiry = coded_key.expiry;
    entry.expiry_owner = coded_key.expiry_owner;
  }
  return entry;
}

void Block::Prefetch() const {
  constexpr std::size_t kMostBytes = 4 * kKiB;
  table::Prefetch(items_.get(), std::min(size_ * sizeof(Item), kMostBytes));
  table::Prefetch(keys_, std::min<std::size_t>(coded_keys_ - keys_, kMostBytes));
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
