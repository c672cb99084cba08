// Nemesis: the faults in which a folder, a name or an address gets to the wrong machine.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "host/custody/label.h"
#include "torture/nemesis.h"

namespace neap::torture {

// A folder that has no label and no replica is rightly taken by whichever host is given it.
bool Nemesis::Labelled(const Node& host) const {
  const auto in_label = [](const Flip& flip) { return flip.path == host::kLabelPath; };
  const auto has_one = [](const sim::Disk::Image& image) {
    return image.files.contains(host::kLabelPath);
  };
  return host.unmounted == nullptr && std::ranges::all_of(host.TakeImages(), has_one) &&
         (victim_ != &host || std::ranges::none_of(flips_, in_label));
}

// No other fault begins meanwhile, since it would harm the wrong host's data.
void Nemesis::SwapFolders(Node& host) {
  std::vector<Node*> mixed = cluster_.hosts();
  const double share = random_.Fraction();
  std::erase_if(mixed, [&](const Node* node) {
    return !Labelled(*node) || (node != &host && !random_.Chance(share));
  });
  if (mixed.size() < 2) return;
  std::map<const Node*, sim::Disk*> disks;
  for (const Node* node : mixed) disks[node] = &AnyDisk(*node);
  const auto rotate = [&](std::size_t by) {
    std::vector<std::pair<sim::Disk::Image, Instant>> folders;
    for (Node* node : mixed) {
      cluster_.Stop(*node, true);
      folders.emplace_back(disks[node]->TakeImage(), node->excused_until);
    }
    for (std::size_t i = 0; i < mixed.size(); ++i) {
      const auto& [image, excused_until] = folders[(i + by) % mixed.size()];
      disks[mixed[i]]->Restore(image);
      mixed[i]->excused_until = excused_until;
    }
  };
  const std::size_t by = 1 + random_.Below(mixed.size() - 1);
  spdlog::warn("FAULT {} hosts start on each other's folders", mixed.size());
  if (disks.contains(&host) && random_.Chance(0.5)) TakeForLost(host, *disks[&host]);
  rotate(by);
  for (Node* node : mixed) cluster_.Start(*node);
  world_.RunFor(random_.Between(0ms, 3s));
  rotate(mixed.size() - by);
  for (Node* node : mixed) Crash(*node, true);
}

// The operator gives up a folder that is only astray, if that would be the only loss.
void Nemesis::TakeForLost(Node& host, const sim::Disk& disk) {
  const Result<host::Label> label = host::ParseLabel(disk.Contents(host::kLabelPath));
  if (!host.tended || !label || label->folders.size() < 2 || !MayDamage(host)) return;
  Rare<"torture: a folder that was only astray was given up">();
  spdlog::warn("OPERATOR gives up a folder of {}", host.name());
  host.given_up.push_back(label->folder.value());
}

// As if version 0.1 had written it.
void Nemesis::RemoveLabel(Node& host) {
  // One of several is then out of use until an operator comes.
  const bool spared = host.folders == 1 || MayDamage(host);
  Crash(host, true);
  spdlog::warn("FAULT {} has no label", host.name());
  sim::Disk& disk = AnyDisk(host);
  if (!spared) host.unlabelled.push_back(&disk);
  sim::Disk::Image image = disk.TakeImage();
  image.files.erase(host::kLabelPath);
  image.files.erase(host::kSpareLabelPath);
  disk.Restore(image);
}

// What the copy acknowledges is lost with it, so the host is left with an old disk.
void Nemesis::StartCopy(Node& host) {
  if (host.host == nullptr || !MayDamage(host)) return;
  host.RollBack(world_.WallTime());
  cluster_.copy_runs = true;
  copy_.record = host.record;
  copy_.record.peer = Cluster::kCopyPeer;
  copy_.record.client = copy_.machine.name() + ":7400";
  copy_.folders = host.folders;
  copy_.given_up = host.given_up;
  copy_.Restore(host.TakeImages());

  const bool frozen = random_.Chance(0.6);
  if (frozen) host.machine.runtime().Pause();
  if (frozen && !cluster_.setup().reads_by_lease && random_.Chance(0.5)) {
    host.machine.runtime().PauseWithClocks();
  }
  if (!frozen && random_.Chance(0.8)) sim::World::Cut(host.machine, copy_.machine);
  sim::Consensus::Conditions& etcd = host.machine.consensus().conditions();
  if (random_.Chance(0.7)) etcd.watch_lag = {1ms, 8s};
  spdlog::warn("FAULT a copy of {}{} starts", host.name(), frozen ? ", which is frozen," : "");
  cluster_.Start(copy_);
  copy_.enabled = false;
  world_.RunFor(random_.Between(0s, 8s));

  spdlog::warn("FAULT the copy of {} dies", host.name());
  cluster_.Stop(copy_, random_.Chance(0.5));
  if (Node& other = Target(); &other != &host && random_.Chance(0.5)) Kill(other);
  if (frozen) host.machine.runtime().Resume();
  world_.RunFor(random_.Between(0s, 4s));

  // Until it restarts it may look sound, and let a second host be damaged.
  etcd.watch_lag = sim::Consensus::Conditions().watch_lag;
  host.machine.network().Heal(copy_.machine.network());
  copy_.machine.network().Heal(host.machine.network());
  cluster_.copy_runs = false;
  Kill(host);
}

// The host starts on bare mount points. The next time, the two sets change places again.
void Nemesis::MisplaceFolder(Node& host) {
  if (host.destroyed || !Labelled(host) || !MayDamage(host)) return;
  Crash(host, true);
  images_.erase(host.name());
  flips_.clear();
  const Images others = std::exchange(host.former_folders, host.TakeImages());
  spdlog::warn("FAULT {} {}", host.name(),
               others.empty() ? "finds empty folders" : "has its former folders back");
  if (!others.empty()) host.RollBack(world_.WallTime());
  host.Restore(others);
}

// It starts before one of its two disks is mounted.
void Nemesis::Unmount(Node& host) {
  if (host.folders < 2 || host.destroyed || !Labelled(host) || !MayDamage(host)) return;
  Restart(host, true);
  sim::Disk& disk = AnyDisk(host);
  host.unmounted = &disk;
  Inflict(host.name() + " has a disk that is not mounted",
          [&host, &disk, image = disk.TakeImage()] {
            host.mounted_late = image;
            disk.conditions().covered = true;
          });
  disk.Restore({});
}

void Nemesis::ReuseAddress(Node& host) {
  Node& heir = cluster_.AnyHost();
  if (&heir == &host || std::exchange(address_lent_, true)) return;
  cluster_.Stop(host, true);
  cluster_.Stop(heir, false);
  const Address own = std::exchange(heir.record.peer, host.record.peer);
  cluster_.Start(heir);
  Inflict(fmt::format("{} is down, and {} has its address", host.name(), heir.name()),
          [this, &host, &heir, own] {
            address_lent_ = false;
            cluster_.Stop(heir, false);
            heir.record.peer = own;
            cluster_.Start(heir);
            cluster_.Start(host);
          });
}

}  // namespace neap::torture
