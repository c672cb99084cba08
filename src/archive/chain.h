// archive/chain.h: which segments of the log lead on from a snapshot, as pure rules.
//
// Two logs that share a position share all before it. So any segments that join end to start are
// one log, whichever primaries sent them. A put that got no answer may leave a second way.
#pragma once

#include <vector>

#include "archive/names.h"

namespace neap::archive {

// The way that leads furthest, and passes no later snapshot.
[[nodiscard]] std::vector<SegmentName> LogAfter(const Contents& contents, const SnapshotName& from);

// The latest moment that can be restored. There must be a snapshot.
[[nodiscard]] Instant NewestMoment(const Contents& contents);

}  // namespace neap::archive
