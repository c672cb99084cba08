// host/gait.h: notices that this host has become much slower than its peers, and steps it aside.
//
// Every write waits for its slowest in-sync replica. A host's drag is what its disk, its processor
// and its network add to that, beyond what they usually do. It counts as slow only while most of
// the peers that it asks have next to none, so a fleet that is slow all over evicts nobody. Nor
// does a loop that is late because it is hard at work: the work would follow its databases.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "host/gauge.h"
#include "replication/replicas.h"

namespace neap::host {

struct AskDrag {
  static constexpr rpc::Type kType = 82;
  struct Reply {
    Duration drag{};
    bool hard_at_work = false;  // So this round trip says nothing of the caller's network.
  };
  bool busy = false;  // The caller has tenants, so the callee should keep measuring.
};

class Gait {
 public:
  explicit Gait(replication::Replicas& replicas)
      : replicas_(replicas), context_(replicas.context()) {}

  // It measures only while tenants are active, here or on a peer, and only in format 2.
  void Start(rpc::Handlers& handlers);

  // What is slow and by how much, while the host counts as slow. Otherwise empty.
  [[nodiscard]] std::string trouble() const { return context_.condition.slow ? cause_ : ""; }
  // Fails with kSystem once it has been slow for as long as a host may be away.
  [[nodiscard]] Result<> CheckWorthKeeping() const;

 private:
  struct Peer {
    Gauge round_trip;
    std::optional<Duration> drag;  // Absent if it did not answer.
  };
  struct Drag {
    [[nodiscard]] Duration total() const { return disk + processor + network; }

    Duration disk{};
    Duration processor{};
    Duration network{};
    Duration usual{};  // Of a commit, without any of them.
  };

  [[nodiscard]] bool Measuring() const;
  [[nodiscard]] bool HardAtWork() const { return context_.runtime.Now() < hard_at_work_until_; }
  [[nodiscard]] Drag OwnDrag() const;
  [[nodiscard]] bool MostPeersAreUnder(Duration drag) const;

  Task<> Run();
  void SampleDisk();
  void SampleWork();
  Task<> AskPeers();
  Task<Result<>> Ask(NodeName name);
  void Judge();

  replication::Replicas& replicas_;
  replication::Context& context_;

  Gauge disk_;
  Gauge lateness_;  // Of the loop's timers.
  std::map<NodeName, Peer> peers_;
  std::uint64_t syncs_ = 0;  // As last sampled.
  Duration syncing_{};
  Uptime wanted_until_{};
  Uptime work_sampled_{};
  Duration worked_{};  // By then.
  Uptime hard_at_work_until_{};

  std::optional<Uptime> limping_since_;
  Uptime limped_last_{};
  Uptime slow_since_{};
  Duration probation_{};
  std::string cause_;
  Scope asking_;
  Scope scope_;
};

}  // namespace neap::host
