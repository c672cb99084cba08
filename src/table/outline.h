// table/outline.h: the first step in reading a run file, and the reads that every step uses.
#pragma once

#include <cstddef>
#include <cstdint>

#include "io/runtime.h"
#include "table/format.h"
#include "table/source.h"
#include "table/summary.h"

namespace neap::table {

// The decoded end of a file.
struct Outline {
  Summary summary;
  Style style;
  Extent root;
  bool small_blocks = false;

  [[nodiscard]] bool has_entries() const { return root.size_bytes > 0; }
  // It points into this outline.
  [[nodiscard]] Child root_line() const { return {summary.first_key, summary.last_key, root}; }
};

// Given a runtime, it decodes a large one on another thread.
Task<Result<Outline>> ReadOutline(Source& source, io::Runtime* runtime = nullptr);

// A short read is damage.
Task<Result<Bytes>> ReadExactly(Source& source, std::uint64_t offset, std::size_t size,
                                io::Lane lane);

// Returns `result`, from checking bytes of `source`, after telling the source of any failure.
template <class T>
Result<T> Reported(Source& source, Result<T> result) {
  if (!result) source.ReportDamage();
  return result;
}

}  // namespace neap::table
