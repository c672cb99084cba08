// redis/large_values.h: what a command does with a value that is too large to copy in one turn.
//
// Call::Put and Call::ReplyBytes take any size, but hold up the loop while they copy it.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/gradual.h"
#include "redis/data_commands.h"

namespace neap::redis {

[[nodiscard]] inline bool IsLarge(std::string_view value) { return value.size() >= kGradualBytes; }

// As Call::Put, of the pieces end to end.
Task<> PutGradually(Call& call, std::string_view name, std::vector<std::string_view> pieces,
                    std::optional<engine::Expiry> expiry);
// Writes `part` over the string from `offset`, with zeros to get there. The key keeps its TTL.
Task<> Overlay(Call& call, std::string_view name, const Found& old, std::size_t offset,
               std::string_view part);
// Puts a string that is not large, and may differ from `old` in few places. The key keeps its TTL.
void Revise(Call& call, std::string_view name, const Found& old, std::string_view text);
// As Call::SetExpiry.
Task<> SetExpiryGradually(Call& call, std::string_view name, const engine::Value& old,
                          std::optional<engine::Expiry> expiry);
// As Call::ReplyBytes.
Task<bool> ReplyGradually(Call& call, std::string_view bytes);

}  // namespace neap::redis
