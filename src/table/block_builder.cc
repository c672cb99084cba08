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

EntryKind KindOf(const Entry& entry) {
  if (entry.tombstone) return EntryKind::kTombstone;
  return entry.expiry ? EntryKind::kExpiringValue : EntryKind::kValue;
}

// Readers pay for compression at every miss, so it has to save an eighth.
StoredBlock::Column Choose(Compression compression, std::string_view raw, std::string_view packed) {
  const auto raw_bytes = static_cast<std::uint32_t>(raw.size());
  if (packed.size() >= raw.size() - (raw.size() / 8)) {
    return {Compression::kNone, raw_bytes, raw};
  }
  return {compression, raw_bytes, packed};
}

}  // namespace

// Growing these by doubling would be a tenth of a small job's cost.
BlockBuilder::BlockBuilder(Compression compression) : compression_(compression) {
  constexpr std::size_t kUsualEntries = 256;
  keys_.reserve(kBlockBytes / 4);
  values_.reserve(2 * kBlockBytes);
  values_scratch_.reserve(2 * kBlockBytes);
  hashes_.reserve(kUsualEntries);
  stretches_.reserve(kUsualEntries / 4);
  loans_.reserve(kUsualEntries / 4);
}

void BlockBuilder::Add(const Entry& entry) {
  NEAP_CHECK(entry.key.size() <= kMaxKeyBytes && entry.value.size() <= kMaxValueBytes);
  NEAP_CHECK(!entry.tombstone || (entry.value.empty() && !entry.expiry));
  AddKey(entry);
  Tally(entry);
  hashes_.push_back(HashKey(entry.key));
  whole_key_bytes_ += entry.key.size();
  values_.append(entry.value);
  last_key_ = entry.key;
  copied_to_.reset();
}

void BlockBuilder::Copy(const Block& block, std::size_t from, std::size_t to,
                        const std::shared_ptr<Origin>& origin) {
  // Entries come one by one where each hides an older one.
  const bool continues =
      !stretches_.empty() && stretches_.back().origin == origin.get() && copied_to_ == from;
  if (continues) {
    keys_.append(block.coded_keys(from, to));
  } else {
    // Only the first key follows a different key here than it did there.
    AddKey(block.entry(from));
    keys_.append(block.coded_keys(from + 1, to));
    if (std::ranges::find(origins_, origin) == origins_.end()) origins_.push_back(origin);
    stretches_.emplace_back() = {origin.get(), block.value_offset(from), values_.size()};
  }
  for (std::size_t at = from; at < to; ++at) {
    if (block.kind(at) != EntryKind::kValue) Tally(block.entry(at));
    hashes_.push_back(HashKey(block.key(at)));
  }
  whole_key_bytes_ += block.keys(from, to).size();
  const std::string_view values = block.values(from, to);
  stretches_.back().size += values.size();
  copied_to_ = to;
  values_.append(values);
  last_key_ = block.key(to - 1);
}

void BlockBuilder::AddKey(const Entry& entry) {
  std::size_t shared = 0;
  if (empty()) {
    first_key_ = entry.key;
  } else {
    shared = CommonPrefix(last_key_, entry.key);
    NEAP_CHECK(Before(std::string_view(last_key_).substr(shared), entry.key.substr(shared)));
  }
  Encoder encoder(keys_);
  encoder.Put((shared * kEntryKinds) + static_cast<std::size_t>(KindOf(entry)));
  if (entry.expiry) encoder.Put(*entry.expiry);
  if (!entry.tombstone) encoder.Put(entry.value.size());
  encoder.Put(entry.key.substr(shared));
}

void BlockBuilder::Tally(const Entry& entry) {
  if (entry.tombstone) ++line_.tombstones;
  if (entry.expiry) {
    line_.first_expiry = std::min(*entry.expiry, line_.first_expiry.value_or(Expiry::max()));
  }
}

StoredBlock::Column BlockBuilder::PackKeys() {
  // Without their shared prefixes, keys are often too small a part to be worth LZ4's time.
  const bool skip = compression_ == Compression::kLz4 && keys_.size() < values_.size() / 8;
  return Choose(compression_, keys_,
                skip ? std::string_view(keys_) : Compress(compression_, keys_, keys_scratch_));
}

StoredBlock::Column BlockBuilder::PackValues() {
  const std::string_view packed = CompressValues();
  const StoredBlock::Column column = Choose(compression_, values_, packed);
  if (column.compression != Compression::kNone) return column;
  loans_.clear();
  for (const auto& [origin, from, to, size] : stretches_) {
    if (origin->compression() == Compression::kNone) {
      NoteLoan(loans_, to, size, origin->place().After(from));
    }
  }
  return column;
}

std::string_view BlockBuilder::CompressValues() {
  if (compression_ != Compression::kLz4) return Compress(compression_, values_, values_scratch_);
  const std::size_t size = values_.size();
  values_.append(kStrideBytes, '\0');
  const std::string_view packed =
      splicer_.Compress({values_.data(), size}, stretches_, values_scratch_, loans_);
  values_.resize(size);
  return packed;
}

Child BlockBuilder::Seal(std::string& out, std::vector<Loan>& loans) {
  const StoredBlock::Column values = PackValues();
  Encoder(out).Put(StoredBlock{static_cast<std::uint32_t>(whole_key_bytes_), PackKeys(), values});
  const std::size_t values_at = out.size() - values.stored.size();
  for (const auto& [at, size, from] : loans_) NoteLoan(loans, values_at + at, size, from);
  loans_.clear();

  BuildFilter(hashes_, filter_);
  line_.first_key = first_key_;
  line_.last_key = last_key_;
  line_.entries = static_cast<std::uint32_t>(hashes_.size());
  line_.filter = filter_;

  keys_.clear();
  values_.clear();
  stretches_.clear();
  origins_.clear();
  hashes_.clear();
  whole_key_bytes_ = 0;
  return std::exchange(line_, {});
}

}  // namespace neap::table
