#include "replication/reclaimer.h"

#include <algorithm>

namespace neap::replication {
namespace {

// A turn on a busy host can log thousands of small writes, and freeing must not fall behind.
constexpr std::size_t kMostTurns = 64;
constexpr std::size_t kLeastPerTurn = 128;

}  // namespace

void Reclaimer::Free(std::vector<Bytes> writes) {
  if (writes.size() > kLeastPerTurn) scope_.Spawn(FreeByTurns(std::move(writes)));
}

Task<> Reclaimer::FreeByTurns(std::vector<Bytes> writes) {
  const std::size_t per_turn = std::max(kLeastPerTurn, writes.size() / kMostTurns);
  while (!writes.empty()) {
    co_await io::Yield(runtime_);
    writes.resize(writes.size() - std::min(per_turn, writes.size()));
  }
}

}  // namespace neap::replication
