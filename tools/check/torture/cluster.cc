#include "torture/cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "base/rare.h"
#include "catalog/layout.h"
#include "catalog/password.h"
#include "catalog/registration.h"
#include "torture/garbler.h"

namespace neap::torture {
namespace {

constexpr Duration kRestartGap = 500ms;
constexpr Duration kWorkerDrain = 2s;
constexpr Duration kTendingGap = 2s;

bool IsFolder(const sim::Disk& disk, host::FolderId id) {
  return std::ranges::any_of(std::array{host::kLabelPath, host::kSpareLabelPath}, [&](auto path) {
    if (std::ranges::count(disk.Paths(), path) == 0) return false;
    const Result<host::Label> label = host::ParseLabel(disk.Contents(path));
    return label && label->folder == id;
  });
}

bool MayBeTended(const Node& node) {
  return node.tended && node.folders > 1 && node.lost_disk == nullptr &&
         (node.unmounted == nullptr || node.mounted_late);
}

}  // namespace

std::vector<sim::Disk*> Node::disks() const {
  std::vector<sim::Disk*> all(folders);
  for (std::size_t i = 0; i < folders; ++i) all[i] = &machine.disk(i);
  return all;
}

bool Node::GaveUp(const sim::Disk& disk) const {
  return std::ranges::any_of(given_up, [&](host::FolderId id) { return IsFolder(disk, id); });
}

bool Node::NeedsOperator() const {
  return std::ranges::any_of(unlabelled, [](const sim::Disk* disk) {
    return std::ranges::count(disk->Paths(), host::kLabelPath) == 0;
  });
}

Images Node::TakeImages() const {
  Images images;
  for (const sim::Disk* disk : disks()) images.push_back(disk->TakeImage());
  return images;
}

void Node::Restore(const Images& images) const {
  for (std::size_t i = 0; i < folders; ++i) {
    machine.disk(i).Restore(images.empty() ? sim::Disk::Image() : images.at(i));
  }
}

std::vector<std::string> Node::Search(std::string_view bytes) const {
  std::vector<std::string> paths;
  for (const sim::Disk* disk : disks())
    std::ranges::move(disk->Search(bytes), std::back_inserter(paths));
  return paths;
}

Cluster::Cluster(sim::World& world, Setup setup)
    : world_(world),
      setup_(std::move(setup)),
      outside_(world.AddMachine("outside")),
      catalog_(outside_.runtime(), outside_.consensus()) {
  format = setup_.first_format;
  outside_.runtime().set_format(format);
  NEAP_CHECK(world_.Run(catalog_.UpdateSettings([this](auto& settings) -> Result<> {
    settings = setup_.cluster;
    return {};
  })));
  for (std::size_t i = 0; i < setup_.hosts; ++i)
    hosts_.push_back(&AddNode(catalog::Role::kHost, i));
  for (std::size_t i = 0; i < setup_.workers; ++i) {
    workers_.push_back(&AddNode(catalog::Role::kWorker, i));
  }
  for (std::size_t i = 0; i < setup_.databases; ++i) CreateDatabase(i);
}

Node& Cluster::AddNode(catalog::Role role, std::size_t number) {
  const bool host = role == catalog::Role::kHost;
  const NodeName name = fmt::format("{}-{}", host ? "host" : "worker", number);
  Node& node = nodes_.emplace_back(Node{
      world_.AddMachine(name),
      {.name = name, .role = role, .peer = name + ":7402", .client = host ? name + ":7400" : ""}});
  if (host && world_.random().Chance(setup_.two_folder_share)) node.folders = 2;
  NEAP_CHECK(world_.Run(catalog_.Register(node.record)));
  Start(node);
  return node;
}

void Cluster::CreateDatabase(std::size_t number) {
  Random& random = world_.random();
  const Tenant& tenant = tenants_.emplace_back(
      Tenant{{fmt::format("db{}", number), "secret", setup_.families}, DbId{random.Next()}});
  catalog::Database record{
      .id = tenant.id,
      .name = tenant.name,
      .created = world_.WallTime(),
      .settings = setup_.cluster.defaults,
      .passwords = {catalog::HashPassword(tenant.password, catalog::kRoundsIfGenerated, random)}};
  record.settings.identity = {random.Next(), random.Next()};
  for (std::uint32_t family = 0; family <= tenant.families; ++family) {
    record.settings.families.push_back(fmt::format("family{}", family));
  }
  for (std::size_t i = random.Below(hosts_.size());
       record.wanted.size() < setup_.cluster.replicas;) {
    record.wanted.push_back(hosts_[i++ % hosts_.size()]->name());
  }
  NEAP_CHECK(world_.Run(catalog_.Create(record)));
}

Node& Cluster::Host(const NodeName& name) const {
  return **std::ranges::find(hosts_, name, &Node::name);
}

std::vector<Address> Cluster::ClientAddresses() const {
  std::vector<Address> addresses;
  addresses.reserve(hosts_.size());
  for (const Node* host : hosts_) addresses.push_back(host->record.client);
  return addresses;
}

std::vector<catalog::Database> Cluster::Records() const {
  std::vector<catalog::Database> records;
  for (const auto& [key, value] : world_.consensus().List(catalog::layout::kDatabases).items) {
    records.push_back(catalog::layout::FromValue<catalog::Database>(key, value.value()).value());
  }
  return records;
}

Result<catalog::Database> Cluster::Record(DbId id) const {
  const std::string key = catalog::layout::DatabaseKey(id);
  const io::Consensus::Value value = world_.consensus().Get(key);
  if (!value) return Fail(ErrorKind::kNotFound, "the catalog lacks a database\n{}", key);
  return catalog::layout::FromValue<catalog::Database>(key, *value);
}

void Cluster::Start(Node& node) {
  node.enabled = true;
  if (node.machine.running() || node.destroyed) return;
  if (const auto image = std::exchange(node.mounted_late, std::nullopt)) {
    node.unmounted->conditions().covered = false;
    std::exchange(node.unmounted, nullptr)->Restore(*image);
  }
  if (sim::Disk* const refused = std::exchange(node.refused, nullptr)) {
    Rare<"torture: a folder that a host refused was emptied">();
    spdlog::warn("OPERATOR empties the folder that {} refused", node.name());
    refused->Restore({});
  }
  node.machine.runtime().set_format(setup_.first_format);
  node.machine.Spawn(node.record.role == catalog::Role::kHost ? RunHost(node) : RunWorker(node));
}

archive::OpenStore Cluster::StoresOf(sim::Machine& machine) {
  return [this, &machine](const catalog::ArchiveStore&) {
    auto store = std::make_shared<sim::ObjectStore>(machine.runtime(), bucket);
    store->conditions() = store_conditions;
    stores_.push_back(store);
    if (stores_mended_) MendStores();
    return store;
  };
}

void Cluster::MendStores() {
  stores_mended_ = true;
  for (const auto& opened : std::exchange(stores_, {})) {
    if (const auto store = opened.lock()) store->conditions() = {.latency = {1ms, 10ms}};
  }
}

Task<> Cluster::RunHost(Node& node) {
  sim::Machine& machine = node.machine;
  co_await io::Yield(machine.runtime());  // A paused machine starts nothing.
  std::vector<host::DataFolder> folders;
  for (sim::Disk* disk : node.disks())
    folders.push_back(
        {*disk, fmt::format("disk-{}", folders.size()), Checksum(machine.name(), folders.size())});
  if (node.folders > 1) machine.Spawn(TendFolders(node));
  if (node.excused_until == Instant::max()) machine.Spawn(EndExcuse(node));
  node.host = &machine.Start<host::Host>(
      machine.runtime(), folders, machine.network(), machine.consensus(),
      host::Options{.self = node.record,
                    .memory_bytes = setup_.memory_bytes,
                    .cache_bytes = setup_.cache_bytes,
                    .piece_bytes = setup_.piece_bytes,
                    .cores = setup_.cores,
                    .shards = setup_.ShardsAt(node.name(), ++node.starts),
                    .restless = true,
                    .reads_by_lease = setup_.reads_by_lease,
                    .given_up = node.given_up,
                    .open_store = StoresOf(machine)});
  const Error error = (co_await node.host->Run()).error();
  spdlog::error("exits: {}", error.message);
  ++node.exits;
  // A folder that it could not read before may name one that it did not know of.
  if (MayBeTended(node)) GiveUpLostFolders(node);
  if (node.tended) node.refused = ToEmpty(node, error);
  Exit(node);
}

// A host refuses a folder that was given up and has come back. It also refuses one that has come
// back after it began afresh, and the catalog tells which of the two that is.
sim::Disk* Cluster::ToEmpty(const Node& node, const Error& refusal) const {
  const std::string key = catalog::layout::kFolders + node.name();
  const io::Consensus::Value noted = world_.consensus().Get(key);
  const auto in_use = [&](const sim::Disk& disk) {
    return noted &&
           std::ranges::any_of(catalog::layout::FromValue<catalog::Folders>(key, *noted)->used,
                               [&](host::FolderId id) { return IsFolder(disk, id); });
  };
  const auto says = [&](const char* words) {
    return refusal.message.find(words) != std::string::npos;
  };
  for (sim::Disk* disk : node.disks()) {
    if (says("which was given up") && node.GaveUp(*disk)) return disk;
    if (says("so it is an old copy") && !in_use(*disk)) return disk;
  }
  return nullptr;
}

// As an operator would: restarts a host that is doing without a folder whose disk is there, and
// gives up a folder whose label is gone for good.
Task<> Cluster::TendFolders(Node& node) {
  const auto failed = [](const replication::Context& folder) { return folder.failure.has_value(); };
  do {
    co_await io::Sleep(node.machine.runtime(), kTendingGap);
  } while (!MayBeTended(node) || std::ranges::none_of(node.host->replicas().contexts(), failed));
  GiveUpLostFolders(node);
  spdlog::warn("OPERATOR restarts it for its folders");
  Exit(node);
}

void Cluster::GiveUpLostFolders(Node& node) const {
  if (node.unmounted != nullptr) return;
  for (const host::FolderId id : node.host->missing_folders()) {
    const auto has = [&](sim::Disk* disk) { return IsFolder(*disk, id); };
    // It may be on another host by mistake, and only the nemesis knows if it can be spared.
    const auto holds = [&](Node* host) { return std::ranges::any_of(host->disks(), has); };
    if (std::ranges::none_of(hosts_, holds)) node.given_up.push_back(id);
  }
}

void Cluster::SetTended(bool tended) {
  for (Node* host : hosts_) host->tended = tended;
}

Task<> Cluster::EndExcuse(Node& node) {
  const auto told = [](const auto& entry) {
    return entry.second->confirmed() && !entry.second->correcting();
  };
  do {
    co_await io::Sleep(node.machine.runtime(), 10ms);
  } while (!node.listed() || !node.host->replicas().all_opened() ||
           !std::ranges::all_of(node.replicas(), told));
  // A copy may have started meanwhile, which this process has yet to give way to.
  if (!copy_runs) node.excused_until = world_.WallTime();
}

Task<> Cluster::RunWorker(Node& node) {
  sim::Machine& machine = node.machine;
  co_await io::Yield(machine.runtime());
  auto& network = machine.Start<Garbler>(machine.network(), world_.random(), node.garbling);
  node.worker = &machine.Start<pool::Worker>(machine.runtime(), network,
                                             pool::Worker::Options{node.record.peer, {2, 2}});
  auto& catalog = machine.Start<catalog::Catalog>(machine.runtime(), machine.consensus());
  auto& directory =
      machine.Start<catalog::Directory>(machine.runtime(), machine.consensus(), node.name());
  node.registration =
      &machine.Start<catalog::Registration>(machine.runtime(), catalog, directory, node.record);
  NEAP_CHECK(co_await node.worker->Run());
}

void Cluster::Stop(Node& node, bool power_lost) {
  node.refused = nullptr;  // A fault may be about to change what that disk has.
  power_lost ? node.machine.LosePower() : node.machine.Kill();
  node.host = nullptr;
  node.worker = nullptr;
  node.enabled = false;
}

void Cluster::Terminate(Node& node) {
  node.enabled = false;
  node.machine.Spawn(Wind(node));
}

Task<> Cluster::Wind(Node& node) {
  co_await io::Yield(node.machine.runtime());
  if (node.host != nullptr) co_await node.host->HandOver();
  if (node.worker != nullptr) {
    co_await node.registration->Withdraw();
    co_await node.worker->Drain(kWorkerDrain);
  }
  Exit(node);
}

void Cluster::Exit(Node& node) {
  node.machine.runtime().After(0s, [this, &node] {
    const bool enabled = node.enabled;
    sim::Disk* const refused = node.refused;
    Stop(node, false);
    node.enabled = enabled;
    node.refused = refused;
    world_.timeline().After(kRestartGap, [this, &node] {
      if (node.enabled) Start(node);
    });
  });
}

}  // namespace neap::torture
