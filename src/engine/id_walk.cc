#include "engine/id_walk.h"

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <utility>

namespace neap::engine {
namespace {

// Finding the end takes up to a look for each bit of an id. A short walk is spared that.
constexpr std::size_t kLooksWithNoEnd = 16;
// A look costs a block of each run. It takes this many keys for each id that the last one found.
constexpr std::size_t kKeysPerId = 16;
constexpr std::size_t kMostKeys = 256;

}  // namespace

IdWalk::IdWalk(const KeyRange& range, Scan scan) : rest_(AllMembers()), scan_(std::move(scan)) {
  rest_.start = std::max(rest_.start, range.start);
  if (range.end) rest_.end = std::min(rest_.end, range.end);
}

Task<Result<std::optional<CollectionId>>> IdWalk::Next() {
  if (found_.empty()) {
    NEAP_CO_LET(found_, co_await FirstIn(rest_, std::min(kKeysPerId * last_found_, kMostKeys)));
    if (found_.empty()) co_return std::nullopt;
    last_found_ = found_.size();
    rest_.start = *MembersOf(*found_.rbegin()).end;
    if (++looks_ == kLooksWithNoEnd) NEAP_CO_TRY(co_await FindEnd(*found_.rbegin()));
  }
  co_return found_.extract(found_.begin()).value();
}

Task<Result<IdWalk::Ids>> IdWalk::FirstIn(KeyRange range, std::size_t keys) {
  Ids ids;
  while (ids.empty() && !range.empty()) {
    NEAP_CO_LET(Page page, co_await scan_(range, keys));
    for (const Page::Item& item : page.items) {
      if (const std::optional<CollectionId> id = IdOfMember(item.key.view())) ids.insert(*id);
    }
    if (!page.next) break;
    range.start = *std::move(page.next);
  }
  co_return ids;
}

// It bisects, and cuts off only what it has seen to be empty. Ids grow with the time, but the clock
// is no bound for those of a restored database. Nor is a file's last key, which may be no member.
Task<Result<>> IdWalk::FindEnd(CollectionId seen) {
  auto low = static_cast<std::uint64_t>(seen);
  for (std::uint64_t high = UINT64_MAX; low < high;) {
    const std::uint64_t middle = std::midpoint(high, low);  // Rounded up.
    KeyRange upper{PrefixOf(CollectionId{middle}), rest_.end};
    Ids found;
    if (!upper.empty()) {
      NEAP_CO_LET(found, co_await FirstIn(upper, 1));
      if (found.empty()) rest_.end = std::move(upper.start);
    }
    if (!found.empty()) {
      low = middle;
    } else {
      high = middle - 1;
    }
  }
  co_return {};
}

}  // namespace neap::engine
