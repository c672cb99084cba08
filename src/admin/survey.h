// admin/survey.h: the state of the fleet, from asking every node.
//
// With the catalog down or lost it still works, from the seeds and from the hosts' own copies of
// the directory and of their databases' records.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "admin/cluster.h"
#include "admin/database_view.h"
#include "admin/hot_partitions.h"
#include "pool/stats.h"
#include "purge/former_holders.h"

namespace neap::admin {

// When a node was asked and when it answered, by this machine's clock.
struct Exchange {
  Instant asked{};
  Instant answered{};
};

struct HostView {
  catalog::Node node;
  Result<host::HostReport> report;
  Exchange exchange;
  host::Reach reach;  // Empty unless it was asked: see admin/reach.h.

  // Whether it has told of every replica that it has.
  [[nodiscard]] bool heard() const { return report && !report->has_unread_folder; }
};

struct WorkerView {
  catalog::Node node;
  Result<pool::WorkerStats> stats;
  Exchange exchange;
};

enum class Dropped : std::uint8_t { kWillNotDo, kWillDo };
enum class Order : std::uint8_t { kDropped, kOverrideBegun, kOverruled, kRewindUndone };

struct Survey {
  Instant taken{};
  Result<> catalog;  // Whether it could be read.
  // Empty unless it was lost and has not been rebuilt. A clause about it, and what to do.
  std::string loss;
  bool catalog_knows_every_node = true;
  bool settings_known = true;
  std::vector<io::Consensus::Member> catalog_members;
  std::optional<Instant> own_certificate_ends;  // The operator's.
  catalog::ClusterSettings settings;
  Format format = kNewestFormat;
  bool on_one_machine = true;  // The whole cluster is: see catalog/machines.h.
  std::vector<HostView> hosts;
  std::vector<WorkerView> workers;
  std::size_t stopped_workers = 0;  // Besides. They stopped in order, and were not removed.
  // By name. A dropped one is here while some host, even a removed one, still holds it.
  std::vector<DatabaseView> databases;
  // The rest of the catalog's records.
  std::vector<catalog::Database> erased;
  catalog::Marks marks;
  // The folders that the catalog shows to be out of their hosts' sight.
  std::vector<purge::Unread> unread;
  // Databases whose hosts have a record from before a noted order. See missed_orders.h.
  std::map<std::pair<DbId, Order>, std::uint64_t> missed;  // With the note's version.
  // Nodes that hosts remember and the catalog does not. It drops none unless it is lost.
  std::set<NodeName> forgotten;
  std::vector<HotPartition> hot_partitions;  // Only SurveyAround looks for them.
};

// These connect by themselves. The first leaves out the databases.
Task<Survey> SurveyNodes(Cluster& cluster);
Task<Survey> SurveyFleet(Cluster& cluster);
// As SurveyNodes, with no deputies. Only this shows which nodes accept the command's credentials.
Task<Survey> SurveyNodesDirectly(Cluster& cluster);
// Reads the records and asks for the replicas anew, but waits for no host that was silent.
Task<Survey> SurveyFleetAgain(Cluster& cluster, const Survey& earlier);
// Asks no host, unless the catalog may lack some database.
Task<Result<Survey>> SurveyCatalog(Cluster& cluster);
Task<Result<DatabaseView>> SurveyDatabase(Cluster& cluster, std::string name,
                                          Dropped dropped = Dropped::kWillNotDo);
// That gives only the first of a database's partitions, and this all that can be found, by number.
// With a name such as "big:3", both give that one.
Task<Result<std::vector<DatabaseView>>> SurveyPartitions(Cluster& cluster, std::string name,
                                                         Dropped dropped = Dropped::kWillNotDo);
// Those of the database of that name, or else of a dropped one that some host still holds.
[[nodiscard]] std::vector<DatabaseView> FindIn(const Survey& survey, const std::string& name);
// The nodes, and the partitions of that one database.
Task<Result<Survey>> SurveyAround(Cluster& cluster, std::string name);

// Fails if neither the catalog nor any host answered, so that the survey says nothing.
[[nodiscard]] Result<> CheckAnyAnswer(const Survey& survey);

struct Recalled : host::ClusterReport {
  std::set<NodeName> heard;      // The hosts that answered.
  std::set<NodeName> forgotten;  // As in a survey.
  std::set<NodeName> unaware;    // Hosts that answer, and do not know that they were removed.
};

// A few hosts know every node, but may all have missed the same change.
enum class Ask : std::uint8_t { kAFew, kAll };

// The directory as the hosts remember it. The cluster learns of its nodes, and the hosts among them
// are asked in their turn.
Task<Recalled> RecallDirectory(Cluster& cluster, Ask ask = Ask::kAFew);

// Asks the record's holders.
Task<DatabaseView> View(Cluster& cluster, catalog::Database record);
Task<std::vector<DatabaseView>> ViewEach(Cluster& cluster, std::vector<catalog::Database> records);

}  // namespace neap::admin
