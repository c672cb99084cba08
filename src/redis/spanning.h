// redis/spanning.h: commands that go to every partition, such as KEYS and FLUSHDB.
//
// Each partition is told how many slots the host believes it to have, and does nothing if that is
// wrong. Partitions only ever split. So one in a newer map has either been covered wholly or not at
// all, and each slot is covered exactly once, whatever splits meanwhile. No writer is held up.
#pragma once

#include "redis/routing.h"

namespace neap::redis {

// As RunRouted, for a batch whose first step is for all partitions.
Task<Result<Footer>> RunSpanning(Session& session, const Header& header, Sending sending);

// The text of that script, if some partition has it. It fails if one that may have it is silent.
// With the number of a `flush`, partitions that this has yet to reach don't count.
Task<Result<std::optional<std::string>>> FindScript(Session& session, std::string sha,
                                                    std::string flush = "");

}  // namespace neap::redis
