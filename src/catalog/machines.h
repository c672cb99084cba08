// catalog/machines.h: whether a cluster is on one machine, and so has only one clock.
//
// A cluster is wholly on one machine, or has hosts on several. Only hosts hear each other's clocks
// with each request. So in any other layout, a *mixed* one, no clock can bear out the hosts' own.
// journal/one-machine-or-several.md has the reasons.
#pragma once

#include <map>

#include "catalog/records.h"
#include "io/consensus.h"

namespace neap::catalog {

// Whether its hosts, etcd, and the workers that have not stopped all are. Before format 6 only the
// hosts count, so that a mixed cluster serves on while it is upgraded.
[[nodiscard]] bool WhollyOnOneMachine(const std::map<NodeName, Node>& nodes,
                                      const io::Consensus& etcd, Format format);

// Fails for a mixed layout, and names the machines that could take a host.
[[nodiscard]] Result<> CheckNotMixed(const std::map<NodeName, Node>& nodes,
                                     const std::vector<Address>& etcd);

}  // namespace neap::catalog
