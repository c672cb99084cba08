// engine/superseded.h: takes out of a transaction's writes the values that it has overwritten.
#pragma once

#include <cstddef>
#include <string>

#include "base/meter.h"

namespace neap::engine {

// From that offset on, and but for small ones. The rest keep their order, and keys become ready for
// blocked clients at the same points in it. It changes nothing if the meter starves.
Task<> DropSuperseded(std::string& writes, std::size_t from, Meter& meter);

}  // namespace neap::engine
