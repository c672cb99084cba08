// engine/accesses.h: the keys that are read and written while a slow write is under way. They tell
// whether anybody has passed it: see engine/verdict.h.
//
// It keeps hashes, and only while there is such a write. When in doubt it says that one was passed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <string_view>

#include "base/task.h"
#include "engine/memtable.h"
#include "io/runtime.h"

namespace neap::engine {

class Accesses {
 public:
  // A transaction that may write, from its start until it is logged or given up.
  class Writer : public internal::Linked {
   public:
    Writer(Accesses& accesses, Uptime began);
    Writer(const Writer&) = delete;
    Writer& operator=(const Writer&) = delete;
    ~Writer();

   private:
    friend Accesses;

    Accesses& accesses_;
    Uptime began_;
  };

  Accesses(const io::Runtime& runtime, const Memtables& memtables)
      : runtime_(runtime), memtables_(memtables) {}

  [[nodiscard]] bool has_writers() const { return !writers_.empty(); }
  // Whether an access now could pass some writer. Otherwise none need be noted.
  [[nodiscard]] bool wanted() const;

  void NoteKey(FamilyIndex family, std::uint32_t hash);
  void NoteFamily(FamilyIndex family);
  void NoteWrites(std::string_view writes, FamilyIndex hidden);

  // Whether any of these keys has been accessed over a moment after a Writer `began`.
  [[nodiscard]] bool Passed(std::string_view writes, FamilyIndex hidden, Uptime began) const;

 private:
  const io::Runtime& runtime_;
  const Memtables& memtables_;
  internal::LinkedList<Writer> writers_;  // Oldest first.

  // When each was last accessed.
  absl::flat_hash_map<std::uint64_t, Uptime> keys_;
  std::map<FamilyIndex, Uptime> families_;
  Uptime everything_ = Uptime::min();
  Uptime anything_ = Uptime::min();
};

}  // namespace neap::engine
