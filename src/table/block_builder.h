// table/block_builder.h: gathers entries into one block.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "table/block.h"
#include "table/format.h"
#include "table/lz4_splicer.h"

namespace neap::table {

class BlockBuilder {
 public:
  explicit BlockBuilder(Compression compression);

  // What entries count for against a block's size.
  [[nodiscard]] static std::size_t Weight(const Entry& entry) {
    return entry.key.size() + entry.value.size() + kEntryWeight;
  }
  [[nodiscard]] static std::size_t Weight(const Block& block, std::size_t from, std::size_t to) {
    return block.keys(from, to).size() + block.values(from, to).size() +
           ((to - from) * kEntryWeight);
  }
  [[nodiscard]] static std::size_t Weight(const StoredBlock& block, std::size_t entries) {
    return (entries * kEntryWeight) + block.whole_key_bytes + block.values.raw_bytes;
  }

  void Add(const Entry& entry);
  // As Add for each of the block's entries from `from` up to `to`, but they are not coded again.
  void Copy(const Block& block, std::size_t from, std::size_t to,
            const std::shared_ptr<Origin>& origin);

  // Appends the block to `out` and its loans to `loans`, and returns its line, without the extent.
  // The line is valid until the next call. The builder is then empty.
  Child Seal(std::string& out, std::vector<Loan>& loans);

  [[nodiscard]] bool empty() const { return hashes_.empty(); }
  [[nodiscard]] std::size_t weight() const {
    return whole_key_bytes_ + values_.size() + (hashes_.size() * kEntryWeight);
  }

 private:
  static constexpr std::size_t kEntryWeight = 4;

  void AddKey(const Entry& entry);
  void Tally(const Entry& entry);
  [[nodiscard]] StoredBlock::Column PackKeys();
  [[nodiscard]] StoredBlock::Column PackValues();
  [[nodiscard]] std::string_view CompressValues();

  Compression compression_;
  std::string keys_;
  std::string values_;
  std::vector<Stretch> stretches_;
  std::vector<std::shared_ptr<Origin>> origins_;  // Those of the stretches.
  std::optional<std::size_t> copied_to_;  // The entry after the last stretch, if that came last.
  std::size_t whole_key_bytes_ = 0;
  std::vector<std::uint64_t> hashes_;

  Child line_;
  std::string first_key_;
  std::string last_key_;
  std::string filter_;

  Lz4Splicer splicer_;
  std::string keys_scratch_;
  std::string values_scratch_;
  std::vector<Loan> loans_;  // Of the packed values.
};

}  // namespace neap::table
