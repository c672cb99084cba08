// log/bar.h: a checkpoint that keeps the date on which a folder's log was set aside.
//
// It stands for no database. It has this form because it once kept version 0.3 out of the folder.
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
