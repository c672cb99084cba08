#include "torture/culprits.h"

#include <algorithm>
#include <array>

#include "catalog/layout.h"
#include "host/custody/label.h"

namespace neap::torture {
namespace {

constexpr std::array kMachineTopics = {"down", "network", "catalog", "clock",       "fsync",
                                       "disk", "inodes",  "log",     "disk errors", "folder"};

}  // namespace

Culprits::Culprits(Cluster& cluster) {
  for (const Node* host : cluster.hosts()) {
    AddProcess(*host);
    for (sim::Disk* disk : host->disks()) AddDisk(*host, *disk);
    AddNetwork(cluster, *host);
  }
  for (const Node* worker : cluster.workers()) {
    AddProcess(*worker);
    AddNetwork(cluster, *worker);
  }
  const auto down = [this](const Node* node) { return faults_.contains({"down", node->name()}); };
  if (std::ranges::all_of(cluster.workers(), down)) Add("", {"pool"}, true);
  const auto crawls_or_is_down = [&](const Node* node) { return node->crawling || down(node); };
  crawling_ = std::ranges::any_of(cluster.workers(), &Node::crawling) &&
              std::ranges::all_of(cluster.workers(), crawls_or_is_down);
  AddCatalog(cluster);
  AddMoves(cluster);
}

void Culprits::Add(const NodeName& name, std::initializer_list<const char*> topics, bool steady) {
  for (const char* topic : topics) faults_.emplace(topic, name);
  (steady ? evident_ : fitful_) = true;
}

void Culprits::AddProcess(const Node& node) {
  const sim::Runtime& runtime = node.machine.runtime();
  if (!node.enabled || node.destroyed || runtime.paused()) Add(node.name(), {"down"}, true);
  if (abs(runtime.clock_error()) > kClockError) Add(node.name(), {"clock"}, true);
}

// A host exits if it can't trust its log, and may not get as far as answering.
void Culprits::AddDisk(const Node& host, sim::Disk& disk) {
  const sim::Disk::Conditions& now = disk.conditions();
  const sim::Disk::Conditions sound;
  if (const double chance =
          std::max({now.read_error_chance, now.write_error_chance, now.sync_error_chance,
                    now.name_error_chance, now.late_error_chance});
      chance > 0) {
    Add(host.name(), {"disk errors", "fsync", "log", "deaths", "down"}, chance == 1);
  }
  if (disk.stalled()) Add(host.name(), {"fsync", "down"}, true);
  if (now.sync_latency.spike_chance > 0) Add(host.name(), {"fsync"}, false);
  if (now.capacity_bytes < sound.capacity_bytes) {
    Add(host.name(), {"disk", "disk errors", "fsync", "log", "deaths", "down"}, true);
  }
  const bool no_inodes = now.inodes < sound.inodes;
  if (no_inodes) Add(host.name(), {"inodes", "fsync", "log", "deaths", "down"}, true);
  // It puts back files that have vanished, if its disk lets it.
  if (host.stripped == &disk && (no_inodes || disk.stalled()))
    Add(host.name(), {"disk errors", "log"}, true);
  // A host does without one of two folders whose disk has failed it.
  const bool gone = host.stripped == &disk || host.unmounted == &disk ||
                    std::ranges::count(disk.Paths(), host::kLabelPath) == 0;
  if (host.folders > 1 && (gone || disk.stalled() || faults_.contains({"log", host.name()})))
    faults_.emplace("folder", host.name());
}

void Culprits::AddNetwork(Cluster& cluster, const Node& node) {
  sim::Network& network = node.machine.network();
  const bool refusing = network.conditions().refusing;
  if (refusing || network.cut_from(cluster.outside().network())) Add(node.name(), {"down"}, true);
  const bool slow = network.conditions().latency.most > sim::Network::Conditions().latency.most;
  if (slow) Add(node.name(), {"down"}, false);
  for (const Node* other : cluster.hosts()) {
    if (!slow && !refusing && !network.cut_from(other->machine.network())) continue;
    Add(node.name(), {"network"}, !slow);
    Add(other->name(), {"network"}, !slow);
  }
  if (!node.machine.consensus().conditions().reachable) Add(node.name(), {"catalog"}, true);
}

void Culprits::AddCatalog(Cluster& cluster) {
  const bool fitful = cluster.outside().consensus().conditions().lost_reply_chance > 0;
  if (fitful || cluster.world().consensus().down() || cluster.catalog_lost) {
    Add("", {"catalog"}, !fitful);
  }
}

// A host that has another's address is lost to whoever can't hear that from the catalog.
void Culprits::AddMoves(Cluster& cluster) {
  const auto in_catalog = [](const auto& fault) { return fault.first == "catalog"; };
  if (std::ranges::none_of(faults_, in_catalog)) return;
  for (const Node* moved : cluster.hosts()) {
    if (moved->record.peer.starts_with(moved->name() + ":")) continue;
    Add(moved->name(), {"down"}, true);
    for (const Node* host : cluster.hosts()) Add(host->name(), {"network"}, true);
  }
}

// `why` tells of that within its finding of lateness.
bool Culprits::SlowPoolNamedBy(const insight::Finding& finding) const {
  return crawling_ && (finding.what.find("and takes a worker") != std::string::npos ||
                       finding.what.find("too little to keep deadlines") != std::string::npos);
}

bool Culprits::NamedBy(const insight::Finding& finding) const {
  return faults_.contains({finding.topic, ""}) ||
         std::ranges::any_of(finding.names, [&](const NodeName& name) {
           return faults_.contains({finding.topic, name});
         });
}

bool Culprits::WrongedBy(const insight::Finding& finding) const {
  return finding.severity == insight::Severity::kProblem &&
         std::ranges::count(kMachineTopics, finding.topic) > 0 && !NamedBy(finding);
}

}  // namespace neap::torture
