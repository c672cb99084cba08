// tools/check/torture/nemesis.h: inflicts faults, within the fault model, and undoes each after a
// while.
//
// Any number of nodes may crash, pause, be cut off or have disks that stall or refuse. But only one
// host at a time, or else the catalog, has lost data, and only one wall clock is far off.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "torture/cluster.h"

namespace neap::torture {

// One fault that lasts.
struct Plight {
  enum Harm : std::uint8_t {
    kNone,  // To any replica.
    kSlow,
    kDisk,  // It fails or sticks.
    kFull,
    kAway
  };

  Harm harm = kNone;
  Node* host = nullptr;
  const sim::Disk* disk = nullptr;
  const Node* barred = nullptr;  // Whom the host can't dial.
};

class Nemesis {
 public:
  explicit Nemesis(Cluster& cluster);

  // Runs the world up to a telling moment, and inflicts one fault.
  void Strike();
  // From now on faults last until Relent, which is at most that far off.
  void Persist(Duration limit) { persistent_ = limit; }
  // After Persist, inflicts a fault that one machine, or etcd, can have all by itself.
  Plight Afflict();
  // Undoes all that can be undone, and returns how long a stall may yet hold a disk operation.
  [[nodiscard]] Duration Relent();

  [[nodiscard]] std::uint64_t faults() const { return faults_; }
  // The host that has lost data and may not have caught up.
  [[nodiscard]] Node* victim() const { return victim_; }

 private:
  using Fault = void (Nemesis::*)(Node&);
  struct Flip {
    const sim::Disk* disk = nullptr;
    std::string path;
    std::size_t offset = 0;
    char byte = 0;
  };

  void Kill(Node& host);
  void CutPower(Node& host);
  void CutAllPower(Node& host);
  void KillPrimaryAndAnother(Node& host);
  void StrikeZone(Node& host);
  void StopGracefully(Node& host);
  void Pause(Node& host);
  void Limp(Node& host);
  void StickDesk(Node& host);
  void StickLoop(Node& host);
  void HarmWorker(Node& host);
  void HarmSpareWorker(Node& host);
  void GarblePatches(Node& host);
  void Crawl(Node& worker);
  void OverloadPool(Node& host);

  void CutOneWay(Node& host);
  void BarDials(Node& host);
  void CutFromHosts(Node& host);
  void CutFromPool(Node& host);
  void FeignDeath(Node& host);
  void Isolate(Node& host);
  void Delay(Node& host);
  void BreakConnections(Node& host);

  void StopConsensus(Node& host);
  void CutFromConsensus(Node& host);
  void UpsetConsensus(Node& host);
  void LoseCatalog(Node& host);

  // In disks.cc.
  void StallDisk(Node& host);
  void FailDisk(Node& host);
  void FailEveryDisk(Node& host);
  void LoseDisk(Node& host);
  void FillDisk(Node& host);
  void UseUpInodes(Node& host);
  void EmptyDisk(Node& host);
  void EmptyFolder(Node& host);
  void DestroyHost(Node& host);
  void RollBackDisk(Node& host);
  void FlipBit(Node& host);
  void Stall(sim::Disk& disk, Duration unless_persistent);
  [[nodiscard]] bool MayDamage(Node& host);
  [[nodiscard]] bool VictimRecovered() const;

  void StepClock(Node& host);

  // In mixups.cc.
  void SwapFolders(Node& host);
  void TakeForLost(Node& host, const sim::Disk& disk);
  void RemoveLabel(Node& host);
  void StartCopy(Node& host);
  void MisplaceFolder(Node& host);
  void Unmount(Node& host);
  void ReuseAddress(Node& host);
  [[nodiscard]] bool Labelled(const Node& host) const;

  Node& Target();
  Node& AnyWorker() { return *cluster_.workers()[random_.Below(cluster_.workers().size())]; }
  sim::Disk& AnyDisk(const Node& host) {
    chosen_ = &host.machine.disk(random_.Below(host.folders));
    return *chosen_;
  }
  void AwaitMoment(Node& host);
  // Logs the fault, and calls `undo` when it has lasted long enough.
  void Inflict(const std::string& what, std::function<void()> undo, Duration at_least = {});
  void Crash(Node& node, bool power_lost);
  void Restart(Node& host, bool power_lost);

  Cluster& cluster_;
  sim::World& world_;
  Random& random_;
  std::vector<Fault> repertoire_;
  std::uint64_t faults_ = 0;
  std::optional<Duration> persistent_;
  bool alone_ = false;           // No fault brings another with it.
  sim::Disk* chosen_ = nullptr;  // By AnyDisk, last.
  Node* barred_ = nullptr;       // By BarDials, last.
  std::map<std::uint64_t, std::function<void()>> undos_;

  bool established_ = false;  // Every database has reached all of its replicas.
  Node* victim_ = nullptr;
  std::vector<Flip> flips_;
  std::map<NodeName, Images> images_;
  Node* wrong_clock_ = nullptr;
  Duration stalls_end_{};
  Node copy_{world_.AddMachine("copy")};
  bool address_lent_ = false;
};

}  // namespace neap::torture
