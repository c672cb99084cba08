// cli/serve/etcd_entry.h: how a member of etcd may start.
//
// One that has no data may have lost its folder, and with it votes and entries that the others
// count on. Under its old id it would help a member that is behind to lead. So it waits, until
// either the others have a quorum and take it in as a new member, or every one of them says that it
// has no data either. One that has data waits too, as etcd_return.h says. Data in which a quorum
// finds a flaw counts as none.
#pragma once

#include <optional>
#include <string>

#include "cli/serve/node_config.h"

namespace neap::cli {

struct Entry {
  // As in the config, but without those that have left etcd and have yet to join again.
  std::vector<std::string> members;
  // Set if all are to begin afresh. It is new each time, so that nodes can tell the new etcd from
  // the old.
  std::optional<std::string> token;
};

Result<Entry> AwaitEntry(const NodeConfig& config);

}  // namespace neap::cli
