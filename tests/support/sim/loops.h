// sim/loops.h: a machine's further loops. The seed decides how long each bundle takes, and
// Runtime::Work stalls any one loop.
#pragma once

#include <memory>

#include "io/loop.h"
#include "sim/network.h"

namespace neap::sim {

// `runtime` and `network` are the machine's.
std::unique_ptr<io::Loops> OpenLoops(Runtime& runtime, Network& network, std::size_t count);

}  // namespace neap::sim
