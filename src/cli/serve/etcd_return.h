// cli/serve/etcd_return.h: when a member of etcd that has data may start on it.
//
// It asks the others until etcd_start_rule.h lets it: a quorum of them, which it has commit an
// entry without it, or else each by itself.
#pragma once

#include <optional>
#include <string>

#include "cli/serve/node_config.h"
#include "os/environment.h"

namespace neap::cli {

struct Verdict {
  // If it must join as a new member instead: what a quorum has found wrong with its data.
  std::optional<std::string> flaw;
  std::uint64_t term = 0;  // If not: it must not start in an earlier one.
};

Result<Verdict> AwaitReturn(os::Environment& environment, const NodeConfig& config);

}  // namespace neap::cli
