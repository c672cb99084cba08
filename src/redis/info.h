// redis/info.h: what INFO says without asking the database.
#pragma once

#include <string>

#include "redis/text.h"

namespace neap::redis {

struct Session;

// The sections that these words ask for. A script has no session, and is told less.
[[nodiscard]] std::string InfoText(Args wanted, const Session* session);
// From the number of keys in each family, in SELECT's order.
[[nodiscard]] std::string KeyspaceLines(std::span<const std::uint64_t> keys);

}  // namespace neap::redis
