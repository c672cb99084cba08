// host/health/gait.h: notices that this host has become much slower than its peers, and steps it
// aside: see aside.h.
//
// Every write waits for its slowest in-sync replica. A host's drag is what its disk, its processor
// and its network add to that, beyond what is ordinary: what they usually do, or twice what its
// peers' disks and processors and its own quickest round trips do, if that is less. It counts as
// slow only while most of the peers that it asks have next to none, so a fleet that is slow all
// over evicts nobody.
//
// What the host's own work explains is no drag, since the work would follow its databases. So the
// processor is timed on a thread that has no other work. The disk and the network can only be timed
// on loops, and are excused for how late those loops are, and for the bytes that they carry.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "host/health/drag.h"
#include "host/health/gauge.h"
#include "host/routing/backlogs.h"
#include "replication/replicas.h"

namespace neap::host {

class Aside;

class Gait {
 public:
  explicit Gait(replication::Replicas& replicas);
  ~Gait();

  // It measures only while tenants are active, here or on a peer.
  void Start(rpc::Handlers& handlers);

  // What is slow and by how much, while the host counts as slow. Otherwise empty.
  [[nodiscard]] std::string trouble() const;
  // Fails with kSystem once it has been aside for as long as a host may be away.
  [[nodiscard]] Result<> CheckWorthKeeping() const;

 private:
  struct Peer {
    // What its distance explains. A queue or losses may have been there since before it was first
    // timed, but now and then a trip meets neither.
    [[nodiscard]] Duration ordinary_trip() const {
      return std::min(round_trip.usual(), 2 * quickest.value_or(0us));
    }

    Gauge round_trip;
    std::optional<Duration> quickest;    // It falls at once, and takes minutes to rise.
    std::optional<AskDrag::Reply> said;  // Absent if it has not answered lately.
    Uptime heard{};
    std::optional<Uptime> stalled_last;  // For long.
    std::optional<Uptime> stalled_before;
    LossGauge losses;
    Scope asking;
  };
  struct Disk {
    Gauge commits;
    bool lame = false;  // It had much of the drag, when the host last had any.
    // As last sampled.
    std::uint64_t syncs = 0;
    Duration syncing{};
    std::uint64_t logged_bytes = 0;
    Uptime doubted_until{};  // After a slow commit.
    Scope trying;
  };
  struct Drag {
    [[nodiscard]] Duration total() const { return disk + processor + network; }

    Duration disk{};  // Of the slowest.
    Duration processor{};
    Duration network{};
    Duration usual{};  // Of a commit, without any of them.
  };

  [[nodiscard]] bool slow() const;
  [[nodiscard]] bool TenantsActive() const;
  [[nodiscard]] bool Measuring() const;
  [[nodiscard]] Duration Lateness() const;
  [[nodiscard]] bool Strained() const;
  [[nodiscard]] Duration DragOf(const Disk& disk) const;
  [[nodiscard]] bool InDoubt(const Disk& disk) const;
  [[nodiscard]] bool NetworkInDoubt() const;
  [[nodiscard]] Duration LossDrag(Duration stall) const;
  [[nodiscard]] bool SeveralLinksLose(bool (LossGauge::*how)() const) const;
  [[nodiscard]] Drag OwnDrag() const;
  [[nodiscard]] bool MostPeersAreUnder(Duration drag) const;

  Task<> Run();
  Task<> SampleProcessor();
  void SampleDisk(const replication::Context& folder);
  Task<> TryDisk(const replication::Context& folder);
  void ChoosePeers();
  Task<> Ask(NodeName name, Peer& peer);
  void NoteTrip(Peer& peer, Duration trip);
  void Judge();
  void SetConditions();

  replication::Replicas& replicas_;
  replication::Context& context_;
  const std::unique_ptr<Aside> aside_;

  std::vector<Disk> disks_;  // By folder.
  Gauge processor_;
  Gauge lateness_;  // Of the loop, for whatever cause.
  Gauge stalls_;    // Of whichever link, if another has had one too.
  Gauge total_;
  std::map<NodeName, Peer> peers_;
  Backlogs backlogs_{context_};
  std::optional<Uptime> stalled_last_;  // Any one link.
  Uptime wanted_until_{};
  Uptime trial_until_{};

  bool by_network_ = false;
  std::optional<Uptime> limping_since_;
  Uptime dragged_last_{};
  std::string cause_;
  Scope scope_;
};

}  // namespace neap::host
