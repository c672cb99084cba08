// table/block.h: a decoded block of entries.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>

#include "base/bytes.h"
#include "table/entry.h"
#include "table/format.h"
#include "table/loose.h"

namespace neap::table {

class Block {
 public:
  // What it was decoded from. A skeleton's entries have empty values.
  enum class Form : std::uint8_t { kPacked, kLoose, kSkeleton };

  // These check their bytes against `line`, the index line that points to the block, and keep none
  // of them. Whether its keys are those of the line is for the caller to check.
  static Result<std::shared_ptr<const Block>> Decode(const Child& line, const Bytes& stored,
                                                     const Style& style);
  // As Decode, but it may leave the values out.
  static Result<std::shared_ptr<const Block>> DecodeKeys(const Child& line, const Bytes& stored,
                                                         const Style& style);
  static Result<std::shared_ptr<const Block>> DecodeSkeleton(const Child& line,
                                                             std::string_view skeleton);

  [[nodiscard]] Form form() const { return form_; }
  // At least one.
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::string_view key(std::size_t at) const { return keys(at, at + 1); }
  [[nodiscard]] EntryKind kind(std::size_t at) const { return items_[at].kind; }
  [[nodiscard]] Entry entry(std::size_t at) const;
  // Asks for all the memory that From may touch at once, rather than a miss at a time.
  void Prefetch() const;
  // The first entry at or after `wanted`, or size().
  [[nodiscard]] std::size_t From(std::string_view wanted) const;
  // The same, but quicker for a key that lies a little way after the entry `at`.
  [[nodiscard]] std::size_t Onward(std::size_t at, std::string_view wanted) const;

  // Parts of its columns, for the entries from `from` up to `to`.
  [[nodiscard]] std::string_view keys(std::size_t from, std::size_t to) const {
    return {keys_ + items_[from].key, keys_ + items_[to].key};
  }
  // Unless it is packed, these are a part of its skeleton.
  [[nodiscard]] std::string_view coded_keys(std::size_t from, std::size_t to) const {
    return {coded_keys_ + items_[from].coded_key, coded_keys_ + items_[to].coded_key};
  }
  [[nodiscard]] std::string_view values(std::size_t from, std::size_t to) const {
    return {values_ + items_[from].value, values_ + items_[to].value};
  }

  [[nodiscard]] Totals totals(std::size_t from, std::size_t to) const {
    return {items_[to].key - items_[from].key, items_[to].value - items_[from].value};
  }
  // Where a skeleton's entry starts in the stored block.
  [[nodiscard]] std::size_t stored_offset(std::size_t at) const { return items_[at].stored; }

  [[nodiscard]] std::size_t memory_bytes() const { return memory_bytes_; }

 private:
  // Where an entry starts in each column. One more marks their ends.
  struct Item {
    std::uint32_t key;
    std::uint32_t value;
    std::uint32_t stored;  // In a skeleton.
    std::uint32_t coded_key : 24;
    EntryKind kind : 7;
    bool typed : 1;
  };
  static_assert(sizeof(Item) == 16 && kMaxKeyColumnBytes < (1 << 24));

  // Where the values are that a skeleton leaves out.
  struct LooseValues {
    std::string_view block;
    const Style* style = nullptr;
  };

  [[nodiscard]] bool Unpack(const Child& line, const Bytes& stored);
  template <Form Into>
  [[nodiscard]] bool TakeSkeleton(const Child& line, std::string_view skeleton, LooseValues loose);
  [[nodiscard]] bool Allocate(std::size_t entries, const Totals& totals, std::size_t coded_bytes);
  template <Form Into>
  [[nodiscard]] bool Expand(const Child& line, const Totals& totals, std::size_t coded_bytes,
                            LooseValues loose);

  Form form_ = Form::kPacked;
  std::size_t size_ = 0;
  std::size_t prefix_bytes_ = 0;  // Shared by all of its keys.
  std::size_t memory_bytes_ = 0;
  std::unique_ptr<Item[]> items_;  // NOLINT(*-c-arrays): not cleared, unlike a vector
  std::unique_ptr<char[]> bytes_;  // NOLINT(*-c-arrays): likewise. It holds the three below.
  char* keys_ = nullptr;
  char* coded_keys_ = nullptr;
  char* values_ = nullptr;
};

}  // namespace neap::table
