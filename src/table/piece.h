// table/piece.h: a part of a compaction's output, and how its host makes sure of it.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "files/patch.h"
#include "table/summary.h"
#include "table/symbols.h"

namespace neap::table {

// The next bytes of the output files, which come one after the other.
struct Piece {
  // A block, an index page or some such.
  struct Part {
    std::uint32_t size_bytes = 0;
    std::uint64_t checksum = 0;
    bool loose = false;
  };
  struct End {
    std::uint64_t unused = 0;  // Version 0.5 expects a field here.
    Counts counts;
  };

  files::Patch patch;
  std::vector<Part> parts;  // They cover all that the patch makes.
  SymbolSet sought;  // Those that the worker would like to hear of, if a value here uses them.
  std::optional<End> end;  // In a file's last piece.
};

struct Assembled {
  Bytes bytes;
  std::uint64_t checksum = 0;
  SymbolSet found;
};

// Applies the patch to the bytes of its excerpts, and checks every byte of the result. Fails with
// kDamaged if the patch copied the wrong bytes, or an input is damaged.
[[nodiscard]] Result<Assembled> Assemble(const Piece& piece, std::span<const Bytes> excerpts,
                                         std::uint64_t file_offset);

}  // namespace neap::table
