// A simulated cluster with one database, "acme", for tests that tell one story each.
#pragma once

#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "host/host.h"
#include "pool/worker.h"
#include "sim/world.h"

namespace neap::host {

class Cluster {
 public:
  static constexpr Duration kInterval = 20s;
  // The interval, and the lateness that is allowed.
  static constexpr Duration kPurgeBound = kInterval + kInterval / 20;
  static constexpr DbId kDb{1};

  // The database is on the first three hosts, and host 0 leads it.
  explicit Cluster(std::size_t hosts = 3, std::uint64_t seed = 1,
                   std::uint32_t shards = DefaultShards());
  // One, unless NEAP_TEST_SHARDS is set.
  [[nodiscard]] static std::uint32_t DefaultShards();

  [[nodiscard]] sim::World& world() { return world_; }
  [[nodiscard]] sim::Machine& machine(std::size_t host) { return *machines_[host]; }
  [[nodiscard]] sim::Machine& worker() { return *worker_; }
  // The host must be running.
  [[nodiscard]] Host& host(std::size_t host) { return *hosts_[host]; }
  [[nodiscard]] replication::Replica& replica(std::size_t host);
  // Those of the shard that has the database.
  [[nodiscard]] replication::Replicas& replicas(std::size_t host, DbId db = kDb) {
    Host& its = *hosts_[host];
    return its.shards().Peek(its.replicas().shards().Of(db)).replicas();
  }
  [[nodiscard]] redis::DeskCounters desks(std::size_t host) {
    return hosts_[host]->shards().Peek(0).tenants().desk_counters();
  }
  [[nodiscard]] HostReport Report(std::size_t host);
  [[nodiscard]] catalog::Database Record();
  [[nodiscard]] std::vector<NodeName> InSync();

  void Start(std::size_t host) { Start(host, OptionsOf(host)); }
  // Runs a host on that machine with other options: as another, at another address, or on
  // other disks.
  void Start(std::size_t host, Options options, const std::vector<std::size_t>& disks = {0});
  [[nodiscard]] Options OptionsOf(std::size_t host);
  // The machine's folders then can't be told from the other's, as if all of it had been cloned.
  void MakeCloneOf(std::size_t host, std::size_t original) { sites_[host] = sites_[original]; }
  // Why the machine's host stopped by itself. Empty if it has not, since it was last started.
  [[nodiscard]] const std::string& exit(std::size_t host) const { return exits_[host]; }
  pool::Worker& StartWorker(std::uint64_t rate = 0);
  // Starts it again at another address, as if on that machine.
  void MoveWorker(Address address);
  void Change(const std::function<void(catalog::Database&)>& change);
  // Cuts a host off from the other hosts and the catalog, but not from clients.
  void CutOff(std::size_t host);
  // Waits until the database is where it is wanted, and serving.
  [[nodiscard]] bool Settle();

  // Later commands go to this database, which has the same password.
  void Use(std::string database) { database_ = std::move(database); }
  // One command on a new connection. The reply as text: "OK", "7", "(nil)", "-ERR ...".
  Task<std::string> Send(std::size_t host, std::vector<std::string> command);
  std::string Do(std::size_t host, std::vector<std::string> command) {
    return world_.Run(Send(host, std::move(command)));
  }
  // Sets key-0, key-1 and so on to values that start with `tag`, and checks that they are so.
  void Fill(std::size_t host, std::size_t keys, std::string_view tag);
  void ExpectFilled(std::size_t host, std::size_t keys, std::string_view tag);

  // The files, on any host, that hold these bytes.
  [[nodiscard]] std::vector<std::string> Search(std::string_view bytes);
  // The host's run files that its manifest does not name, and those it names that are not there.
  [[nodiscard]] std::vector<std::string> StrayAndMissingFiles(std::size_t host);

 private:
  sim::World world_;
  const std::uint32_t shards_;
  std::vector<sim::Machine*> machines_;
  std::vector<Host*> hosts_;
  std::vector<std::string> exits_;
  std::vector<std::string> sites_;
  sim::Machine* worker_;
  catalog::Node worker_node_;
  sim::Machine* client_;
  catalog::Catalog catalog_;
  std::string database_ = "acme";
};

}  // namespace neap::host
