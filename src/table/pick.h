// table/pick.h: takes one entry out of a stored block, for less than decoding the block costs.
#pragma once

#include <string_view>

#include "table/format.h"
#include "table/lookup.h"

namespace neap::table {

// Checks `stored` against `line`, the index line that points to it. No key is put together, and
// values are decompressed only as far as the one that is wanted.
[[nodiscard]] Result<Found> Pick(const Child& line, const Bytes& stored, const Style& style,
                                 std::string_view key);

}  // namespace neap::table
