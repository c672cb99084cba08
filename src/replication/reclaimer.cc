#include "replication/reclaimer.h"

#include <algorithm>

namespace neap::replication {
namespace {

// A turn on a busy host can log thousands of small writes, and freeing must not fall behind.
constexpr std::size_t kMostTurns = 256;

}  // namespace

void Reclaimer::Free(Entries::Dropped chunks) {
  if (chunks.size() > 1) scope_.Spawn(FreeByTurns(std::move(chunks)));
}

Task<> Reclaimer::FreeByTurns(Entries::Dropped chunks) {
  const std::size_t per_turn = 1 + (chunks.size() / kMostTurns);
  while (!chunks.empty()) {
    co_await io::Yield(runtime_);
    chunks.resize(chunks.size() - std::min(per_turn, chunks.size()));
  }
}

}  // namespace neap::replication
