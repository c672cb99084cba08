// redis/precedence.h: has blocked clients served before the next command that could tell.
//
// Redis serves them between two commands. Here a client's host must first hear of the push and send
// the command again, so whatever uses the same keys waits a moment for that: see engine/lines.h.
#pragma once

#include "redis/data_commands.h"

namespace neap::redis {

// If not, GiveWayToBlocked would do nothing.
[[nodiscard]] inline bool MayGiveWay(const Call& call, const Signature& signature) {
  const engine::Transaction& transaction = call.transaction;
  if (signature.access == Access::kNone || call.resumed) return false;
  const bool only_reads = signature.access == Access::kRead && call.written_before == 0;
  return only_reads ? transaction.has_ready_keys() : transaction.has_waiters();
}
// Before a step, or a command that a script calls.
// Returns false if it must be left for the next batch, so that this one is logged.
Task<bool> GiveWayToBlocked(Call& call, const Signature& signature);
// After a step: what it means for the clients that are blocked, its own among them.
void NoteForBlocked(Call& call, const Signature& signature);
// After a step, or a command that a script calls: adds to Venue::used.
void NoteUsedKeys(const Call& call, const Signature& signature);

}  // namespace neap::redis
