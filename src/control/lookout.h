// control/lookout.h: each host keeps an eye on a few nodes, so that a loss is noticed as soon in a
// large fleet as in a small one.
//
// Nodes stand in a ring, by the hash of their names. A host watches those that follow it, up to the
// second host that answers. Its word only makes others look sooner, or wait less.
#pragma once

#include <map>
#include <vector>

#include "catalog/directory.h"
#include "rpc/dialer.h"

namespace neap::control {

// To a host. It answers true if it watches the node, and that has stopped answering.
struct IsSilent {
  static constexpr rpc::Type kType = 90;
  using Reply = bool;
  NodeName node;
};

// To the controller: the host has stopped answering, or has begun again.
struct Tip {
  static constexpr rpc::Type kType = 91;
  using Reply = rpc::Done;
  NodeName host;
};

// The hosts that would watch `node`, nearest first, even if several of them were lost with it.
[[nodiscard]] std::vector<NodeName> Lookouts(const std::map<NodeName, catalog::Node>& nodes,
                                             const NodeName& node);

class Lookout {
 public:
  Lookout(io::Runtime& runtime, rpc::Dialer& dialer, catalog::Directory& directory, NodeName self);

  [[nodiscard]] bool Silent(const NodeName& node) const;

 private:
  struct Charge {
    bool silent = false;
    Scope watching;
  };

  Task<> FollowRing();
  void Reassign();
  Task<> Watch(NodeName name, Charge& charge);
  Task<> TipOff(NodeName host);

  io::Runtime& runtime_;
  rpc::Dialer& dialer_;
  catalog::Directory& directory_;
  const NodeName self_;
  std::vector<NodeName>
      following_;  // The nodes after this one in the ring, as far as it may watch.
  std::map<NodeName, Charge> charges_;
  Scope scope_;
};

}  // namespace neap::control
