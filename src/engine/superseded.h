// engine/superseded.h: takes out of a transaction's writes the values that it has overwritten.
#pragma once

#include <cstddef>
#include <span>
#include <string>

#include "base/meter.h"

namespace neap::engine {

// From that offset on, and but for small ones. The rest keep their order, and keys become ready for
// blocked clients at the same points in it. It changes nothing if the meter starves.
// A patch stays, and so does its base. `patches` has the offsets of some, in order, and follows
// them.
Task<> DropSuperseded(std::string& writes, std::size_t from, std::span<std::size_t> patches,
                      Meter& meter);

}  // namespace neap::engine
