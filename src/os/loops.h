// os/loops.h: a node's further loops, each on a thread of its own.
#pragma once

#include <memory>

#include "io/loop.h"
#include "os/network.h"

namespace neap::os {

// `runtime` and `network` are the main loop's.
Result<std::unique_ptr<io::Loops>> OpenLoops(Runtime& runtime, Network& network, std::size_t count);

}  // namespace neap::os
