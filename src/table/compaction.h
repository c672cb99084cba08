// table/compaction.h: joins runs, streaming them in and out in bounded memory.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "io/runtime.h"
#include "table/patch.h"
#include "table/plan.h"
#include "table/source.h"
#include "table/summary.h"

namespace neap::table {

struct Input {
  std::shared_ptr<Source> source;
  std::uint64_t checksum = 0;  // Checksum() of all its bytes.
  Skimmer skimmer;  // If set, untouched sections are not fetched, and leave holes in the output.
};

// The next bytes of the output files, which come one after the other.
struct Piece {
  struct End {
    std::uint64_t checksum = 0;  // Of the whole file, less its holes.
    Counts counts;
  };

  std::variant<Bytes, Patch> content;
  std::optional<End> end;      // In a file's last piece.
  std::size_t size_bytes = 0;  // Once it is patched and its holes are filled.
  std::vector<Hole> holes;     // In order. Only with a patch.
};

// Where a compaction's input is metered and its output goes. Either call may wait.
class Outlet {
 public:
  // Each byte of the inputs is counted here once, before it is used.
  virtual Task<> Pace(std::size_t input_bytes) = 0;
  // The time that a step took, with its wait for a thread.
  virtual void OnComputed(Duration /*time*/) {}
  virtual Task<Result<>> Write(Piece piece) = 0;
  [[nodiscard]] virtual bool takes_patches() const = 0;

 protected:
  ~Outlet() = default;
};

// `slices` has each slice's runs, newest first. It keeps one of the runtime's background threads
// busy. The output is sound only if it succeeds, since the inputs' checksums are known last.
Task<Result<>> Compact(io::Runtime& runtime, Plan plan, std::vector<std::vector<Input>> slices,
                       Outlet& outlet);

}  // namespace neap::table
