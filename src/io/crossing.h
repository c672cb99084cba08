// io/crossing.h: streams between the loops of one node.
#pragma once

#include <memory>

#include "io/loop.h"
#include "io/network.h"

namespace neap::io {

// A stream within the process. `accept` gets the other end, on `there`. What is written is in order
// with the posts between the two loops. Such a stream cannot be moved.
[[nodiscard]] std::unique_ptr<Stream> Connect(Loop& here, Loop& there, Network::Accept accept);

// Hands a stream of `here`'s network, which has received something, to `accept` on `there`. It must
// be started again. This may be called from the stream's own OnData, whose bytes are not repeated.
void Move(Loop& here, Loop& there, std::unique_ptr<Stream> stream, Network::Accept accept);

}  // namespace neap::io
