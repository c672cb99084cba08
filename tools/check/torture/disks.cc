// Nemesis: the faults of disks. Each strikes any of a host's disks.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "files/common.h"
#include "torture/invariants.h"
#include "torture/nemesis.h"

namespace neap::torture {
namespace {

// A host takes a moment to notice that they are gone.
bool HasItsFiles(const Node& host, const replication::Context& folder) {
  if (folder.failure) return false;
  const std::vector<std::string> paths = host.machine.disk(folder.folder).Paths();
  const auto has = [&](const std::string& prefix) {
    const auto found = std::ranges::lower_bound(paths, prefix);
    return found != paths.end() && found->starts_with(prefix);
  };
  return has("log/") && std::ranges::all_of(host.ReplicasIn(folder), [&](const auto& entry) {
           return std::ranges::all_of(
               entry.second->store().NeededFiles(), [&](const FileInfo& file) {
                 return has("files/" + files::NameOf<2>({static_cast<std::uint64_t>(entry.first),
                                                         static_cast<std::uint64_t>(file.id)}));
               });
         });
}

bool HasItsFiles(const Node& host) {
  if (host.host == nullptr) return true;
  replication::Replicas& replicas = host.host->replicas();
  return replicas.all_opened() && std::ranges::all_of(replicas.contexts(), [&](const auto& folder) {
           return HasItsFiles(host, folder);
         });
}

void FailAll(sim::Disk& disk, double chance) {
  sim::Disk::Conditions& now = disk.conditions();
  now.read_error_chance = now.write_error_chance = now.sync_error_chance = now.name_error_chance =
      chance;
  now.failing_paths.clear();
}

std::string NameOf(const Node& host, const sim::Disk& disk) {
  return fmt::format("disk-{} of {}", &disk == &host.machine.disk() ? 0 : 1, host.name());
}

}  // namespace

void Nemesis::Stall(sim::Disk& disk, Duration unless_persistent) {
  const Duration stall = persistent_.value_or(unless_persistent);
  disk.Stall(stall);
  stalls_end_ = std::max(stalls_end_, world_.elapsed() + stall);
}

void Nemesis::StallDisk(Node& host) {
  sim::Disk& disk = AnyDisk(host);
  const Duration stall = random_.Between(10ms, random_.Chance(0.5) ? 1s : 8s);
  Stall(disk, stall);
  Inflict(
      fmt::format("{} stalls {:.3f} s", NameOf(host, disk), ToSeconds(persistent_.value_or(stall))),
      [&disk] { disk.Stall(0s); });
}

void Nemesis::FailDisk(Node& host) {
  using Conditions = sim::Disk::Conditions;
  constexpr std::array<std::pair<std::string_view, double Conditions::*>, 5> kFailures = {
      {{"reads", &Conditions::read_error_chance},
       {"writes", &Conditions::write_error_chance},
       {"syncs", &Conditions::sync_error_chance},
       {"calls on names", &Conditions::name_error_chance},
       {"changes that took effect", &Conditions::late_error_chance}}};
  constexpr std::array kChances = {0.02, 0.3, 1.0};
  constexpr std::array<const char*, 6> kPaths = {"", "", "files", "files", "log", "checkpoints"};
  const auto [what, member] = kFailures[random_.Below(kFailures.size())];
  sim::Disk& disk = AnyDisk(host);
  Conditions& conditions = disk.conditions();
  double& chance = conditions.*member;
  chance = kChances[random_.Below(kChances.size())];
  conditions.failing_paths = kPaths[random_.Below(kPaths.size())];
  Inflict(fmt::format("{} has {}% of {} fail under /{}", NameOf(host, disk), 100 * chance, what,
                      conditions.failing_paths),
          [&chance] { chance = 0; });
}

// As when a storage network is slow to return after a power loss.
void Nemesis::FailEveryDisk(Node& host) {
  if (random_.Chance(0.5)) CutAllPower(host);
  std::vector<sim::Disk*> disks;
  const bool all = random_.Chance(0.5);
  for (Node* node : cluster_.hosts()) {
    std::ranges::copy(all ? node->disks() : std::vector{&AnyDisk(*node)},
                      std::back_inserter(disks));
  }
  const auto fail_reads = [disks](double chance) {
    for (sim::Disk* disk : disks) {
      disk->conditions().read_error_chance = chance;
      disk->conditions().failing_paths.clear();
    }
  };
  fail_reads(1);
  Inflict("every host has reads fail", [fail_reads] { fail_reads(0); });
}

// One of two fails outright, or sticks.
void Nemesis::LoseDisk(Node& host) {
  if (host.folders < 2 || host.lost_disk != nullptr) return;
  sim::Disk& disk = AnyDisk(host);
  host.lost_disk = &disk;
  const bool sticks = random_.Chance(0.3);
  if (sticks) {
    Stall(disk, random_.Between(1s, 8s));
  } else {
    FailAll(disk, 1);
  }
  Inflict(
      NameOf(host, disk) + (sticks ? " sticks" : " is lost"),
      [&host, &disk] {
        FailAll(disk, 0);
        disk.Stall(0s);
        host.lost_disk = nullptr;
      },
      2s);
  if (random_.Chance(0.3)) Restart(host, random_.Chance(0.5));
}

void Nemesis::FillDisk(Node& host) {
  sim::Disk& disk = AnyDisk(host);
  std::uint64_t& capacity = disk.conditions().capacity_bytes;
  capacity = disk.UsedBytes() + random_.Below(20 * kKiB);
  Inflict(NameOf(host, disk) + " fills",
          [&capacity] { capacity = sim::Disk::Conditions().capacity_bytes; });
}

void Nemesis::UseUpInodes(Node& host) {
  sim::Disk& disk = AnyDisk(host);
  std::uint64_t& inodes = disk.conditions().inodes;
  inodes = disk.Paths().size() + random_.Below(4);
  Inflict(NameOf(host, disk) + " runs out of inodes",
          [&inodes] { inodes = sim::Disk::Conditions().inodes; });
}

bool Nemesis::VictimRecovered() const {
  if (victim_ == nullptr) return true;
  const auto remains = [&](const Flip& flip) {
    const sim::Disk::Image image = flip.disk->TakeImage();
    const auto file = image.files.find(flip.path);
    return file != image.files.end() && flip.offset < file->second.size() &&
           file->second[flip.offset] == flip.byte;
  };
  return victim_->unmounted == nullptr && std::ranges::none_of(flips_, remains) &&
         HasItsFiles(*victim_) && CheckSettled(cluster_).has_value();
}

bool Nemesis::MayDamage(Node& host) {
  if (cluster_.catalog_lost) return false;
  if (victim_ == &host) return host.unmounted == nullptr;
  if (!VictimRecovered()) return false;
  flips_.clear();
  if (victim_ != nullptr) images_.erase(victim_->name());
  victim_ = &host;
  return true;
}

void Nemesis::DestroyHost(Node& host) {
  const auto left = std::ranges::count(cluster_.hosts(), false, &Node::destroyed);
  if (host.destroyed || left <= cluster_.setup().cluster.replicas || !MayDamage(host)) return;
  cluster_.Stop(host, true);
  host.Restore({});
  host.former_folders.clear();
  host.destroyed = true;
  Inflict(host.name() + " is destroyed", [] {});
}

void Nemesis::EmptyDisk(Node& host) {
  if (!MayDamage(host)) return;
  Crash(host, true);
  for (sim::Disk* disk : random_.Chance(0.3) ? host.disks() : std::vector{&AnyDisk(host)}) {
    spdlog::warn("FAULT {} is empty", NameOf(host, *disk));
    disk->Restore({});
  }
}

void Nemesis::EmptyFolder(Node& host) {
  if (host.host == nullptr || !MayDamage(host)) return;
  constexpr std::array<const char*, 4> kPrefixes = {"", "", "log", "files"};
  const char* const prefix = kPrefixes[random_.Below(kPrefixes.size())];
  sim::Disk& disk = AnyDisk(host);
  disk.RemoveAll(prefix);
  if (persistent_) host.stripped = &disk;
  Inflict(fmt::format("{} has /{} removed as it runs", NameOf(host, disk), prefix), [] {});
}

// The first time takes the image, and a later time restores it.
void Nemesis::RollBackDisk(Node& host) {
  if (host.unmounted != nullptr) return;
  if (images_.try_emplace(host.name(), host.TakeImages()).second) {
    spdlog::warn("FAULT {} has its disks copied", host.name());
    world_.RunFor(random_.Between(0ms, 1s));
    if (random_.Chance(0.5)) return;
  }
  if (host.destroyed || !MayDamage(host)) return;
  Crash(host, true);
  host.RollBack(world_.WallTime());
  const Images images = std::move(images_.extract(host.name()).mapped());
  const sim::Disk* const only = random_.Chance(0.3) ? nullptr : &AnyDisk(host);
  for (std::size_t i = 0; i < host.folders; ++i) {
    sim::Disk& disk = host.machine.disk(i);
    if (only != nullptr && only != &disk) continue;
    spdlog::warn("FAULT {} is rolled back", NameOf(host, disk));
    disk.Restore(images[i]);
  }
}

void Nemesis::FlipBit(Node& host) {
  sim::Disk& disk = AnyDisk(host);
  const std::vector<std::string> paths = disk.Paths();
  if (paths.empty()) return;
  const std::string& path = paths[random_.Below(paths.size())];
  if (disk.Contents(path).empty() || !MayDamage(host)) return;
  const std::size_t offset = random_.Below(disk.Contents(path).size());
  disk.FlipBit(path, offset, random_.Below(8));
  flips_.push_back({&disk, path, offset, disk.Contents(path)[offset]});
  Inflict(fmt::format("{} has a bit flip at {} of {}", NameOf(host, disk), offset, path), [] {});
  // Damage to the log shows only at the next start.
  if (random_.Chance(0.5)) Crash(host, random_.Chance(0.5));
}

}  // namespace neap::torture
