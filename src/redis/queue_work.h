// redis/queue_work.h: which commands do what engine/queue_work.h records.
#pragma once

#include "redis/backend.h"
#include "redis/data_commands.h"

namespace neap::redis {

// Call it after each command, also one of a script's.
void NoteQueueWork(Call& call, const Signature& signature);
// Call it after a block that is one step of a pipeline.
void NoteShortBlock(Call& call);
// For a command that stores new data this time, though its signature does not say so.
void NoteNewData(Call& call);

// Of the command that has just run.
[[nodiscard]] bool HasDataInReply(const Call& call);
// Whether one of its commands removes something that only its reply will then have.
[[nodiscard]] bool HasPop(const Batch& batch);

// By its name, it is one of the lists that Celery's or RQ's workers pop from.
[[nodiscard]] bool IsJobQueue(std::string_view key);
// Whether it comes from such a worker, which would exit at an error with the job that it has
// popped. `from_worker` is Caller::is_worker. They use other connections too.
[[nodiscard]] bool IsWorkers(const Batch& batch, bool from_worker);

}  // namespace neap::redis
