// base/spare_buffers.h: the strings in which a thread puts messages and log records together.
//
// One that starts empty in each turn is copied at every doubling, into memory that is cold or has
// yet to be mapped. A thread keeps a few, of 2 MiB in all.
#pragma once

#include <string>

#include "base/bytes.h"

namespace neap {

// It is empty, and may have far more room than is needed. So it must not be kept for long.
[[nodiscard]] std::string TakeSpareBuffer();
void GiveSpareBuffer(std::string buffer);
// Gives it once the last copy of the result has gone, on whichever thread.
[[nodiscard]] Bytes ShareSpareBuffer(std::string buffer);

}  // namespace neap
