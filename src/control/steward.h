// control/steward.h: the elected controller's work: repair, drains and balance.
//
// It moves nothing itself: it edits each database's `wanted` hosts, and the replicas do the rest.
// All that it knows comes from the catalog and from asking the hosts, so it may be destroyed at any
// point, and its successor carries on.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "catalog/catalog.h"
#include "catalog/directory.h"
#include "control/fleet_map.h"
#include "control/hot_hosts.h"
#include "control/partition_keeper.h"
#include "control/placement.h"
#include "control/registrar.h"
#include "rpc/dialer.h"

namespace neap::control {

inline constexpr Duration kPingLimit = 2s;

// To a host. True if it can't reach the catalog. Also if it is the controller, most
// hosts seem silent to it, and so does the one that asks.
struct IsCutOff {
  static constexpr rpc::Type kType = 92;
  static constexpr Duration kLimit = 15s;
  using Reply = bool;
  NodeName asker;
};

// Is given each version of a dropped database's record.
using OnDropped = std::function<void(const catalog::Database&)>;

class Steward {
 public:
  Steward(io::Runtime& runtime, rpc::Dialer& dialer, catalog::Catalog& catalog,
          catalog::Directory& directory, OnDropped on_dropped = {});

  // A lookout says that the host has gone, or come back.
  void OnTip(const NodeName& host);
  void OnHot(const NodeName& host);

  // It then changes nothing, since the fault is more likely here, or in the power, than in them.
  [[nodiscard]] bool MostHostsAreSilent() const {
    return 2 * away_since_.size() > map_.registered_hosts();
  }
  [[nodiscard]] const FleetMap& map() const { return map_; }
  // The in-sync hosts of the database that has the name, as the catalog last showed them.
  [[nodiscard]] std::vector<NodeName> HostsOf(const std::string& name) const;

 private:
  struct Spell {
    Uptime since{};
    Uptime last{};
    int absences = 0;
  };
  // It takes one of its target's slots until it has settled and been paid for.
  struct Move {
    HostIndex target = 0;
    std::uint64_t bytes = 0;
    Uptime paid_for;
    Uptime given_up;
  };
  enum class Need : std::uint8_t { kNone, kCool, kReplace, kUnblock };

  void OnDatabase(DbId id, const catalog::Database* record);
  Task<> FollowNodes();
  Task<> PingHosts();
  Task<Result<>> PingHost(catalog::Node host, Duration delay, Duration limit = kPingLimit);
  Task<> Investigate(catalog::Node host);
  void NoteAbsence(const NodeName& host, bool anew);
  Task<> GatherUsage();
  void NoteUnheard(const catalog::Node& host, Usage& usage);
  Task<> WatchWhileDeaf(catalog::Node host);
  Task<> RecordLastPurges(NodeName host);

  Task<> Work();
  // Each of these returns whether it has more to do at once.
  Task<bool> Repair();
  Task<bool> AddSecondReplicas();
  Task<bool> Evacuate(HostIndex host);
  Task<bool> RelieveHotHosts();
  Task<bool> SpreadPartitions();
  Task<bool> Balance();
  // Starts what PlaceBetter says, or what else it says if load rules that out. Returns whether
  // there is any such step, be it started or not.
  Task<bool> Improve(DbId id, HostList wanted);

  [[nodiscard]] bool Unchanged(DbId id, std::uint64_t version) const;
  [[nodiscard]] std::optional<Duration> AwayFor(HostIndex host) const;
  [[nodiscard]] Need NeedOf(DbId id, HostIndex host) const;
  [[nodiscard]] bool HoldsUpADrain(const FleetMap::Database& database) const;
  void FreeSlots();
  [[nodiscard]] Arrivals OnTheirWay() const;
  // False if the hosts involved have too much to do already, or the catalog refused.
  Task<bool> Start(DbId id, HostList wanted, Need need);

  io::Runtime& runtime_;
  rpc::Dialer& dialer_;
  catalog::Catalog& catalog_;
  catalog::Directory& directory_;
  OnDropped on_dropped_;

  FleetMap map_;
  Registrar registrar_{runtime_, catalog_, directory_, map_};
  PartitionKeeper partitions_{runtime_, catalog_, map_};
  HotHosts hot_hosts_{runtime_, dialer_, directory_, map_};
  bool listed_ = false;
  std::map<std::string, DbId> ids_;
  std::set<DbId> singles_;  // Wanted on one host, as version 0.5 allowed. They do not serve.
  std::map<NodeName, Uptime> away_since_;
  std::map<NodeName, Spell> spells_;
  std::map<DbId, Move> moves_;
  // The hosts that are being asked whether they are cut off, and whether they have said so.
  std::map<NodeName, bool> deaf_;

  Uptime usage_due_{};
  Uptime balance_due_{};  // Brought forward when a host comes or goes.
  Uptime rebuilt_by_{};   // Until then the map may lack most databases.
  // Balancing goes round the databases in order of id, until a whole round finds nothing to do.
  DbId examined_{};
  std::size_t unexamined_ = 0;
  std::size_t unrelieved_ = 0;  // Likewise, but only for replicas to take off full hosts.
  // Partitions don't wait for the round. Their databases come first, by the id of the first.
  std::set<DbId> changed_wholes_;
  std::vector<DbId> unspread_;
  Scope scope_;
};

}  // namespace neap::control
