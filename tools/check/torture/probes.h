// tools/check/torture/probes.h: tries every database through every host, once a second.
#pragma once

#include <map>
#include <utility>

#include "torture/cluster.h"

namespace neap::torture {

class Probes {
 public:
  enum class Kind : std::uint8_t { kRead, kWrite };

  Probes(Cluster& cluster, Kind kind);

  // From now on a database that has been failing is tried many times a second.
  void Hurry() { hurried_ = true; }

  // When one last succeeded, or else when they began.
  [[nodiscard]] Uptime Last(const Tenant& tenant, const Node& host) const {
    return last_.at({tenant.id, host.name()});
  }
  [[nodiscard]] Uptime Last(const Tenant& tenant) const;
  [[nodiscard]] Uptime began() const { return began_; }

 private:
  Task<> Run(Tenant tenant, const Node& host);

  Cluster& cluster_;
  io::Runtime& runtime_ = cluster_.outside().runtime();
  Kind kind_;
  bool hurried_ = false;
  Uptime began_ = runtime_.Now();
  std::map<std::pair<DbId, NodeName>, Uptime> last_;
  Scope scope_;
};

}  // namespace neap::torture
