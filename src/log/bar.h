// log/bar.h: a checkpoint that keeps earlier releases out of a folder while its log is set aside.
//
// Version 0.3 does not know the files that are set aside, so its purges would claim too much. But
// it reads every checkpoint, and stops at one of format 4. This one stands for no database.
// It also keeps the date on which the files were set aside.
#pragma once

#include <cstdint>

#include "base/ids.h"
#include "base/time.h"
#include "io/disk.h"

namespace neap::log {

inline constexpr DbId kBar{UINT64_MAX};

// Durable on return.
Task<Result<>> PutBar(io::Disk& disk, std::optional<Instant> date);
// Absent if it has none, or can't be read.
Task<std::optional<Instant>> DateOfBar(io::Disk& disk);

}  // namespace neap::log
