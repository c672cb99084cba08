// feed/replay.h: does in a transaction what the source did.
#pragma once

#include "engine/transaction.h"
#include "feed/api.h"

namespace neap::feed {

struct Replayed {
  Position position;
  std::uint64_t last_begun = 0;  // The offset of the last command or block that was tried.
  // Why the next command can never be applied. It names no key and no value.
  std::string obstacle;
  // The next command needs this many column families, which is more than there are.
  std::size_t wanted_families = 0;
};

// Applies as much of the piece as a turn allows, from `state.position`, and moves that on. It
// applies nothing of another history, or after a gap. The caller stores the position.
Task<Result<>> Replay(engine::Transaction& transaction, const Piece& piece, Replayed& state);

}  // namespace neap::feed
