// tools/check/torture/cluster.h: the shipped hosts and workers, each on a simulated machine.
#pragma once

#include <deque>
#include <ranges>
#include <vector>

#include "audit/plan.h"
#include "catalog/registration.h"
#include "host/host.h"
#include "pool/worker.h"
#include "sim/object_store.h"
#include "sim/world.h"
#include "torture/setup.h"

namespace neap::torture {

struct Tenant : audit::Tenant {
  DbId id{};
};

using Images = std::vector<sim::Disk::Image>;  // One for each of a host's disks.

struct Node {
  [[nodiscard]] const NodeName& name() const { return record.name; }
  // Null unless it is a running host that has a replica of the database.
  [[nodiscard]] replication::Replica* Find(DbId id) const {
    if (host == nullptr) return nullptr;
    return host->shards().Peek(host->replicas().shards().Of(id)).replicas().Find(id);
  }
  // These four are for a running host.
  [[nodiscard]] auto shards() const {
    const auto peek = [this](std::uint32_t index) -> replication::Replicas& {
      return host->shards().Peek(index).replicas();
    };
    return std::views::iota(0U, host->replicas().shards().count()) | std::views::transform(peek);
  }
  [[nodiscard]] auto replicas() const {
    return shards() | std::views::transform(&replication::Replicas::all) | std::views::join;
  }
  [[nodiscard]] auto ReplicasIn(const replication::Context& folder) const {
    return replicas() | std::views::filter([number = folder.folder](const auto& entry) {
             return entry.second->context().folder == number;
           });
  }
  [[nodiscard]] bool listed() const {
    return std::ranges::all_of(shards(), &replication::Replicas::listed);
  }

  void RollBack(Instant now) {
    went_back = now;
    excused_until = Instant::max();
  }

  [[nodiscard]] std::vector<sim::Disk*> disks() const;
  // Whether the disk has a folder that the host has been told is gone for good.
  [[nodiscard]] bool GaveUp(const sim::Disk& disk) const;
  // Whether some database may be down until an operator has seen to this host's folders.
  [[nodiscard]] bool NeedsOperator() const;
  [[nodiscard]] Images TakeImages() const;
  // While no process runs. With none, every disk is empty.
  void Restore(const Images& images) const;
  // The files, on any of its disks, that hold these bytes.
  [[nodiscard]] std::vector<std::string> Search(std::string_view bytes) const;

  sim::Machine& machine;
  catalog::Node record;
  // One of them is set while its process runs.
  host::Host* host = nullptr;
  pool::Worker* worker = nullptr;
  catalog::Registration* registration = nullptr;  // Of `worker`.
  bool enabled = false;                           // If its process exits, it is started again.
  std::size_t folders = 1;
  bool tended = false;                           // An operator sees to its folders.
  sim::Disk* lost_disk = nullptr;                // One of two, which still has its data.
  sim::Disk* unmounted = nullptr;                // Likewise, but the host sees an empty folder.
  std::optional<sim::Disk::Image> mounted_late;  // What its next start will find there.
  std::vector<host::FolderId> given_up;
  sim::Disk* refused = nullptr;        // The operator empties it before the next start.
  std::vector<sim::Disk*> unlabelled;  // At a time when no copy could be spared.
  std::uint64_t starts = 0;
  int exits = 0;  // Of its own accord.
  bool destroyed = false;
  sim::Disk* stripped = nullptr;  // A fault that lasts removed files under its running process.
  bool garbling = false;          // A worker's patches may copy the wrong bytes.
  bool crawling = false;          // A worker reads a few bytes a second.
  bool removed = false;           // An operator has set about removing it, at some time.
  // Claims that are asked for before this need not allow for a disk that went back. It is max()
  // until the host has started on that disk, and has told the catalog.
  Instant excused_until{};
  Instant went_back{};
  // What it no longer finds: disks that were taken away whole.
  Images former_folders;
};

class Cluster {
 public:
  // Starts the nodes, and creates the databases.
  Cluster(sim::World& world, Setup setup);
  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;

  [[nodiscard]] sim::World& world() { return world_; }
  [[nodiscard]] const Setup& setup() const { return setup_; }
  // Where clients and operators are.
  [[nodiscard]] sim::Machine& outside() { return outside_; }
  [[nodiscard]] catalog::Catalog& catalog() { return catalog_; }

  [[nodiscard]] const std::vector<Node*>& hosts() const { return hosts_; }
  [[nodiscard]] const std::vector<Node*>& workers() const { return workers_; }
  [[nodiscard]] Node& Host(const NodeName& name) const;
  [[nodiscard]] Node& AnyHost() { return *hosts_[world_.random().Below(hosts_.size())]; }
  [[nodiscard]] std::vector<Address> ClientAddresses() const;
  [[nodiscard]] const std::vector<Tenant>& tenants() const { return tenants_; }
  // What the catalog holds now, whether or not anyone can reach it.
  [[nodiscard]] std::vector<catalog::Database> Records() const;
  [[nodiscard]] Result<catalog::Database> Record(DbId id) const;

  void Start(Node& node);
  void Stop(Node& node, bool power_lost);
  // As SIGTERM does.
  void Terminate(Node& node);
  // Whether an operator restarts hosts that do without a folder, and gives up lost folders.
  void SetTended(bool tended);

  // The machine's way to the bucket.
  [[nodiscard]] archive::OpenStore StoresOf(sim::Machine& machine);
  // From then on, every request to the bucket is answered promptly.
  void MendStores();

  sim::Bucket bucket;
  sim::ObjectStore::Conditions store_conditions;
  bool clock_has_stepped = false;
  static constexpr const char* kCopyPeer = "copy:7402";
  bool copy_runs = false;  // Or the host that it is a copy of has yet to restart.
  int catalog_losses = 0;
  // By database: when its latest salvage ended, or the greatest time if that has yet to.
  std::map<std::string, Duration> salvaged_until;
  bool catalog_lost = false;      // And not yet wholly rebuilt.
  Format format = kNewestFormat;  // The latest that any node may have heard of.

 private:
  Node& AddNode(catalog::Role role, std::size_t number);
  void CreateDatabase(std::size_t number);
  Task<> RunHost(Node& node);
  Task<> TendFolders(Node& node);
  void GiveUpLostFolders(Node& node) const;
  [[nodiscard]] sim::Disk* ToEmpty(const Node& node, const Error& refusal) const;
  Task<> EndExcuse(Node& node);
  Task<> RunWorker(Node& node);
  Task<> Wind(Node& node);
  void Exit(Node& node);

  sim::World& world_;
  Setup setup_;
  sim::Machine& outside_;
  catalog::Catalog catalog_;
  std::deque<Node> nodes_;
  std::vector<Node*> hosts_;
  std::vector<Node*> workers_;
  std::vector<Tenant> tenants_;
  std::vector<std::weak_ptr<sim::ObjectStore>> stores_;
  bool stores_mended_ = false;
};

}  // namespace neap::torture
