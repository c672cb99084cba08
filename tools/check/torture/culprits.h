// tools/check/torture/culprits.h: what is really wrong with each simulated machine, in the terms of
// `neap doctor`. It is read from the machines, so it covers any fault that changes their
// conditions.
#pragma once

#include <set>
#include <string>

#include "insight/finding.h"
#include "torture/cluster.h"

namespace neap::torture {

class Culprits {
 public:
  explicit Culprits(Cluster& cluster);

  // Whether something is broken outright. A fault that comes and goes may not be there to be seen.
  [[nodiscard]] bool evident() const { return evident_ && !fitful_; }
  [[nodiscard]] bool NamedBy(const insight::Finding& finding) const;
  [[nodiscard]] bool SlowPoolNamedBy(const insight::Finding& finding) const;
  // Whether it finds a problem with a machine that does not have it.
  [[nodiscard]] bool WrongedBy(const insight::Finding& finding) const;

 private:
  void AddProcess(const Node& node);
  void AddDisk(const Node& host, sim::Disk& disk);
  void AddNetwork(Cluster& cluster, const Node& node);
  void AddCatalog(Cluster& cluster);
  void AddMoves(Cluster& cluster);
  void Add(const NodeName& name, std::initializer_list<const char*> topics, bool steady);

  // A topic and a node. With no node, the topic is about the cluster as a whole.
  std::set<std::pair<std::string, NodeName>> faults_;
  bool evident_ = false;
  bool fitful_ = false;
  bool crawling_ = false;  // Every worker is.
};

}  // namespace neap::torture
