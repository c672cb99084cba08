#include "archive/listed.h"

#include <algorithm>

#include "archive/chain.h"
#include "archive/salvage_entry.h"
#include "archive/unreadable.h"

namespace neap::archive {

bool HasItsParts(const Snapshot& snapshot, const Contents& contents) {
  return std::ranges::all_of(PartsOf(snapshot), [&](const PartName& part) {
    return std::ranges::binary_search(contents.parts, part);
  });
}

bool HasUnfinishedSnapshot(const Contents& contents) {
  const auto later = [&](const auto& object) {
    return object.stamp.position > contents.snapshots.back().stamp.position;
  };
  return std::ranges::any_of(contents.parts, later) ||
         std::ranges::any_of(contents.drafts,
                             [&](const Draft& draft) { return !draft.of_log && later(draft); });
}

Instant LogFloor(const Contents& contents) {
  Instant floor = Instant::max();
  const auto add = [&](const Stamp& stamp) {
    if (stamp.position >= contents.snapshots.back().stamp.position)
      floor = std::min(floor, stamp.floor);
  };
  for (const SegmentName& segment : contents.segments) add(segment.stamp);
  for (const Draft& draft : contents.drafts) {
    if (draft.of_log) add(draft.stamp);
  }
  return floor;
}

Shipper::End EndOf(const Contents& contents) {
  const SnapshotName& newest = contents.snapshots.back();
  const std::vector<SegmentName> log = LogAfter(contents, newest);
  if (log.empty()) return {newest.stamp.position, newest.stamp.position.index, ToString(newest)};
  return {log.back().end, log.back().end.index, ToString(log.back())};
}

std::string_view WhatIsLost(const Contents& contents, const std::optional<Snapshot>& newest,
                            std::uint64_t series, const Stamp& known,
                            replication::Position stored) {
  const Stamp listed = contents.snapshots.empty() ? Stamp{} : contents.snapshots.back().stamp;
  if (known.series == series && listed.position < known.position) return "a snapshot";
  if (contents.snapshots.empty() || listed.series != series) return "";
  if (!newest) return "a snapshot";
  if (!HasItsParts(*newest, contents)) return "a file";
  // An earlier primary's snapshot may have arrived late, and need not join the log.
  return listed == known && EndOf(contents).position < stored ? "some of the log" : "";
}

Task<Result<bool>> MayGoOn(const Vault& vault, DbId id, const Contents& contents) {
  const std::vector<SegmentName> log = LogAfter(contents, contents.snapshots.back());
  if (log.empty()) co_return true;
  const Result<Segment> last =
      co_await GetOrBlame(vault, [&] { return vault.GetSegment(id, log.back()); });
  if (!last && last.error().kind == ErrorKind::kDamaged) co_return false;
  if (!last) co_return Failure(last.error());
  co_return last->writes.empty() ||
      !IsOfSalvage(last->writes.back().entry, last->record.settings.hidden_family());
}

}  // namespace neap::archive
