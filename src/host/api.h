// host/api.h: what operators' commands may ask of a host, at its peer address.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "archive/lag.h"
#include "catalog/load.h"
#include "catalog/records.h"
#include "clock/leap.h"
#include "engine/manifest.h"
#include "engine/report.h"
#include "engine/shared.h"
#include "io/credentials.h"
#include "io/disk.h"
#include "log/sync_times.h"
#include "purge/places.h"
#include "redis/server.h"
#include "replication/counters.h"
#include "replication/image.h"
#include "replication/messages.h"
#include "rpc/channel.h"
#include "tenancy/shortage.h"

namespace neap::host {

struct FolderReport {
  std::string path;
  std::string id;       // Empty unless its label has one.
  bool in_use = false;  // Or else it has yet to be listed in the others' labels.
  std::uint64_t replicas = 0;
  io::DiskSpace disk;
  std::string failure;  // Why the host is doing without it, if it is.
};

struct HostReport {
  static constexpr bool kAdvisory = true;
  static constexpr std::size_t kFieldsInV5 = 34;

  NodeName name;
  std::string version;
  Instant wall_time{};
  Duration uptime{};
  bool listed = false;      // It has read its part of the catalog since it started.
  bool wound_back = false;  // The catalog is older than its replicas, so it changes nothing there.
  replication::Condition condition;
  io::DiskSpace disk;
  Duration log_stalled_for{};
  std::uint64_t replicas = 0;
  std::uint64_t primaries = 0;
  std::uint64_t log_memory_bytes = 0;
  std::uint64_t cache_bytes = 0;
  engine::Counters engines;
  replication::Counters replication;
  redis::Counters tenants;
  log::SyncTimes syncs;
  std::optional<std::uint64_t> open_file_limit;
  Format format = Format::kV1;                  // That it writes.
  std::string disk_trouble;                     // The latest error, if its disk keeps failing.
  std::uint64_t deaths = 0;                     // In a row, each soon after it started.
  std::string slowness;                         // What is slow, if it has stepped aside for that.
  std::optional<std::uint64_t> verified_bytes;  // Read by `db verify` and the scrub.
  // If it is the controller, the databases none of whose in-sync replicas answer it.
  std::uint64_t unreachable_databases = 0;
  std::vector<tenancy::Shortage> shortages;
  std::string log_trouble;  // Why it can't free its log, if it can't.
  pool::Spending spending;
  double nominal_bytes_per_s = 0;  // The bytes of each database that it leads, over its interval.
  io::CredentialsReport credentials;
  std::vector<FolderReport> folders;
  std::vector<std::string> missing_folders;  // Their ids.
  bool has_unread_folder = false;            // So it may have replicas that it does not report.
  bool frozen = false;  // It saw etcd replaced, and changes nothing there until a rebuild ends.
  std::uint64_t strays = 0;  // Its replicas of databases that the catalog lacks.
  // The `cache` that would hold the indexes of the files that it reads. Zero if it has as much.
  std::uint64_t wanted_cache_bytes = 0;
  archive::Lag archive;
  bool files_replaced = false;  // In one of its folders. See files_folder.h.
};

struct DescribeHost {
  static constexpr rpc::Type kType = 50;
  using Reply = HostReport;
};

// A host's copy of the directory, which outlasts the catalog.
struct ClusterReport {
  std::vector<catalog::Node> nodes;  // Also those that were removed.
  catalog::ClusterSettings settings;
  Format format = Format::kV1;
  bool unsaved = false;  // Its disk has yet to store an operator's change.
};

struct DescribeCluster {
  static constexpr rpc::Type kType = 51;
  using Reply = ClusterReport;
};

// All that is needed to add a database. Its size does not depend on how many there are.
struct LoadReport {
  struct Stray {
    DbId id{};
    std::string name;
  };

