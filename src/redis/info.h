// redis/info.h: INFO, whose figures are the tenant's own.
#pragma once

#include <string>

#include "base/task.h"
#include "engine/transaction.h"
#include "redis/text.h"

namespace neap::redis {

struct Session;

// The sections that these words ask for. A script has no session, and is told less.
[[nodiscard]] std::string InfoText(Args wanted, const Session* session);
// The families come in SELECT's order.
[[nodiscard]] std::string KeyspaceLines(std::span<const engine::Tally> families);
// It brings the figures up to date first.
Task<> Info(Session& session, Args args);

}  // namespace neap::redis
