// redis/precedence.h: lets a blocked client take what was pushed before a later command can.
//
// Redis serves it between two commands. Here its host must first hear of the push and send the
// command again, so whatever might take the same elements waits a moment for that.
#pragma once

#include "redis/data_commands.h"

namespace neap::redis {

// Before a step. Returns false if it must be left for the next batch, so that this one is logged.
Task<bool> GiveWayToBlocked(Call& call, const Signature& signature);
// After a step of a client that was blocked.
void EndPrecedence(Call& call, const Signature& signature);

}  // namespace neap::redis
