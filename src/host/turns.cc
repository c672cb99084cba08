#include "host/turns.h"

#include <algorithm>

namespace neap::host {
namespace {

// About 100 us of work.
constexpr std::size_t kTurnOperations = 64;
constexpr std::size_t kBytesPerOperation = kKiB;

// This leaves the others three quarters of the time.
constexpr int kRestPerWork = 3;
// The process may have been held up by something else.
constexpr Duration kLongestRest = 5ms;

// A tenant counts as active for this long after a request.
constexpr Duration kActive = 1s;

}  // namespace

bool Turns::Admit(DbId db, std::size_t operations, std::size_t size_bytes) {
  const Uptime now = runtime_.Now();
  if (std::exchange(last_, db).value_or(db) != db) shared_until_ = now + kActive;
  if (now >= shared_until_) return true;

  const auto [turn, first] = turns_.try_emplace(db);
  if (first) scope_.Spawn(Oversee(db, now));
  if (turn->second.operations >= kTurnOperations) return false;
  turn->second.operations += operations + (size_bytes / kBytesPerOperation);
  return true;
}

Task<> Turns::Oversee(DbId db, Uptime began) {
  co_await io::Yield(runtime_);
  Turn& turn = turns_.at(db);
  if (turn.operations >= kTurnOperations) {
    co_await io::Sleep(runtime_, std::min(kRestPerWork * (runtime_.Now() - began), kLongestRest));
  }
  turn.over.NotifyAll();
  turns_.erase(db);
}

}  // namespace neap::host
