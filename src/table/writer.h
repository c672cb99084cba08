// table/writer.h: makes one run file, as a stream of bytes. It does no I/O and may be used on any
// thread. To build the file in memory, call Take once, after Finish.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/ids.h"
#include "table/entry.h"
#include "table/summary.h"

namespace neap::table {

class Writer {
 public:
  explicit Writer(Compression compression);

  // Keys must increase, and keys and values be within their limits.
  void Add(const Entry& entry);
  // Ends the file, which may have no entries.
  Counts Finish(const RangeSet& deleted = {});

  // The file's next bytes. They become ready a few hundred KiB at a time.
  [[nodiscard]] std::string Take();
  [[nodiscard]] std::size_t ready_bytes() const;
  // The file so far, taken or not, without the block being filled.
  [[nodiscard]] std::uint64_t size_bytes() const;
};

}  // namespace neap::table
