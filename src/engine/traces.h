// engine/traces.h: notes in the hidden family that a collection with a short life was put.
//
// Files drop what has expired. So a blocked client that has lost its place, through a failover or a
// stall, could not otherwise tell such a push from none. A trace holds no key's name, but only
// 32 bits of its hash.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"
#include "table/entry.h"

namespace neap::engine {

// A client that has not looked for this long may have missed a push that left no trace.
inline constexpr Duration kLongestTracedLife = 1min;

// Those that one transaction leaves.
class Traces {
 public:
  void NotePut(FamilyIndex family, const table::Entry& entry, Instant now) {
    if (entry.typed && entry.expiry) NoteExpiring(family, entry, now);
  }
  [[nodiscard]] bool empty() const { return hashes_.empty(); }
  // As it is logged.
  void AppendTo(std::string& writes, FamilyIndex hidden, Instant now);

  [[nodiscard]] static std::string KeyOf(FamilyIndex family, std::string_view key);
  // Whether the trace with this expiry may have been left during a wait.
  [[nodiscard]] static bool LeftSince(table::Expiry expiry, Instant since, Instant now);

 private:
  void NoteExpiring(FamilyIndex family, const table::Entry& entry, Instant now);

  std::set<std::uint32_t> hashes_;
};

}  // namespace neap::engine
