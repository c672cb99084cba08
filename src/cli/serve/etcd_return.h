// cli/serve/etcd_return.h: when a member of etcd that has data may start on it.
//
// Its folder may have gone back, and have lost entries and votes that the others count on. If they
// have a quorum, it has them commit an entry without it. A majority then has all that came before,
// so whatever it has forgotten, it is no more than a member that is behind. If they have no quorum,
// it goes by etcd_start_rule.h.
#pragma once

#include <optional>
#include <string>

#include "cli/serve/node_config.h"
#include "os/environment.h"

namespace neap::cli {

struct Verdict {
  // If it must join as a new member instead: what a quorum has found wrong with its data.
  std::optional<std::string> flaw;
};

Result<Verdict> AwaitReturn(os::Environment& environment, const NodeConfig& config);

}  // namespace neap::cli
