// table/compaction.h: joins runs, streaming them in and out in bounded memory.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "io/runtime.h"
#include "table/piece.h"
#include "table/plan.h"
#include "table/skim.h"
#include "table/source.h"
#include "table/summary.h"

namespace neap::table {

struct Input {
  std::shared_ptr<Source> source;
  std::uint64_t checksum = 0;  // Checksum() of all its bytes.
  Skim skim;                   // Set if the source's holder can do that. Otherwise it is done here.
};

// Where a compaction's input is metered and its output goes. Its calls may wait.
class Outlet {
 public:
  // Each byte of the inputs is counted here once, before it is used.
  virtual Task<> Pace(std::size_t input_bytes) = 0;
  // The time that a step took, with its wait for a thread.
  virtual void OnComputed(Duration /*time*/) {}
  virtual Task<Result<>> Write(Piece piece) = 0;
  // Of the symbols that the pieces since the last call sought, those that any of them uses.
  virtual Task<Result<SymbolSet>> TakeFoundSymbols() = 0;

 protected:
  ~Outlet() = default;
};

// A file's root is read whole, and sent in one message. Long keys make it up to a thirty-second of
// the file, so a rewrite ends a slice when it has grown to this, whatever the slice size.
inline constexpr std::size_t kFullRootBytes = 128 * kMiB;

// `slices` has each slice's runs, newest first. It keeps one of the runtime's background threads
// busy. The output is sound only if it succeeds, since the inputs' checksums are known last.
Task<Result<>> Compact(io::Runtime& runtime, Plan plan, std::vector<std::vector<Input>> slices,
                       Outlet& outlet, std::size_t full_root_bytes = kFullRootBytes);

}  // namespace neap::table
