// engine/orphans.h: deletes the members whose collection's key has gone, or holds something else.
//
// SET, DELRANGE and expiry end a collection without looking at it. Its members lie in other slices,
// and a rewrite of those would keep them. So they are looked for before each such rewrite, which
// then purges only through the time when the search began.
#pragma once

#include <functional>
#include <set>
#include <string_view>
#include <vector>

#include "engine/context.h"
#include "engine/engine.h"
#include "engine/members.h"
#include "engine/memtable.h"
#include "engine/tree.h"

namespace neap::engine {

class Orphans {
 public:
  using Transact = std::function<Task<Result<LogIndex>>(Engine::Body)>;

  Orphans(const Context& context, const Memtables& memtables, Tree& tree, Transact transact)
      : context_(context), memtables_(memtables), tree_(tree), transact_(std::move(transact)) {}

  // Logs the deletion of each orphan that has a key in these slices of the hidden family, or could
  // come to. Returns a time: none is left of a collection that ended before then.
  Task<Result<Instant>> Reap(std::vector<SliceRef> slices);
  // When the collection that has this key of the hidden family ends, if nothing more is written.
  // Expiry::min() if it has ended.
  Task<Result<Expiry>> EndOf(std::string_view key);

 private:
  using Ids = std::set<CollectionId>;

  Task<Result<>> ReapUnflushed(std::shared_ptr<Memtable> memtable);
  Task<Result<>> ReapWithin(KeyRange range);
  // Judges them in one transaction, once there are `at_least`, and forgets them.
  Task<Result<>> Judge(Ids& ids, std::size_t at_least);
  Task<Result<Expiry>> EndOf(Transaction& transaction, CollectionId id) const;

  const Context& context_;
  const Memtables& memtables_;
  Tree& tree_;
  Transact transact_;
};

}  // namespace neap::engine
