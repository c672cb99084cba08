// host/routing/client_lists.h: gathers a tenant's connections from the other hosts and shards, and
// may close them.
//
// A tenant may connect to any host, and nothing central knows where it has. So all are asked.
#pragma once

#include <string>

#include "host/shards/switchboard.h"
#include "redis/client_list.h"
#include "replication/context.h"

namespace neap::host {

struct ListClients {
  static constexpr std::size_t kFieldsInV5 = 1;
  static constexpr rpc::Type kType = 102;
  using Reply = std::string;  // A line for each.
  DbId id{};
  redis::ClientQuery query;
};

// The lines end with redis::kIncompleteListLine unless each of them answers.
Task<Result<std::string>> ListClientsElsewhere(replication::Context& context,
                                               Switchboard& switchboard, ListClients request);

}  // namespace neap::host
