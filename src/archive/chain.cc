#include "archive/chain.h"

#include <algorithm>
#include <map>

namespace neap::archive {

std::vector<SegmentName> LogAfter(const Contents& contents, const SnapshotName& from) {
  const auto next = std::ranges::upper_bound(contents.snapshots, from);
  std::map<replication::Position, const SegmentName*> reached{{from.stamp.position, nullptr}};
  for (const SegmentName& segment : contents.segments) {
    if (next != contents.snapshots.end() && segment.end > next->stamp.position) continue;
    if (reached.contains(segment.stamp.position)) reached.try_emplace(segment.end, &segment);
  }
  std::vector<SegmentName> log;
  for (const SegmentName* last = reached.rbegin()->second; last != nullptr;
       last = reached.at(last->stamp.position)) {
    log.push_back(*last);
  }
  std::ranges::reverse(log);
  return log;
}

Instant NewestMoment(const Contents& contents) {
  const std::vector<SegmentName> log = LogAfter(contents, contents.snapshots.back());
  return log.empty() ? contents.snapshots.back().moment : log.back().moment;
}

}  // namespace neap::archive
