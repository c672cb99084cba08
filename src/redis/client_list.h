// redis/client_list.h: how CLIENT LIST says that it lacks some host's connections.
#pragma once

#include <string_view>

namespace neap::redis {

// Its last line then. An error would stop RQ's workers from starting while any host is away, and a
// line of another form would break the clients that parse the list.
inline constexpr std::string_view kIncompleteListLine =
    "id=0 addr=?:0 name= db=0 user= resp=2 incomplete=1\n";

}  // namespace neap::redis
