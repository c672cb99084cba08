// log/wiping.h: overwrites records with zeros where they lie, among other databases' records.
//
// The bytes between them are written again as they are, so a write that is torn at any point
// changes nothing else.
#pragma once

#include <vector>

#include "files/errand.h"
#include "log/log_format.h"

namespace neap::log {

// `extents` are in order, and no commit may be under way in the segment. Durable on return.
Task<Result<>> Wipe(io::Disk& disk, std::uint64_t segment, std::vector<Extent> extents,
                    files::ErrandRef errand);

}  // namespace neap::log
