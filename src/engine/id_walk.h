// engine/id_walk.h: steps through the collections that have members in a range of the hidden
// family.
//
// A live collection of any size costs one look at most, and small ones share theirs. It ends
// however fast new collections are made, since it may leave out those that are newer than itself.
#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <set>

#include "base/result.h"
#include "base/task.h"
#include "engine/members.h"
#include "engine/transaction.h"

namespace neap::engine {

class IdWalk {
 public:
  // As Transaction::Scan.
  using Scan = std::function<Task<Result<Page>>(KeyRange, std::size_t limit)>;

  IdWalk(const KeyRange& range, Scan scan);

  // Absent at the end.
  Task<Result<std::optional<CollectionId>>> Next();

 private:
  using Ids = std::set<CollectionId>;

  // Those of the first few members in the range. Empty only if it has none.
  Task<Result<Ids>> FirstIn(KeyRange range, std::size_t keys);
  // Cuts off what lies beyond the greatest id that has a member now. `seen` has been passed.
  Task<Result<>> FindEnd(CollectionId seen);

  KeyRange rest_;
  Scan scan_;
  Ids found_;  // Before `rest_`, and yet to be given out.
  std::size_t last_found_ = 1;
  std::size_t looks_ = 0;
};

}  // namespace neap::engine
