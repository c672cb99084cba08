// log/bar.h: a checkpoint that keeps earlier releases out of a folder while its log is set aside.
//
// Version 0.3 does not know the files that are set aside, so its purges would claim too much. But
// it reads every checkpoint, and stops at one of format 4. This one stands for no database.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace neap::log {

inline constexpr DbId kBar{UINT64_MAX};

}  // namespace neap::log
