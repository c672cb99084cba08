// redis/client_list.h: CLIENT LIST and CLIENT KILL, which reach a tenant's connections to every
// host.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/task.h"
#include "redis/text.h"

namespace neap::redis {

struct Commons;
struct Session;

// Which of a tenant's connections to list.
struct ClientQuery {
  std::optional<std::uint64_t> id;
  std::optional<std::uint64_t> except;
  std::optional<bool> subscribed;
  bool close = false;  // Them too.

  bool operator==(const ClientQuery&) const = default;
};

// The last line of a list that may lack some. An error would stop RQ's workers from starting while
// any host is away, and a line of another form would break the clients that parse the list.
inline constexpr std::string_view kIncompleteListLine =
    "id=0 addr=?:0 name= db=0 user= resp=2 incomplete=1\n";

// Its line in the list. It must be logged in.
[[nodiscard]] std::string DescribeClient(const Session& session);
// The lines of those of the database's connections to this host.
Task<std::string> VisitClients(const Commons& commons, DbId db, ClientQuery query);
// `filter` is what follows LIST.
Task<> ListClients(Session& session, Args filter);
Task<> KillClients(Session& session, Args args);

}  // namespace neap::redis