  catalog::Load load;
  bool nearly_full = false;
  std::optional<DbId> sample;  // One that it is a member of.
  std::vector<Stray> strays;   // Those that it did not find when it last listed the catalog.
};

struct DescribeLoad {
  static constexpr rpc::Type kType = 59;
  using Reply = LoadReport;
};

enum class Role : std::uint8_t { kNone, kFollower, kPrimary };

struct ReplicaReport {
  static constexpr std::size_t kFieldsInV3 = 23;
  static constexpr std::size_t kFieldsInV4 = 24;
  static constexpr std::size_t kFieldsInV5 = 25;
  static constexpr std::size_t kFieldsInV6 = 28;
  static constexpr bool kAdvisory = true;

  DbId id{};
  std::optional<catalog::Database> record;  // If asked for, and if it has one.
  Role role = Role::kNone;
  bool serving = false;  // As the primary.
  std::string obstacle;  // Why it neither serves nor backs a primary: a clause about "it".
  replication::Standing standing{};
  replication::Position last;
  LogIndex committed = 0;
  std::uint64_t bytes = 0;  // Of the files in its manifest.
  std::uint64_t missing_files = 0;
  // Nothing deleted before this is on the host's disk. Absent if none of the tenant's data is. It
  // dips, even to Instant{}, while files of unknown age come or go.
  std::optional<Instant> purged_through;
  std::optional<engine::EngineReport> engine;  // From a primary that has started.
  std::uint64_t stored_files = 0;  // In its manifest or not, so it shows how far a clone has come.
  purge::Places places;            // What purged_through is the least of.
  std::optional<Instant> wall_time;
  std::optional<Instant> oldest_unflushed;      // The time of that write.
  std::uint64_t bytes_to_go = 0;                // That are being written, read or freed for it.
  std::string lack_of_room;                     // Why its files don't fit, if they don't.
  replication::Condition condition;             // Of its host.
  std::optional<std::uint64_t> stored_version;  // Of the latest record that is synced to its disk.
  std::optional<Instant> database_time;         // From a primary that serves.
  clock::Setback setback;  // The times above go by the database's, and do not allow for it.
  // What its only clock would read, if that has been set back and the setback has yet to say so.
  std::optional<Instant> unstepped_time;
  // Its times go by one clock, and it can't tell whether that has been set back. From format 4.
  bool unchecked = false;
  std::vector<clock::Leap> leaps;   // Of the only machine's clock. From format 5.
  std::optional<SlotSet> slots;     // A partition's, by its manifest.
  std::uint64_t foreign_bytes = 0;  // About so many of `bytes` are other partitions' keys.
  // Its host has yet to tell the catalog of its folders, so it may have left one behind.
  bool folders_untold = false;
  Duration lag{};  // How far `database_time` may be behind, while clocks differ.

  // It needs the record.
  [[nodiscard]] bool HasStored(std::uint64_t version) const {
    return record && stored_version.value_or(record->version) >= version;
  }
  // Then the rest is from memory, or blank, and says nothing of what is on the disk.
  [[nodiscard]] bool InFailedFolder() const {
    return std::ranges::count(places, purge::Place::kFailedFolder, &purge::Bound::place) > 0;
  }
};

struct DescribeReplicas {
  static constexpr rpc::Type kType = 52;
  using Reply = std::vector<ReplicaReport>;  // Those that it lacks are left out.
  std::vector<DbId> ids;                     // Empty means all.
  bool with_records = false;
};

struct Reach {
  bool catalog_silent = false;
  std::vector<NodeName> silent_peers;
};

// The host tries the catalog and these peers now.
struct CheckReach {
  static constexpr rpc::Type kType = 67;
  static constexpr Duration kLimit = 2s;
  using Reply = Reach;
  std::vector<NodeName> peers;
};

// Afterwards no release that lacks the format starts on the host's folders. Peers that hear of a
// rise first may send it data that such a release would spoil.
struct PrepareForFormat {
  static constexpr rpc::Type kType = 79;
  using Reply = rpc::Done;
  Format format = Format::kV1;
};

// The latest format that any of its folders is prepared for.
struct DescribePreparation {
  static constexpr rpc::Type kType = 110;
  using Reply = Format;
};

// How demand is laid out: see schedule::Measures.
struct Window {
  Instant start{};
  Duration interval{};
  std::uint64_t worker_bytes_per_s = 0;
};

// Bytes in each bin of one interval.
struct Outlook {
  std::vector<double> demand;
  // Slices by where in their own interval their next rewrite lies, and by where they steer to.
  std::vector<double> triggers;
  std::vector<double> phases;
};

// The rewrites to come in the databases that the host leads.
struct Forecast {
  static constexpr rpc::Type kType = 53;
  using Reply = Outlook;
  Window window;
};

struct Review {
  static constexpr std::size_t kFieldsInV3 = 2;
  static constexpr bool kAdvisory = true;
  static constexpr std::size_t kIntervals = 5;
  static constexpr std::size_t kSteps = 10;  // In each interval.

