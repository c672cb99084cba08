// redis/first_login.h: guesses from a connection's first bytes which database it is for.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace neap::redis {

// What a client that has no user name sends for one.
inline constexpr std::string_view kNoUser = "default";

// The one that an AUTH or a HELLO among its first few requests names. Nothing has been checked.
[[nodiscard]] std::optional<std::string> GuessDatabase(std::string_view input);

}  // namespace neap::redis
