// archive/salvage_entry.h: the entry at which a salvage ends the archive's log.
#pragma once

#include "collections/collection.h"
#include "engine/writes.h"
#include "replication/history.h"

namespace neap::archive {

// A salvage takes keys away with no write, so later writes don't fit an earlier snapshot. It logs
// such an entry before each of its steps, and after the last.
[[nodiscard]] inline bool IsOfSalvage(const replication::Entry& entry, FamilyIndex hidden) {
  constexpr std::size_t kMostBytes = engine::kWriteOverheadBytes + collections::kUnmendedKey.size();
  if (entry.part != replication::Part::kWhole || entry.body.size() > kMostBytes) return false;
  std::string_view writes = entry.body.view();
  const engine::Write first = engine::TakeWrite(writes);
  return first.family == hidden && first.entry.key == collections::kUnmendedKey;
}

}  // namespace neap::archive
