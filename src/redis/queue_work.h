// redis/queue_work.h: which commands do what engine/queue_work.h records.
#pragma once

#include "redis/data_commands.h"

namespace neap::redis {

// Call it after each command, also one of a script's.
void NoteQueueWork(Call& call, const Signature& signature);
// For a command that stores new data this time, though its signature does not say so.
void NoteNewData(Call& call);

}  // namespace neap::redis
