#include "engine/range_load.h"

#include <algorithm>

#include "base/rare.h"
#include "engine/writes.h"

namespace neap::engine {

void RangeLoad::OnSlice(const SliceRef& slice) {
  std::size_t bytes = 0;
  for (const RunRef& run : slice->runs) bytes += run->range_bytes();
  if (bytes >= kRewriteAtBytes && !std::exchange(slice->wasteful, true)) {
    Rare<"engine: a slice has too many range deletes">();
  }
  if (bytes >= kRefuseAtBytes && !slice->gone) {
    overloaded_.insert(slice);
  } else {
    overloaded_.erase(slice);
  }
}

Result<> RangeLoad::Check(std::string_view writes, FamilyIndex hidden) const {
  while (!overloaded_.empty() && !writes.empty()) {
    const Write write = TakeWrite(writes);
    // A range with no end, as FLUSHDB's is, takes the place of the others.
    if (!write.deletes_range || !write.end) continue;
    // DEL must work, and no rewrite of members begins until their orphans are deleted.
    if (write.family == hidden) continue;
    const auto in_family = [&](const SliceRef& slice) { return slice->family == write.family; };
    if (std::ranges::none_of(overloaded_, in_family)) continue;
    return Fail(
        ErrorKind::kUnavailable,
        "{} MiB of range deletes are waiting for the compaction pool to apply them; DEL and "
        "FLUSHDB still work",
        kRefuseAtBytes / kMiB);
  }
  return {};
}

}  // namespace neap::engine
