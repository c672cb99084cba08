// table/skim.h: whoever holds a compaction's input reads all of it, and passes on what is needed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/checksum.h"
#include "io/runtime.h"
#include "table/format.h"
#include "table/source.h"

namespace neap::table {

enum class Depth : std::uint8_t {
  kIndex,  // Only the index pages, end to end.
  kKeys,   // Each index page, and then the skeleton of each of its blocks, as a string.
  kAll,
};

// The next bytes of a file: whole sections, or a part of what follows the last.
struct Stride {
  std::uint64_t offset = 0;
  std::size_t size_bytes = 0;
  Depth depth = Depth::kAll;
  std::vector<Extent> pages;  // Of its sections, unless it is wanted whole.
};

// A section can end with the largest value, and its page have the longest keys.
inline constexpr std::size_t kMaxStrideBytes = 3 * kMaxValueBytes;

// Calls go through the file in order, and may overlap. The last fails unless the whole has the
// checksum on record.
using Skim = std::function<Task<Result<Bytes>>(Stride)>;

// The holder's end of a Skim. It checks whatever it is asked for.
class Skimmer {
 public:
  Skimmer(io::Runtime& runtime, std::shared_ptr<Source> source, std::uint64_t checksum)
      : runtime_(runtime), source_(std::move(source)), checksum_(checksum) {}

  Task<Result<Bytes>> Next(Stride stride);

 private:
  io::Runtime& runtime_;
  std::shared_ptr<Source> source_;
  std::uint64_t checksum_;
  std::uint64_t asked_bytes_ = 0;
  Semaphore turn_{1};
  bool failed_ = false;
  RunningChecksum read_checksum_;
};

}  // namespace neap::table
