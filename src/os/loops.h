// os/loops.h: a node's further loops, each on a thread of its own.
#pragma once

#include <memory>

#include "io/loop.h"
#include "os/network.h"

namespace neap::os {

// `runtime` and `network` are the main loop's. A thread can't be made to stop, so if a loop has not
// ended its turn within `patience` of Loops::Stop, the process aborts.
Result<std::unique_ptr<io::Loops>> OpenLoops(Runtime& runtime, Network& network, std::size_t count,
                                             Duration patience = 20s);

}  // namespace neap::os
