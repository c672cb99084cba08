// control/hot_hosts.h: what the controller knows of hosts' load, and what it has lately done for
// it.
//
// It asks a host only when a decision depends on it. Its successor needs none of what it keeps.
#pragma once

#include <deque>
#include <map>

#include "catalog/directory.h"
#include "control/relief.h"
#include "rpc/dialer.h"

namespace neap::control {

class HotHosts {
 public:
  HotHosts(io::Runtime& runtime, rpc::Dialer& dialer, const catalog::Directory& directory,
           const FleetMap& map)
      : runtime_(runtime), dialer_(dialer), directory_(directory), map_(map) {}

  void OnHot(HostIndex host);
  [[nodiscard]] bool any() const { return !waiting_.empty(); }
  // For the hot host that has waited longest. Tell it of each step that is then taken.
  Task<Relief> PlanNext();
  void OnMoved(const Relief::Move& move);
  void OnSplit(DbId id);

  // Whether LoadAllowsMove. It does if the host that leads the database now gives no figures.
  Task<bool> MayLead(DbId id, HostIndex from, HostIndex to);

 private:
  struct Answer {
    std::optional<CpuUse> use;
    Uptime stale{};
  };
  struct Step {
    Uptime repeatable{};
    // What its target's own figures don't show until `measured`.
    HostIndex target = 0;
    double cores = 0;
    Uptime measured{};
  };

  Task<> Ask(std::vector<HostIndex> hosts);
  [[nodiscard]] std::vector<HostIndex> HostsAround(HostIndex hot);
  [[nodiscard]] double ExpectedCores(HostIndex host) const;
  void ReviewSteps();

  io::Runtime& runtime_;
  rpc::Dialer& dialer_;
  const catalog::Directory& directory_;
  const FleetMap& map_;

  std::deque<HostIndex> waiting_;
  std::map<HostIndex, Uptime> ignored_until_;
  std::map<HostIndex, Answer> answers_;
  std::map<DbId, Step> steps_;
};

}  // namespace neap::control
