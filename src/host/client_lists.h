// host/client_lists.h: gathers a tenant's connections from the other hosts, for CLIENT LIST.
//
// A tenant may connect to any host, and nothing central knows where it has. So all are asked.
#pragma once

#include <string>

#include "replication/context.h"

namespace neap::host {

// From format 4.
struct ListClients {
  static constexpr rpc::Type kType = 102;
  using Reply = std::string;  // A line for each.
  DbId id{};
};

// The lines end with redis::kIncompleteListLine unless each of them answers.
Task<Result<std::string>> ListClientsElsewhere(replication::Context& context, DbId id);

}  // namespace neap::host
