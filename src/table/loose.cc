#include "table/loose.h"

// A call into the shared library costs more than a short value's digest does.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "table/keys.h"

namespace neap::table {
namespace {

// LZ4 finds no match in fewer.
constexpr std::size_t kLeastLz4Bytes = 16;
// A longer value may repeat itself in ways that no symbol covers.
constexpr std::size_t kShortValueBytes = 4 * kKiB;

unsigned char* Unsigned(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

// Both are XXH3-64. One is quicker to call, and the other has wider registers.
[[gnu::always_inline]] inline void StoreDigest(char* to, std::string_view stored) {
  constexpr std::size_t kShortInputBytes = 240;
  boost::endian::store_little_u32(Unsigned(to), stored.size() <= kShortInputBytes
                                                    ? XXH3_64bits(stored.data(), stored.size())
                                                    : Checksum(stored));
}

}  // namespace

bool StoredValue::Decode(const Style& style, std::span<char> raw) const {
  if (symbols) return style.symbols && style.symbols->Decode(bytes, raw);
  return Decompress(bytes.size() == raw.size() ? Compression::kNone : Compression::kLz4, bytes,
                    raw);
}

std::optional<Totals> Totals::TakeFrom(std::string_view& skeleton) {
  if (skeleton.size() < kBytes) return std::nullopt;
  skeleton.remove_suffix(kBytes);
  const std::uint64_t word = LoadWord(skeleton.end());
  return Totals{static_cast<std::uint32_t>(word), static_cast<std::uint32_t>(word >> 32)};
}

void Totals::AppendTo(std::string& skeleton) const {
  AppendWord(skeleton, (std::uint64_t{value_bytes} << 32) | whole_key_bytes);
}

void AppendDigest(std::string& skeleton, std::string_view stored_value) {
  std::array<char, kDigestBytes> digest{};
  StoreDigest(digest.data(), stored_value);
  skeleton.append(digest.data(), digest.size());
}

std::optional<std::string_view> SkeletonOf(std::string_view block, SymbolTally* tally) {
  thread_local std::string scratch(kMaxKeyColumnBytes + kStrideBytes, '\0');
  static_assert(kDigestBytes + Totals::kBytes <= kStrideBytes);
  char* const start = scratch.data();
  std::size_t size = 0;
  std::uint64_t key_bytes = 0;
  std::uint64_t value_bytes = 0;
  const Bytes entries(nullptr, block);
  Decoder decoder(entries);
  while (!decoder.rest().empty()) {
    const std::string_view entry = decoder.rest();
    const CodedKey key = CodedKey::Take(decoder);
    const bool has_value = key.kind != EntryKind::kTombstone;
    const StoredValue value = has_value ? StoredValue::Take(decoder) : StoredValue{};
    const std::size_t head_bytes = entry.size() - decoder.rest().size() - value.bytes.size();
    if (decoder.failed() || size + head_bytes > kMaxKeyColumnBytes) return std::nullopt;
    if (head_bytes <= kStrideBytes && entry.size() >= kStrideBytes) {
      std::memcpy(start + size, entry.data(), kStrideBytes);
    } else {
      entry.copy(start + size, head_bytes);
    }
    size += head_bytes;
    key_bytes += key.shared + key.suffix.size();
    if (!has_value) continue;
    StoreDigest(start + size, value.bytes);
    size += kDigestBytes;
    value_bytes += key.value_bytes;
    if (tally != nullptr && value.symbols) tally->Add(value.bytes);
  }
  if (key_bytes > kMaxKeyColumnBytes || value_bytes > kMaxValueBytes) return std::nullopt;
  boost::endian::store_little_u64(Unsigned(start + size), (value_bytes << 32) | key_bytes);
  return std::string_view(start, size + Totals::kBytes);
}

Result<std::string_view> VerifyLoose(const Extent& extent, std::string_view block,
                                     SymbolTally* tally) {
  const std::optional<std::string_view> skeleton = SkeletonOf(block, tally);
  if (!skeleton) return Damaged("a malformed block", extent.offset);
  NEAP_TRY(Verify(extent, *skeleton));
  return *skeleton;
}

ValueCoder::ValueCoder(const Style& style) {
  if (style.compression != Compression::kNone) lz4_.emplace();
  if (style.symbols) symbols_ = std::make_unique<SymbolCoder>(*style.symbols);
}

StoredValue ValueCoder::Code(std::string_view raw) {
  // Readers pay for decoding at every miss, so it has to save an eighth.
  const auto better = [&](std::string_view coded, const StoredValue& best) {
    return coded.size() < std::min(best.bytes.size(), raw.size() - (raw.size() / 8));
  };
  StoredValue best{raw};
  if (symbols_) {
    if (const std::string_view codes = symbols_->Code(raw, codes_); better(codes, best)) {
      best = {codes, true};
    }
    if (raw.size() <= kShortValueBytes && best.bytes.size() <= raw.size() * 3 / 5) return best;
  }
  if (lz4_ && raw.size() >= kLeastLz4Bytes) {
    if (const std::string_view packed = lz4_->Compress(raw); better(packed, best)) best = {packed};
  }
  return best;
}

}  // namespace neap::table
