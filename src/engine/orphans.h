// engine/orphans.h: deletes the members whose collection's key has gone, or holds something else.
//
// SET, DELRANGE and expiry end a collection without looking at it. Its members lie in other slices,
// and a rewrite of those would keep them. So they are looked for before each such rewrite, which
// then purges only through the time when the search began.
//
// An id's first entry names its key. If a salvage has given that entry up, the members may well be
// alive. Every family is then searched for a head that names the id, and the entry is put back.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "engine/context.h"
#include "engine/engine.h"
#include "engine/id_walk.h"
#include "engine/members.h"
#include "engine/memtable.h"
#include "engine/tree.h"

namespace neap::engine {

class Orphans {
 public:
  using Transact = std::function<Task<Result<LogIndex>>(Engine::Body)>;

  struct Reaped {
    Instant through;     // None is left of a collection that ended before this.
    Duration in_slices;  // The part of the search that smaller slices would have shortened.
  };

  Orphans(const Context& context, const Memtables& memtables, Tree& tree, Transact transact)
      : context_(context), memtables_(memtables), tree_(tree), transact_(std::move(transact)) {}

  // Logs the deletion of each orphan that has a key in these slices of the hidden family, or could
  // come to.
  Task<Result<Reaped>> Reap(std::vector<SliceRef> slices);
  // When the collection that has this key of the hidden family ends, if nothing more is written.
  // Expiry::min() if it has ended, and Expiry::max() if that is not known. One that is safe in
  // another partition ends at `foreign_end`.
  Task<Result<Expiry>> EndOf(std::string_view key, Expiry foreign_end);

 private:
  using Ids = std::set<CollectionId>;
  using Name = std::pair<FamilyIndex, std::string>;

  // Returns when its search began, which is after the call.
  Task<Result<Instant>> ReapUnflushed();
  Task<Result<>> JudgeAll(IdWalk walk);
  // Adds those that have ended to `ended`. It only reads, so it waits for no writer.
  Task<Result<>> Judge(Ids ids, Ids& ended);
  Task<Result<>> Delete(Ids ended);
  // Absent if the id has no first entry.
  Task<Result<std::optional<Expiry>>> EndOf(Transaction& transaction, CollectionId id,
                                            Expiry foreign_end = Expiry::min()) const;
  [[nodiscard]] IdWalk Walk(const KeyRange& range);
  // These two are an IdWalk::Scan.
  Task<Result<Page>> ScanMembers(KeyRange range, std::size_t limit);
  Task<Result<Page>> ScanUnflushed(const Memtable& memtable, KeyRange range, std::size_t limit);
  // Gives each ownerless id its first entry back, or deletes its members if no head names it.
  Task<Result<>> Reunite();
  Task<Result<std::map<CollectionId, Name>>> FindHeads(const Ids& ids);

  const Context& context_;
  const Memtables& memtables_;
  Tree& tree_;
  Transact transact_;
  Ids ownerless_;           // They have members, and no first entry.
  Semaphore reuniting_{1};  // One search of the database serves all the rewrites that wait for it.
  // So does one search of the memtables.
  Semaphore in_memtables_{1};
  std::uint64_t searches_begun_ = 0;
  std::size_t last_whole_search_slots_ = 0;
  std::uint64_t last_whole_search_ = 0;
  Instant last_whole_search_began_{};
};

}  // namespace neap::engine
