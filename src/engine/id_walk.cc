#include "engine/id_walk.h"

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <utility>

namespace neap::engine {
namespace {

// Finding the end takes up to a look for each bit of an id. A shorter walk is spared that.
constexpr std::size_t kStepsWithNoEnd = 64;

}  // namespace

IdWalk::IdWalk(const KeyRange& range, Scan scan) : rest_(AllMembers()), scan_(std::move(scan)) {
  rest_.start = std::max(rest_.start, range.start);
  if (range.end) rest_.end = std::min(rest_.end, range.end);
}

Task<Result<std::optional<CollectionId>>> IdWalk::Next() {
  NEAP_CO_LET(const std::optional<CollectionId> id, co_await FirstIn(rest_));
  if (!id) co_return id;
  rest_.start = *MembersOf(*id).end;
  if (++steps_ == kStepsWithNoEnd) NEAP_CO_TRY(co_await FindEnd(*id));
  co_return id;
}

Task<Result<std::optional<CollectionId>>> IdWalk::FirstIn(KeyRange range) {
  while (!range.empty()) {
    NEAP_CO_LET(Page page, co_await scan_(range));
    if (!page.items.empty()) {
      const std::string_view key = page.items[0].key.view();
      if (const std::optional<CollectionId> id = IdOfMember(key)) co_return id;
      page.next = std::string(key) + '\0';
    }
    if (!page.next) break;
    range.start = *std::move(page.next);
  }
  co_return std::nullopt;
}

// It bisects, and cuts off only what it has seen to be empty. Ids grow with the time, but the clock
// is no bound for those of a restored database. Nor is a file's last key, which may be no member.
Task<Result<>> IdWalk::FindEnd(CollectionId seen) {
  auto low = static_cast<std::uint64_t>(seen);
  for (std::uint64_t high = UINT64_MAX; low < high;) {
    const std::uint64_t middle = std::midpoint(high, low);  // Rounded up.
    KeyRange upper{PrefixOf(CollectionId{middle}), rest_.end};
    std::optional<CollectionId> found;
    if (!upper.empty()) {
      NEAP_CO_LET(found, co_await FirstIn(upper));
      if (!found) rest_.end = std::move(upper.start);
    }
    if (found) {
      low = middle;
    } else {
      high = middle - 1;
    }
  }
  co_return {};
}

}  // namespace neap::engine
