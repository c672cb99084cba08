// table/loose.h: a loose block, which is its entries end to end, and its skeleton.
//
// The skeleton is the block with a 4-byte digest in place of each value. It is all that a worker
// needs in order to merge, and it is what the block's checksum is of. So a worker can give the
// checksum of a block whose values it never saw, and a value that is copied wrongly fails it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/codec.h"
#include "table/coded_key.h"
#include "table/compression.h"
#include "table/style.h"

namespace neap::table {

inline constexpr std::size_t kDigestBytes = 4;

// What follows the key of an entry that has a value, ahead of the value or its digest.
struct Coding {
  [[nodiscard, gnu::always_inline]] static Coding Take(Decoder& decoder) {
    const auto head = decoder.Take<std::uint32_t>();
    return {head / 2, head % 2 != 0};
  }
  void Put(Encoder& encoder) const { encoder.Put((2 * stored_bytes) + (symbols ? 1 : 0)); }

  std::uint32_t stored_bytes = 0;
  bool symbols = false;  // If not, the value is LZ4 unless it has its own size.
};

struct StoredValue {
  [[nodiscard, gnu::always_inline]] static StoredValue Take(Decoder& decoder) {
    const Coding coding = Coding::Take(decoder);
    return {decoder.TakeBytes(coding.stored_bytes), coding.symbols};
  }

  static constexpr std::size_t kSpareBytes = Symbols::kMaxSymbolBytes;

  // Whether it filled `raw` exactly. It may overwrite kSpareBytes after that.
  [[nodiscard]] bool Decode(const Style& style, std::span<char> raw) const;

  std::string_view bytes;
  bool symbols = false;
};

// A skeleton ends with these, so that it can be decoded in one pass.
struct Totals {
  static constexpr std::size_t kBytes = 8;

  // Removes them. Absent if it is too short.
  [[nodiscard]] static std::optional<Totals> TakeFrom(std::string_view& skeleton);
  void AppendTo(std::string& skeleton) const;

  std::uint32_t whole_key_bytes = 0;
  std::uint32_t value_bytes = 0;
};

void AppendDigest(std::string& skeleton, std::string_view stored_value);

// Absent if the block is malformed. It is valid until this thread's next call. `tally` may be null.
[[nodiscard]] std::optional<std::string_view> SkeletonOf(std::string_view block,
                                                         SymbolTally* tally = nullptr);
// The same, once it has been checked against the line that points to the block.
[[nodiscard]] Result<std::string_view> VerifyLoose(const Extent& extent, std::string_view block,
                                                   SymbolTally* tally = nullptr);

// Gives each value the shortest coding that its style allows.
class ValueCoder {
 public:
  explicit ValueCoder(const Style& style);

  // The result is valid until the next call.
  [[nodiscard]] StoredValue Code(std::string_view raw);

 private:
  std::optional<SmallLz4> lz4_;
  std::unique_ptr<SymbolCoder> symbols_;
  std::string codes_;
};

}  // namespace neap::table
