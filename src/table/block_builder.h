// table/block_builder.h: gathers entries into one block, of either layout.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "files/patch.h"
#include "table/block.h"
#include "table/format.h"
#include "table/loose.h"

namespace neap::table {

class BlockBuilder {
 public:
  explicit BlockBuilder(Style style);

  // What entries count for against a block's size.
  [[nodiscard]] static std::size_t Weight(const Totals& totals, std::size_t entries) {
    return (entries * kEntryWeight) + totals.whole_key_bytes + totals.value_bytes;
  }
  [[nodiscard]] static std::size_t Weight(const Entry& entry) {
    return kEntryWeight + entry.key.size() + entry.value.size();
  }

  void Add(const Entry& entry);
  // As Add for each of the block's entries from `from` up to `to`. Those of a skeleton must be in
  // this builder's style, and are borrowed from the stored block, which begins at `place`.
  void Copy(const Block& block, std::size_t from, std::size_t to, files::Place place = {});

  // Appends the block to `out`, and returns its line, without the offset. The line is valid until
  // the next call. The builder is then empty.
  Child Seal(files::PatchBuilder& out);
  // The block as a reader would have it. It must have borrowed nothing.
  [[nodiscard]] std::shared_ptr<const Block> SealDecoded();

  [[nodiscard]] const Style& style() const { return style_; }
  // The symbols of the values that it has coded itself, in any block.
  [[nodiscard]] const SymbolTally& spelt() const { return spelt_; }
  [[nodiscard]] bool empty() const { return hashes_.empty(); }
  [[nodiscard]] std::size_t weight() const { return Weight(totals_, hashes_.size()); }

 private:
  static constexpr std::size_t kEntryWeight = 4;

  // The stored bytes at `from` come after this many of the block's own.
  struct Loan {
    std::size_t after = 0;
    files::Place from;
    std::size_t size = 0;
  };

  // `coded` gives all but the key itself. Returns what it appended to `keys_`.
  std::string_view AddKey(std::string_view key, CodedKey coded);
  void Borrow(const Block& block, std::size_t from, std::size_t to, files::Place place);
  void Tally(const Entry& entry);
  void SealPacked(files::PatchBuilder& out);
  void SealLoose(files::PatchBuilder& out);

  Style style_;
  std::string keys_;    // The column of keys, or the skeleton.
  std::string values_;  // The column of values, or all of a loose block that is not borrowed.
  std::vector<Loan> loans_;
  Totals totals_;
  std::vector<std::uint64_t> hashes_;

  Child line_;
  std::string first_key_;
  std::string last_key_;
  std::string filter_;

  std::optional<ValueCoder> coder_;  // If it is loose.
  SymbolTally spelt_;
  std::string keys_scratch_;
  std::string values_scratch_;
  std::string block_scratch_;
};

}  // namespace neap::table
