// redis/client_list.h: what CLIENT LIST and CLIENT KILL ask of each host.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace neap::redis {

// Which of a tenant's connections to list.
struct ClientQuery {
  std::optional<std::uint64_t> id;
  std::optional<std::uint64_t> except;
  std::optional<bool> subscribed;
  bool close = false;  // Them too.
};

// The last line of a list that lacks some host's connections. An error would stop RQ's workers from
// starting while any host is away, and a line of another form would break the clients that parse
// the list.
inline constexpr std::string_view kIncompleteListLine =
    "id=0 addr=?:0 name= db=0 user= resp=2 incomplete=1\n";

}  // namespace neap::redis
