#include "tests/host/cluster.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/checksum.h"
#include "catalog/password.h"
#include "pool/worker.h"
#include "redis/client.h"

namespace neap::host {
namespace {

constexpr Duration kReplyLimit = 15s;

catalog::Node NodeOf(const sim::Machine& machine, catalog::Role role) {
  return {.name = machine.name(),
          .role = role,
          .peer = machine.name() + ":2",
          .client = machine.name() + ":1"};
}

Task<> Ignore(Task<Result<>> run) { std::ignore = co_await run; }

Task<> RunToExit(sim::Machine& machine, Host& host, std::string& why) {
  why = (co_await host.Run()).error().message;
  machine.runtime().After(0s, [&machine] { machine.Kill(); });
}

std::string Value(std::string_view tag, std::size_t key) {
  return fmt::format("{}-{:0200}", tag, key);
}

}  // namespace

Cluster::Cluster(std::size_t hosts, std::uint64_t seed, std::uint32_t shards)
    : world_(seed),
      shards_(shards),
      hosts_(hosts),
      exits_(hosts),
      worker_(&world_.AddMachine("worker")),
      worker_node_(NodeOf(*worker_, catalog::Role::kWorker)),
      client_(&world_.AddMachine("client")),
      catalog_(client_->runtime(), client_->consensus()) {
  spdlog::set_level(spdlog::level::off);
  catalog::Database record{.id = kDb,
                           .name = "acme",
                           .created = world_.WallTime(),
                           .settings = {.families = {"default"},
                                        .interval = kInterval,
                                        .slice_bytes = 16 * kKiB,
                                        .compression = Compression::kNone},
                           .passwords = {catalog::HashPassword("secret", 1, world_.random())}};
  for (std::size_t host = 0; host < hosts; ++host) {
    machines_.push_back(&world_.AddMachine(fmt::format("host-{}", host)));
    sites_.push_back(machine(host).name());
    if (host < 3) record.wanted.push_back(machine(host).name());
    Start(host);
  }
  StartWorker();
  NEAP_CHECK(world_.Run(catalog_.Register(worker_node_)));
  NEAP_CHECK(world_.Run(catalog_.Create(std::move(record))));
  NEAP_CHECK(Settle());
}

replication::Replica& Cluster::replica(std::size_t host) {
  replication::Replica* const replica = replicas(host).Find(kDb);
  NEAP_CHECK(replica != nullptr);
  return *replica;
}

std::uint32_t Cluster::DefaultShards() {
  const char* const given = secure_getenv("NEAP_TEST_SHARDS");
  return given != nullptr ? std::stoul(given) : 1;
}

// With one shard it takes no time.
HostReport Cluster::Report(std::size_t host) {
  Host& its = *hosts_[host];
  if (!its.replicas().shards().several()) return its.Report().RunAtOnce().value();
  std::optional<HostReport> report;
  machine(host).Spawn([](Host& asked, std::optional<HostReport>& answer) -> Task<> {
    answer = co_await asked.Report();
  }(its, report));
  NEAP_CHECK(world_.RunUntil([&] { return report.has_value(); }, 1min));
  return report.value();
}

catalog::Database Cluster::Record() { return world_.Run(catalog_.Get(kDb)).value(); }

std::vector<NodeName> Cluster::InSync() {
  std::vector<NodeName> in_sync = Record().config.in_sync;
  std::ranges::sort(in_sync);
  return in_sync;
}

Options Cluster::OptionsOf(std::size_t host) {
  return {.self = NodeOf(machine(host), catalog::Role::kHost),
          .memory_bytes = 256 * kKiB,
          .cache_bytes = 64 * kKiB,
          .shards = shards_};
}

void Cluster::Start(std::size_t host, Options options, const std::vector<std::size_t>& disks) {
  sim::Machine& on = machine(host);
  std::vector<DataFolder> folders;
  folders.reserve(disks.size());
  for (const std::size_t disk : disks)
    folders.push_back({on.disk(disk), fmt::format("disk-{}", disk), Checksum(sites_[host], disk)});
  hosts_[host] =
      &on.Start<Host>(on.runtime(), folders, on.network(), on.consensus(), std::move(options));
  exits_[host].clear();
  on.Spawn(RunToExit(on, *hosts_[host], exits_[host]));
}

pool::Worker& Cluster::StartWorker(std::uint64_t rate) {
  const pool::Worker::Options options{.address = worker_node_.peer, .rate_bytes_per_s = rate};
  auto& started = worker().Start<pool::Worker>(worker().runtime(), worker().network(), options);
  worker().Spawn(Ignore(started.Run()));
  return started;
}

void Cluster::MoveWorker(Address address) {
  worker().Kill();
  worker_node_.peer = std::move(address);
  StartWorker();
  NEAP_CHECK(world_.Run(catalog_.Register(worker_node_)));
}

void Cluster::Change(const std::function<void(catalog::Database&)>& change) {
  NEAP_CHECK(world_.Run(catalog_.Update(kDb, [&](catalog::Database& record) {
    change(record);
    return Result<>();
  })));
}

void Cluster::CutOff(std::size_t host) {
  for (sim::Machine* other : machines_) {
    if (other != &machine(host)) sim::World::Cut(machine(host), *other);
  }
  machine(host).consensus().conditions().reachable = false;
}

bool Cluster::Settle() {
  for (int tries = 0; tries < 600; ++tries) {
    world_.RunFor(100ms);
    if (!catalog::Settled(Record())) continue;
    for (std::size_t host = 0; host < hosts_.size(); ++host) {
      if (!machine(host).running()) continue;
      const replication::Primary* const primary = replicas(host).PrimaryOf(kDb);
      if (primary != nullptr && primary->serving()) return true;
    }
  }
  return false;
}

Task<std::string> Cluster::Send(std::size_t host, std::vector<std::string> command) {
  redis::Client client(client_->runtime(), client_->network(),
                       NodeOf(machine(host), catalog::Role::kHost).client);
  if (const Result<> in = co_await client.LogIn(database_, "secret", kReplyLimit); !in) {
    co_return "(no login) " + in.error().message;
  }
  client.Send(std::vector<std::string_view>(command.begin(), command.end()));
  const Result<redis::Reply> reply = co_await client.Receive(kReplyLimit);
  if (!reply || reply->outcome_unknown()) co_return "(unknown)";
  switch (reply->kind) {
    case redis::Reply::Kind::kNull:
      co_return "(nil)";
    case redis::Reply::Kind::kInteger:
      co_return std::to_string(reply->integer);
    case redis::Reply::Kind::kError:
      co_return "-" + reply->text;
    default:
      co_return reply->text;
  }
}

void Cluster::Fill(std::size_t host, std::size_t keys, std::string_view tag) {
  for (std::size_t key = 0; key < keys; ++key) {
    ASSERT_EQ(Do(host, {"SET", fmt::format("key-{}", key), Value(tag, key)}), "OK");
  }
}

void Cluster::ExpectFilled(std::size_t host, std::size_t keys, std::string_view tag) {
  for (std::size_t key = 0; key < keys; ++key) {
    ASSERT_EQ(Do(host, {"GET", fmt::format("key-{}", key)}), Value(tag, key));
  }
}

std::vector<std::string> Cluster::Search(std::string_view bytes) {
  std::vector<std::string> found;
  for (sim::Machine* host : machines_) {
    for (const std::string& path : host->disk().Search(bytes)) {
      found.push_back(host->name() + "/" + path);
    }
  }
  return found;
}

std::vector<std::string> Cluster::StrayAndMissingFiles(std::size_t host) {
  std::vector<std::string> odd = machine(host).disk().Paths();
  std::erase_if(odd, [](const std::string& path) { return !path.starts_with("files/"); });
  for (const FileInfo& file : engine::Files(replica(host).store().history().manifest())) {
    const std::string id = fmt::format("{:016x}", static_cast<std::uint64_t>(file.id));
    const auto named = [&](const std::string& path) { return path.find(id) != std::string::npos; };
    if (std::erase_if(odd, named) == 0) odd.push_back("missing " + id);
  }
  return odd;
}

}  // namespace neap::host
