// engine/gaps.h: stretches of keys that scans have found to be all dead, so that later scans can
// step over them.
//
// A gap is a fact about the database and not about its files, so flushes and jobs leave it true.
// Only a put ends it. It is kept in memory alone, and a new primary learns it again.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "table/entry.h"

namespace neap::engine {

struct Gap {
  std::string end;  // Excluded.
  // Whoever relies on it has read the log this far, and has found keys expired up to this time.
  LogIndex index = 0;
  std::optional<table::Expiry> last_expired;
};

class Gaps {
 public:
  // It joins any that it touches.
  void Add(FamilyIndex family, std::string start, Gap gap);
  // The one that has the key, or null. It is valid until the next change.
  [[nodiscard]] const Gap* Find(FamilyIndex family, std::string_view key);
  // Call with each entry of writes as it is logged.
  void OnWrites(std::string_view writes);

 private:
  struct Kept {
    Gap gap;
    std::uint64_t used = 0;
  };
  using Start = std::pair<FamilyIndex, std::string>;
  struct Less {
    using is_transparent = void;
    using View = std::pair<FamilyIndex, std::string_view>;
    bool operator()(View left, View right) const { return left < right; }
  };
  using Map = std::map<Start, Kept, Less>;

  [[nodiscard]] Map::iterator Holding(FamilyIndex family, std::string_view key);
  void Insert(Start start, Kept kept);

  Map gaps_;  // No two overlap.
  std::uint64_t uses_ = 0;
};

}  // namespace neap::engine
