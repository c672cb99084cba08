// engine/writes.h: a transaction's writes, as the log and the memtable both hold them
// (docs/formats/writes.md). Encoded writes may be joined end to end.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/gradual.h"
#include "base/ids.h"
#include "base/result.h"
#include "table/entry.h"
#include "table/range_set.h"

namespace neap::engine {

// It points into the encoded bytes.
struct Write {
  FamilyIndex family = 0;
  table::Entry entry;
  // A range delete is a tombstone for its first key, with these two.
  bool deletes_range = false;
  std::optional<std::string_view> end;
  // The entry's value is a patch, for the value that the last write to its key left.
  bool patches = false;
};

// The most that a write's numbers take.
inline constexpr std::size_t kWriteOverheadBytes = 24;

void AppendWrite(std::string& out, FamilyIndex family, const table::Entry& entry);
void AppendWrite(std::string& out, FamilyIndex family, const table::KeyRange& deleted);
// From format 6. The entry's value is the patch.
void AppendPatch(std::string& out, FamilyIndex family, const table::Entry& entry);
// Makes a put of a value where it lies, by encoding the rest just before `value`, which is the
// entry's. There must be room for the key and the overhead.
std::string_view EncodeAround(char* value, FamilyIndex family, const table::Entry& entry);
// For a large value, which is the pieces end to end, whatever the entry has.
Task<> AppendWriteGradually(std::string& out, FamilyIndex family, table::Entry entry,
                            std::span<const std::string_view> pieces, const Breather& breathe);

// In place. An expiry whose encoding would grow is left alone.
void PutOffExpiries(std::string& writes, std::chrono::milliseconds delay,
                    absl::FunctionRef<bool(table::Expiry)> chosen);

// Whether a transaction on a database with that many families could have made these writes.
[[nodiscard]] Result<> CheckWrites(std::string_view writes, std::size_t families);

// Removes the first write from `rest`, which AppendWrite made or CheckWrites passed.
[[nodiscard]] Write TakeWrite(std::string_view& rest);

// A transaction may have millions of writes. The loop takes in this many at a time.
inline constexpr std::size_t kWritesAtOnce = 16'384;
// Removes up to `count` writes from the start of `rest`.
[[nodiscard]] std::string_view TakeWrites(std::string_view& rest,
                                          std::size_t count = kWritesAtOnce);

// As EntryOf(write).key, but quicker.
[[nodiscard]] std::string_view KeyOf(std::string_view write);
[[nodiscard]] inline table::Entry EntryOf(std::string_view write) { return TakeWrite(write).entry; }

}  // namespace neap::engine