  std::vector<double> demand;
  std::vector<schedule::Totals> steps;  // By when they finished.
  std::vector<Duration> overdue;  // The longest that a replica was past its deadline, in each step.
};

// Sums up the periodic rewrites that the host has led.
struct ReviewRewrites {
  static constexpr rpc::Type kType = 66;
  using Reply = Review;
  Window window;
};

struct RecordedRewrite {
  std::string db;
  std::string family;
  schedule::Rewrite rewrite;
  // No rewrite: at `rewrite.finished`, this host's replica was purged through too early a time.
  bool missed_deadline = false;

  static constexpr std::size_t kFieldsInV3 = 3;
};

struct RewritePage {
  std::vector<RecordedRewrite> rows;
  std::optional<std::uint64_t> next;  // The page to ask for next, unless this was the last.
};

// The recent periodic rewrites that the host led. Use admin/rewrites.h.
struct ListRewrites {
  static constexpr rpc::Type kType = 65;
  using Reply = RewritePage;
  std::string db;  // Empty means all.
  std::uint64_t page = 0;
};

// The record of a database that the host is a member of. kNotFound otherwise.
struct FindDatabase {
  static constexpr rpc::Type kType = 54;
  using Reply = catalog::Database;
  std::string name;
};

// Flushes the database if the host leads it, and rids the host's log of what is flushed. The
// drill and tests send it. A purge does not need to: see replication/scourer.h.
struct Scour {
  static constexpr rpc::Type kType = 55;
  using Reply = ReplicaReport;
  DbId id{};
};

struct Verified {
  static constexpr bool kAdvisory = true;

  LogIndex committed = 0;
  std::uint64_t manifest_checksum = 0;  // The same on all replicas, once an edit has reached them.
  std::uint64_t files = 0;
  std::uint64_t bytes = 0;
  std::vector<std::string> problems;  // What is damaged is then replaced.
  std::vector<FileId> damaged_files;  // Or missing.
};

// Reads every file of the replica, its checkpoint, and the host's log.
struct Verify {
  static constexpr rpc::Type kType = 56;
  static constexpr bool kAdvisory = true;
  using Reply = Verified;
  DbId id{};
  std::vector<FileId> only;  // If there are any, it need read no more than those that it needs.
};

// To the primary. Gives up what no replica can read of one of the files. With none
// left, it repairs the indexes of sorted sets.
struct Salvage {
  static constexpr rpc::Type kType = 68;
  using Reply = engine::Salvaged;
  DbId id{};
  std::vector<FileId> files;
};

using replication::Image;

// To the primary. The files stay until the channel closes or falls idle: see host/copies/loans.h.
struct Export {
  static constexpr rpc::Type kType = 57;
  using Reply = Image;
  DbId id{};
};

// These two are sent on the channel of an Export. See host/copies/sealing.h.
struct Borrow {
  static constexpr rpc::Type kType = 69;
  struct Wanted {
    FileId file{};
    std::string key;  // To seal it with, if need be.
  };
  std::vector<Wanted> wanted;
  std::vector<FileId> returned;
};

struct FindSealed {
  static constexpr rpc::Type kType = 64;
  using Reply = FileId;
  FileId original{};
};

// To a member of a new database whose origin has no source. The host calls back for the files over
// the same channel (FileStore::Serve), and then stands for primary. If it dies before the database
// has an in-sync set, import again.
struct Import {
  static constexpr rpc::Type kType = 58;
  using Reply = rpc::Done;
  DbId id{};
  Image image;
  // Whose the files are in the caller's store. A restore at format 3 named none.
  DbId stored_as{};
};

}  // namespace neap::host
