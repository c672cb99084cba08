// control/fleet_map.h: where every database is wanted, and the load that this puts on each host.
//
// It is small enough for one host to hold for the whole fleet, and is updated a record at a time.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/load.h"
#include "catalog/records.h"
#include "control/messages.h"

namespace neap::control {

// A host keeps its number for as long as the map lives.
using HostIndex = std::uint32_t;
using HostList = boost::container::small_vector<HostIndex, 3>;

class FleetMap {
 public:
  // What one host has of one partitioned database.
  struct Siblings {
    std::uint16_t replicas = 0;
    std::uint16_t primaries = 0;
  };

  struct Host {
    // `whole` is the id of a first partition. An ordinary database has none, and no siblings.
    [[nodiscard]] Siblings SiblingsOf(std::optional<DbId> whole) const {
      const auto found = whole ? siblings.find(*whole) : siblings.end();
      return found == siblings.end() ? Siblings{} : found->second;
    }

    NodeName name;
    std::uint32_t zone = 0;     // Zero if none was given.
    std::uint32_t machine = 0;  // Hosts with one IP address share it.
    bool open = false;          // In the directory, and not draining.
    bool up = true;
    bool nearly_full = false;
    std::optional<std::uint64_t> capacity_bytes;
    std::set<DbId> misfits;  // They are wanted here, and don't fit.
    std::set<DbId> unsound;  // It has no sound replica of them, whatever their records say.

    std::set<DbId> databases;
    std::size_t replicas = 0;  // Those, and any that SetLoad told of.
    std::uint64_t bytes = 0;
    std::size_t primaries = 0;
    // The hosts that it shares databases with, and how many.
    boost::container::flat_map<HostIndex, std::uint32_t> peers;
    boost::container::flat_map<DbId, Siblings> siblings;
  };

  struct Database {
    [[nodiscard]] std::uint64_t own_bytes() const { return bytes - std::min(bytes, foreign_bytes); }

    HostList wanted;
    HostList in_sync;
    std::optional<DbId> whole;  // Set if it is a partition.
    std::uint32_t number = 0;
    std::optional<std::uint32_t> parent;  // The number of the one that it is being split from.
    bool automatic = false;               // Only a first partition knows.
    std::uint64_t version = 0;
    std::uint64_t bytes = 0;
    std::uint64_t foreign_bytes = 0;  // Of those. See ReplicaUsage.
    bool pinned = false;
    bool settled = false;
    bool has_former_holder = false;
    // The latest time that all of its replicas were seen to have purged through, in one round.
    Instant purged_through{};
    Instant noted_through{};  // The least in its record.

    // From the last round of usage reports.
    bool has_survivor = false;  // A replica had stayed up.
    std::uint8_t reports = 0;
    Instant least_purged_through = Instant::max();
  };

  void SetNodes(const std::map<NodeName, catalog::Node>& nodes);
  void SetUp(const NodeName& host, bool up) { hosts_[Index(host)].up = up; }
  // Ignores a record that is older than the one it has.
  void Set(const catalog::Database& record);
  void SetWanted(DbId id, HostList wanted);
  void Erase(DbId id);

  // In place of the records that a host has now. Call it before any Set.
  void SetLoad(const NodeName& name, const catalog::Load& load, bool nearly_full);

  // For a partition that is part of such a load already.
  void AddSibling(const catalog::Database& record);

  // A round of usage reports is BeginRound, then SetUsage for each host that answered.
  void BeginRound();
  void SetUsage(const NodeName& host, const Usage& usage);

  [[nodiscard]] HostIndex Index(const NodeName& host);
  [[nodiscard]] HostList Indexes(const std::vector<NodeName>& hosts);
  [[nodiscard]] std::vector<NodeName> Names(const HostList& hosts) const;

  [[nodiscard]] const std::vector<Host>& hosts() const { return hosts_; }
  [[nodiscard]] const std::map<DbId, Database>& databases() const { return databases_; }
  // Fewer than hosts(), which keeps those that were removed.
  [[nodiscard]] std::size_t registered_hosts() const { return registered_hosts_; }
  [[nodiscard]] std::size_t open_hosts() const { return open_hosts_; }
  // Among the open hosts. One with no zone counts as a zone.
  [[nodiscard]] std::size_t open_zones() const { return open_zones_; }
  [[nodiscard]] std::size_t open_machines() const { return open_machines_; }
  // Over all hosts.
  [[nodiscard]] std::size_t replicas() const { return replicas_; }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }

  [[nodiscard]] std::vector<DbId> PartitionsOf(DbId whole) const;
  [[nodiscard]] bool SplitsByItself(DbId whole) const;
  // It is settled, its hosts are up, and it is neither half of a split that is under way.
  [[nodiscard]] bool AtRest(const Database& database) const;
  // Those none of whose in-sync replicas is up.
  [[nodiscard]] std::size_t CountUnreachable() const;

 private:
  void Count(DbId id, const Database& database);
  void CountSiblings(const Database& database, int change);
  void Discount(DbId id, const Database& database);
  std::uint32_t Label(const std::string& text);

  std::vector<Host> hosts_;
  std::map<NodeName, HostIndex> indexes_;
  std::map<std::string, std::uint32_t> labels_{{"", 0}};
  std::map<DbId, Database> databases_;
  // Both hold the id of a first partition, and then that of one of its partitions.
  std::set<std::pair<DbId, DbId>> partitions_;
  std::set<std::pair<DbId, DbId>> children_;  // Those that have a parent.
  std::size_t registered_hosts_ = 0;
  std::size_t open_hosts_ = 0;
  std::size_t open_zones_ = 0;
  std::size_t open_machines_ = 0;
  std::size_t replicas_ = 0;
  std::uint64_t bytes_ = 0;
};

}  // namespace neap::control
