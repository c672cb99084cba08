// engine/traces.h: notes in the hidden family that a collection with a short life was put.
//
// Files drop what has expired. So a blocked client that has lost its place, through a failover or a
// stall, could not otherwise tell such a push from none. A trace holds no key's name, but only
// 32 bits of its hash, and about how long the life was.
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"
#include "engine/transaction.h"
#include "table/entry.h"

namespace neap::engine {

// Their keys begin with this, and so are the last of the hidden family's.
inline constexpr char kTraceMark = 't';
// A client that has not looked for this long may have missed a push that left no trace.
inline constexpr Duration kLongestTracedLife = 1min;

// Those that one transaction leaves.
class Traces {
 public:
  void NotePut(FamilyIndex family, const table::Entry& entry, Instant now) {
    if (entry.typed && entry.expiry) NoteExpiring(family, entry, now);
  }
  [[nodiscard]] bool empty() const { return keys_.empty(); }
  // As it is logged.
  void AppendTo(std::string& writes, FamilyIndex hidden, Instant now);

  // Whether a collection may have been put at the key after that time, and have expired by now.
  static Task<Result<bool>> MayHaveExpired(Transaction& transaction, FamilyIndex family,
                                           std::string_view key, Instant after);

 private:
  void NoteExpiring(FamilyIndex family, const table::Entry& entry, Instant now);

  std::set<std::string> keys_;
};

}  // namespace neap::engine
