// table/origin.h: where a compaction's output came from, as far as it repeats the inputs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "table/format.h"

namespace neap::table {

// A byte of a job's inputs, which are numbered from zero through all of its slices.
struct Place {
  std::uint32_t input = 0;
  std::uint32_t window = 0;  // Which of the sweep's reads brought it.
  std::uint64_t offset = 0;

  [[nodiscard]] Place After(std::uint64_t bytes) const { return {input, window, offset + bytes}; }
};

// The `size` bytes of output at `at` are the same as those at `from`.
struct Loan {
  std::size_t at = 0;
  std::size_t size = 0;
  Place from;
};

// Fewer bytes are quicker to send than to look up.
inline constexpr std::size_t kLeastLoanBytes = 128;

inline void NoteLoan(std::vector<Loan>& loans, std::size_t at, std::size_t size, Place from) {
  if (size >= kLeastLoanBytes) loans.emplace_back() = {at, size, from};
}

// One step of an LZ4 block. It yields literal bytes from `begin`, and then from `match` up to `end`
// it repeats those `distance` before.
struct Sequence {
  std::uint32_t stored_at = 0;
  std::uint32_t begin = 0;
  std::uint32_t match = 0;
  std::uint32_t end = 0;
  std::uint32_t distance = 0;
};

// The values of one input block, as they are stored.
class Origin {
 public:
  // `stored` is at `place`, and has been decompressed without fault.
  Origin(Compression compression, Bytes stored, Place place);

  [[nodiscard]] Compression compression() const { return compression_; }
  [[nodiscard]] const Bytes& stored() const { return stored_; }
  [[nodiscard]] const Place& place() const { return place_; }

  // Whether it is LZ4, with matches sparse enough to be worth reusing. Mending a match costs about
  // what finding it does; the saving is in the bytes between.
  [[nodiscard]] bool spliceable() const { return !sequences_.empty(); }
  // Of a spliceable origin, the first sequence that ends after `at`, which never goes back. The
  // last sequence has its `match` at the end of the values, and an `end` beyond any.
  [[nodiscard]] const Sequence* Seek(std::size_t at) {
    while (sequences_[sought_].end <= at) ++sought_;
    return &sequences_[sought_];
  }

 private:
  Compression compression_;
  Bytes stored_;
  Place place_;
  std::vector<Sequence> sequences_;
  std::size_t sought_ = 0;
};

// The `size` bytes at `to` in a new block's values were at `from` in the origin's.
struct Stretch {
  Origin* origin = nullptr;
  std::size_t from = 0;
  std::size_t to = 0;
  std::size_t size = 0;
};

}  // namespace neap::table
