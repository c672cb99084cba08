// redis/fan_out.h: puts the requests that one command sends to many partitions on its tenant's
// account, for their memory and for their time.
#pragma once

#include <functional>

#include "base/result.h"
#include "base/task.h"

namespace neap::redis {

struct Session;

struct Fan {
  std::size_t count = 0;
  std::size_t request_bytes = 0;  // Of each.
  bool begun = false;             // Some partitions may have done it, so it must not be refused.
};

// As ForEach, with as many at a time as the tenant has room for. It first waits for the tenant's
// other such commands, and fails with kUnavailable if that takes too long.
Task<Result<>> FanOut(Session& session, Fan fan, std::function<Task<Result<>>(std::size_t)> ask);

}  // namespace neap::redis
