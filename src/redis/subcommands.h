// redis/subcommands.h: what is known of a subcommand before it runs.
#pragma once

#include <optional>
#include <string>

#include "redis/text.h"

namespace neap::redis {

// The error for one that is unknown or has the wrong number of arguments. As in Redis, that dooms a
// MULTI block, while a fault that shows only when the command runs does not.
[[nodiscard]] std::optional<std::string> SubcommandObjection(Args args);

}  // namespace neap::redis
