// engine/id_walk.h: steps through the collections that have members in a range of the hidden
// family.
//
// It steps from id to id, so a live collection of any size costs one look. It ends however fast new
// collections are made, since it may leave out those that are newer than itself.
#pragma once

#include <cstddef>
#include <functional>
#include <optional>

#include "base/result.h"
#include "base/task.h"
#include "engine/members.h"
#include "engine/transaction.h"

namespace neap::engine {

class IdWalk {
 public:
  // As Transaction::Scan, with a limit of one key.
  using Scan = std::function<Task<Result<Page>>(KeyRange)>;

  IdWalk(const KeyRange& range, Scan scan);

  // Absent at the end.
  Task<Result<std::optional<CollectionId>>> Next();

 private:
  Task<Result<std::optional<CollectionId>>> FirstIn(KeyRange range);
  // Cuts off what lies beyond the greatest id that has a member now. `seen` has been passed.
  Task<Result<>> FindEnd(CollectionId seen);

  KeyRange rest_;
  Scan scan_;
  std::size_t steps_ = 0;
};

}  // namespace neap::engine
