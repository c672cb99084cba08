// replication/neighbours.h: links to hosts on two other machines, which a host keeps for their
// clocks. A follower that may take over has no other use for a link, and a primary's followers may
// be on its own machine.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "replication/links.h"

namespace neap::replication {

class Neighbours {
 public:
  Neighbours(const NodeName& self, io::Runtime& runtime, const catalog::Directory& directory,
             Links& links);

  // With any that it has passed over because they are down. Empty in a cluster on one machine.
  [[nodiscard]] std::span<const std::shared_ptr<Link>> links() const { return chosen_; }

 private:
  void Choose();

  const NodeName& self_;
  io::Runtime& runtime_;
  const catalog::Directory& directory_;
  Links& links_;
  std::vector<std::shared_ptr<Link>> chosen_;
  io::Timer timer_;
};

}  // namespace neap::replication
