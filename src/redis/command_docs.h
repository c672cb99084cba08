// redis/command_docs.h: COMMAND DOCS, from which redis-cli and valkey-cli take their help.
#pragma once

#include <string_view>

#include "redis/text.h"
#include "redis/writer.h"

namespace neap::redis {

// Of every command if there are no names. Unknown ones are left out.
void ReplyDocs(Args names, Writer& reply);

// A line is `# group`, or `name arguments: summary`. A subcommand is `name|word`, after its
// command. Among arguments, a word in capitals stands for itself, [] is optional, () is a group,
// | is a choice, and ... repeats what comes just before it.
[[nodiscard]] std::string_view CommandManual();

}  // namespace neap::redis
