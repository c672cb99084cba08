// replication/neighbours.h: links to hosts on two other machines, which a host keeps for their
// clocks. A lone replica has no other use for a link, and nor has a backup that may take over.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "replication/arbiter.h"
#include "replication/links.h"

namespace neap::replication {

class Neighbours {
 public:
  Neighbours(const NodeName& self, io::Runtime& runtime, const catalog::Directory& directory,
             Links& links);

  // With any that it has passed over because they are down. Empty in a cluster on one machine.
  [[nodiscard]] std::span<const std::shared_ptr<Link>> links() const { return chosen_; }
  // Whether this is the cluster's only host, and a worker is on another machine.
  [[nodiscard]] bool workers_only() const { return workers_only_; }
  // Whether none can be heard, though one may be about to answer. One that said that it would stop
  // is awaited only if this host's clock may be fast.
  [[nodiscard]] bool Awaited(const Arbiter& arbiter) const;
  // Returns once one has answered. If none is likely to, workers and etcd are heard instead.
  Task<> Await(Arbiter& arbiter);
  // How far this host's clock may be slow, if none can be heard and the last that were heard were
  // all ahead of it. Otherwise zero.
  [[nodiscard]] Duration LastLead(const Arbiter& arbiter) const;

 private:
  void Choose();

  const NodeName& self_;
  io::Runtime& runtime_;
  const catalog::Directory& directory_;
  Links& links_;
  std::vector<std::shared_ptr<Link>> chosen_;
  bool workers_only_ = false;
  io::Timer timer_;
};

}  // namespace neap::replication
