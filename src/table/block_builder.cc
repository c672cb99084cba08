#include "table/block_builder.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "table/compression.h"
#include "table/filter.h"
#include "table/keys.h"

namespace neap::table {
namespace {

// Readers pay for compression at every miss, so it has to save an eighth.
StoredBlock::Column Pack(Compression compression, std::string_view raw, std::string& scratch) {
  const auto raw_bytes = static_cast<std::uint32_t>(raw.size());
  const std::string_view packed = Compress(compression, raw, scratch);
  if (packed.size() >= raw.size() - (raw.size() / 8)) return {Compression::kNone, raw_bytes, raw};
  return {compression, raw_bytes, packed};
}

// Many runs may be built at once, and each would keep several copies of its largest value.
void FreeIfLarge(std::string& scratch) {
  if (scratch.capacity() > 2 * kLargeBlockBytes) std::string().swap(scratch);
}

}  // namespace

// Growing these by doubling would be a tenth of a small job's cost.
BlockBuilder::BlockBuilder(Style style) : style_(std::move(style)) {
  constexpr std::size_t kUsualEntries = 256;
  keys_.reserve(kBlockBytes / 4);
  values_.reserve(2 * kBlockBytes);
  hashes_.reserve(kUsualEntries);
  if (style_.loose()) coder_.emplace(style_);
}

void BlockBuilder::Add(const Entry& entry) {
  NEAP_CHECK(entry.key.size() <= kMaxKeyBytes && entry.value.size() <= kMaxValueBytes);
  NEAP_CHECK(!entry.tombstone || (entry.value.empty() && !entry.expiry));
  const std::string_view coded_key = AddKey(entry.key, CodedKey::Of(entry));
  if (!coder_) {
    values_.append(entry.value);
  } else if (entry.tombstone) {
    values_.append(coded_key);
  } else {
    const std::size_t start = keys_.size() - coded_key.size();
    const StoredValue value = coder_->Code(entry.value);
    Encoder encoder(keys_);
    Coding{static_cast<std::uint32_t>(value.bytes.size()), value.symbols}.Put(encoder);
    values_.append(keys_, start).append(value.bytes);
    AppendDigest(keys_, value.bytes);
    if (value.symbols) spelt_.Add(value.bytes);
  }
  Tally(entry);
  hashes_.push_back(HashKey(entry.key));
  totals_.whole_key_bytes += entry.key.size();
  totals_.value_bytes += entry.value.size();
  last_key_ = entry.key;
}

void BlockBuilder::Copy(const Block& block, std::size_t from, std::size_t to, files::Place place) {
  if (block.form() == Block::Form::kSkeleton) {
    Borrow(block, from, to, place);
  } else if (block.form() == Block::Form::kPacked && !style_.loose()) {
    // Only the first key follows a different key here than it did there.
    AddKey(block.key(from), CodedKey::Of(block.entry(from)));
    keys_.append(block.coded_keys(from + 1, to));
    values_.append(block.values(from, to));
  } else {
    for (std::size_t at = from; at < to; ++at) Add(block.entry(at));
    return;
  }
  for (std::size_t at = from; at < to; ++at) {
    if (block.kind(at) != EntryKind::kValue) Tally(block.entry(at));
    hashes_.push_back(HashKey(block.key(at)));
  }
  const Totals added = block.totals(from, to);
  totals_.whole_key_bytes += added.whole_key_bytes;
  totals_.value_bytes += added.value_bytes;
  last_key_ = block.key(to - 1);
}

void BlockBuilder::Borrow(const Block& block, std::size_t from, std::size_t to,
                          files::Place place) {
  NEAP_CHECK(style_.loose());
  const Bytes skeleton(nullptr, block.coded_keys(from, to));
  Decoder decoder(skeleton);
  const CodedKey old_key = CodedKey::Take(decoder);
  const std::size_t old_key_bytes = skeleton.size() - decoder.rest().size();
  const std::string_view new_key = AddKey(block.key(from), old_key);

  // The first key may have to be spelt anew, since it follows a different one here.
  std::size_t start = block.stored_offset(from);
  if (new_key != skeleton.view().substr(0, old_key_bytes)) {
    values_.append(new_key);
    start += old_key_bytes;
  }
  keys_.append(decoder.rest());
  loans_.emplace_back() = {values_.size(), place.After(start), block.stored_offset(to) - start};
}

std::string_view BlockBuilder::AddKey(std::string_view key, CodedKey coded) {
  coded.shared = 0;
  if (empty()) {
    first_key_ = key;
  } else {
    coded.shared = CommonPrefix(last_key_, key);
    NEAP_CHECK(Before(std::string_view(last_key_).substr(coded.shared), key.substr(coded.shared)));
  }
  coded.suffix = key.substr(coded.shared);
  const std::size_t start = keys_.size();
  Encoder encoder(keys_);
  coded.Put(encoder);
  return std::string_view(keys_).substr(start);
}

void BlockBuilder::Tally(const Entry& entry) {
  if (entry.tombstone) ++line_.tombstones;
  if (entry.expiry) {
    line_.first_expiry = std::min(*entry.expiry, line_.first_expiry.value_or(Expiry::max()));
  }
}

void BlockBuilder::SealPacked(files::PatchBuilder& out) {
  // Without their shared prefixes, keys are often too small a part to be worth LZ4's time.
  const bool skip = style_.compression == Compression::kLz4 && keys_.size() < values_.size() / 8;
  block_scratch_.clear();
  Encoder(block_scratch_)
      .Put(StoredBlock{totals_.whole_key_bytes,
                       Pack(skip ? Compression::kNone : style_.compression, keys_, keys_scratch_),
                       Pack(style_.compression, values_, values_scratch_)});
  FreeIfLarge(values_);
  FreeIfLarge(values_scratch_);
  out.Append(block_scratch_);
  line_.extent.checksum = Checksum(block_scratch_);
  FreeIfLarge(block_scratch_);
}

void BlockBuilder::SealLoose(files::PatchBuilder& out) {
  const std::string_view own = values_;
  std::size_t done = 0;
  for (const auto& [after, from, size] : loans_) {
    out.Append(own.substr(done, after - done));
    out.Borrow(from, size);
    done = after;
  }
  out.Append(own.substr(done));
  if (totals_.value_bytes > 2 * kLargeBlockBytes) coder_.emplace(style_);
  FreeIfLarge(values_);
  totals_.AppendTo(keys_);
  line_.extent.checksum = Checksum(keys_);
}

Child BlockBuilder::Seal(files::PatchBuilder& out) {
  const std::size_t start = out.size_bytes();
  style_.loose() ? SealLoose(out) : SealPacked(out);
  line_.extent.size_bytes = out.size_bytes() - start;

  BuildFilter(hashes_, filter_);
  line_.first_key = first_key_;
  line_.last_key = last_key_;
  line_.entries = static_cast<std::uint32_t>(hashes_.size());
  line_.filter = filter_;

  keys_.clear();
  values_.clear();
  loans_.clear();
  hashes_.clear();
  totals_ = {};
  return std::exchange(line_, {});
}

std::shared_ptr<const Block> BlockBuilder::SealDecoded() {
  files::PatchBuilder out;
  const Child line = Seal(out);
  return Block::Decode(line, out.Take().fresh, style_).value();
}

}  // namespace neap::table
