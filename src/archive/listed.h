// archive/listed.h: what a listing tells a writer of the chain that it may go on with.
//
// All but HasItsParts and WhatIsLost need a listing that has a snapshot.
#pragma once

#include "archive/shipper.h"

namespace neap::archive {

[[nodiscard]] bool HasItsParts(const Snapshot& snapshot, const Contents& contents);
// Whether anything was uploaded for a later snapshot than the newest.
[[nodiscard]] bool HasUnfinishedSnapshot(const Contents& contents);
// Of the log since the newest snapshot.
[[nodiscard]] Instant LogFloor(const Contents& contents);
[[nodiscard]] Shipper::End EndOf(const Contents& contents);
// What a listing lacks of the newest snapshot that was `known`, and of the log up to `stored`.
// Empty if nothing. `newest` is absent if it can't be read.
[[nodiscard]] std::string_view WhatIsLost(const Contents& contents,
                                          const std::optional<Snapshot>& newest,
                                          std::uint64_t series, const Stamp& known,
                                          replication::Position stored);
// Whether the store's log may go on from its end. An earlier primary may have ended it for good.
Task<Result<bool>> MayGoOn(const Vault& vault, DbId id, const Contents& contents);

}  // namespace neap::archive
