// replication/entries.h: a log's entries in memory, in chunks that never change once they are full.
//
// A memtable's worth is a few hundred thousand. In chunks they can be copied for a checkpoint, or
// dropped after a flush, without holding up the loop.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace neap::replication {

// See replication/parts.h.
enum class Part : std::uint8_t { kWhole, kLeading, kLast };

struct Entry {
  static constexpr std::size_t kFieldsInV1 = 4;
  static constexpr std::size_t kFieldsInV6 = 5;

  std::uint64_t epoch = 0;
  Instant time{};
  bool is_edit = false;
  Bytes body;  // An encoded engine::Edit, or the engine's writes. If empty, only the time counts.
  Part part = Part::kWhole;
  Bytes result;  // Of the write that it completes, if that must last: see kept_results.h.

  [[nodiscard]] bool has_writes() const { return !is_edit && !body.empty(); }
};

[[nodiscard]] std::size_t MemoryBytes(const Entry& entry);
[[nodiscard]] std::size_t SumMemoryBytes(std::span<const Entry> entries);

// A copy shares the full chunks, and may be read and destroyed on another thread.
class Entries {
 public:
  static constexpr std::size_t kChunkEntries = 256;
  // Keeps entries that have been dropped, for the caller to free when it suits.
  using Dropped = std::vector<std::shared_ptr<const void>>;

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::size_t memory_bytes() const { return memory_bytes_; }
  // Of those from `index` on.
  [[nodiscard]] std::size_t BytesFrom(std::size_t index) const;
  [[nodiscard]] const Entry& operator[](std::size_t index) const;
  [[nodiscard]] const Entry& back() const { return (*this)[size_ - 1]; }

  void Append(Entry entry);
  void Truncate(std::size_t size);
  Dropped DropFront(std::size_t count);

 private:
  struct Chunk {
    std::shared_ptr<const std::vector<Entry>> entries;
    std::size_t memory_bytes = 0;
  };

  [[nodiscard]] static Chunk Seal(std::vector<Entry> entries);

  std::vector<Chunk> chunks_;  // All but the first have kChunkEntries.
  std::vector<Entry> tail_;
  std::size_t size_ = 0;
  std::size_t memory_bytes_ = 0;
};

}  // namespace neap::replication
