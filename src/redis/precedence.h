// redis/precedence.h: lets a blocked client take what was pushed before a later command can.
//
// Redis serves it between two commands. Here its host must first hear of the push and send the
// command again, so whatever might take the same elements waits a moment for that.
#pragma once

#include "redis/data_commands.h"

namespace neap::redis {

// Before a step, or a command that a script calls.
// Returns false if it must be left for the next batch, so that this one is logged.
Task<bool> GiveWayToBlocked(Call& call, const Signature& signature);
// After a step, in case it is that of a client which is or was blocked.
void EndPrecedence(Call& call, const Signature& signature);

}  // namespace neap::redis
