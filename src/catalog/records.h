// catalog/records.h: what the catalog holds.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/format.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "catalog/archive.h"
#include "catalog/live_import.h"
#include "engine/settings.h"
#include "schedule/office_hours.h"

namespace neap::catalog {

// Nothing is served with fewer: one replica can't tell that its disk has gone back.
inline constexpr std::uint32_t kLeastReplicas = 2;

// The start of its primary that was the latest when an epoch began. See incarnation.h.
struct Appointment {
  std::uint64_t epoch = 0;
  std::uint64_t series = 0;
  std::uint64_t number = 0;

  bool operator==(const Appointment&) const = default;
};

// Changed only by the database's replicas.
struct Config {
  std::uint64_t epoch = 0;  // Each has one primary, which leads it once. Zero: never led.
  NodeName primary;
  // Each has every committed entry, unless its disk has failed it. Empty until the first commit.
  std::vector<NodeName> in_sync;

  static constexpr std::size_t kFieldsInV4 = 3;

  std::optional<Appointment> appointed;  // By the last handover.

  bool operator==(const Config&) const = default;
};

// A host that may have some of a database's data. It leaves the list itself, once it has none.
struct Holder {
  static constexpr std::size_t kFieldsInV1 = 2;

  NodeName host;
  // A time that it once reached. Its lateness goes by this while it can't be asked. No claim does,
  // since its disk may have gone back.
  Instant purged_through{};
  // Once it has left the in-sync set, a time that it has not passed. See purge/holders.h.
  std::optional<Instant> purged_at_most;

  bool operator==(const Holder&) const = default;
};

// A data folder that has erased its replica of a database. See purge/former_holders.h.
struct FormerHolder {
  NodeName host;
  std::uint64_t seat = 0;  // A hash of the folder's id and its place. Zero if it had no id.

  bool operator==(const FormerHolder&) const = default;
};

// History, which no later fault makes false: at one time, every folder that held or had held a
// database was read, and was purged through another. Both are times of day. See admin/proof.h.
struct PurgeProof {
  Instant at{};
  Instant purged_through{};

  bool operator==(const PurgeProof&) const = default;
};

struct PasswordHash {
  std::string salt;
  std::string digest;
  std::optional<Instant> until;  // Set on an old password, for the overlap.
  std::uint32_t rounds = 1;

  bool operator==(const PasswordHash&) const = default;
};

// Where a new database's first primary gets its data.
struct Origin {
  std::optional<DbId> source;  // Another database's primary; if absent, an uploaded backup.

  bool operator==(const Origin&) const = default;
};

// What an operator was shown before accepting a loss. See replication/override.h.
struct LossTerms {
  struct Log {
    NodeName host;
    std::uint64_t epoch = 0;  // These two are of its last entry.
    std::uint64_t index = 0;

    bool operator==(const Log&) const = default;
  };

  std::vector<Log> logs;            // Of the replicas that answered.
  std::uint64_t missing_files = 0;  // The survivor's.
  Instant until{};                  // By the survivor's clock.

  bool operator==(const LossTerms&) const = default;
};

// What the record of each partition of a database has. See catalog/partitions.h.
struct Partition {
  static constexpr std::size_t kFieldsInV6 = 6;

  DbId first{};  // The id of partition 0, which stands for the whole database.
  std::uint32_t number = 0;
  // Counts the changes to what all partitions have in common: passwords, families and settings.
  std::uint64_t edition = 0;
  // The limits of the whole database. Those in this record's settings are its share of them.
  std::uint64_t max_bytes = 0;
  std::uint64_t max_operations_per_s = 0;
  // The partition that it is being split from. It has no data of its own until this is cleared.
  std::optional<std::uint32_t> parent;
  // Count the requests for a purge of the whole database, and those for its archive too. A
  // partition whose count is less than the first's has yet to be asked.
  std::uint64_t purges = 0;
  std::uint64_t archive_purges = 0;

  bool operator==(const Partition&) const = default;
};

// What only the record of partition 0 has.
struct Partitioning {
  // By partition's number. It tells where to send a key, but the partition's manifest decides.
  std::vector<SlotSet> slots;
  bool created = false;  // Each of the partitions that it began with has got its record.
  // It splits until it has this many and, if `automatic`, wherever one is larger than that size.
  std::uint32_t wanted = 0;
  bool automatic = false;
  std::uint64_t partition_bytes = 256 * std::uint64_t{kGiB};

  bool operator==(const Partitioning&) const = default;
};

struct Database {
  static constexpr std::size_t kFieldsInV1 = 13;
  static constexpr std::size_t kFieldsInV2 = 16;
  static constexpr std::size_t kFieldsInV3 = 18;
  static constexpr std::size_t kFieldsInV5 = 19;

  DbId id{};
  std::uint64_t version = 0;  // Rises with each change, so copies from any source can be ordered.
  std::string name;
  Instant created{};
  engine::Settings settings;
  std::vector<PasswordHash> passwords;
  std::optional<Origin> origin;

  // Where its replicas should be, the preferred primary first. The replicas move there themselves.
  // Up to version 0.5 there could be only one. The controller then adds a second.
  std::vector<NodeName> wanted;
  Config config;
  // An operator's override: this host may lead the next epoch with whatever it has.
  std::optional<NodeName> accept_loss_on;
  // Every member, and every former member that has yet to erase its replica.
  std::vector<Holder> holders;
  bool dropped = false;  // Then it has no members.
  bool pinned = false;   // An operator chose wanted[0], so balancing leaves it there.

  // Holders that were taken out of the cluster before they had erased their replicas.
  std::vector<Holder> removed;
  // The phase seeds of the databases that it was created from, directly or not.
  std::vector<std::uint64_t> templates;
  // The last few databases to have had its name, which proves that those were dropped.
  std::vector<DbId> predecessors;

  std::optional<LossTerms> loss_terms;  // Of `accept_loss_on`.
  // Requests for a purge that went by the clocks, which the database's time may be ahead of. Its
  // primary moves `settings.purge_before` past all that it has logged, and clears this.
  std::uint64_t undated_purges = 0;

  // Absent unless it is sure to have them all, so then any folder may have held the database.
  std::optional<std::vector<FormerHolder>> former_holders;

  // Both are absent from an ordinary database.
  std::optional<Partition> partition;
  std::optional<Partitioning> partitioning;

  Archiving archiving;
  // Until an operator finishes it, tenants may only read.
  std::optional<LiveImport> live_import;

  std::optional<PurgeProof> last_proved;

  bool operator==(const Database&) const = default;
};

// The hosts that should keep a replica: the wanted, the in-sync and the primary.
[[nodiscard]] std::vector<NodeName> Members(const Database& database);
[[nodiscard]] bool IsMember(const Database& database, const NodeName& host);

[[nodiscard]] bool Holds(const Database& database, const NodeName& host);

// A rebuild adds this to the version of each record that it puts back. A host that did not answer
// may know of later versions and epochs, but not of this many.
inline constexpr std::uint64_t kLeap = 1'000'000;

void EndOverride(Database& database);

// Whether its primary and in-sync set are the wanted ones.
[[nodiscard]] bool Settled(const Database& database);

// For databases, column families and nodes. `what` names the kind in the error.
[[nodiscard]] Result<> CheckName(std::string_view what, std::string_view name);

// Fails with kTooNew for a cluster's format that this program does not know.
[[nodiscard]] Result<> CheckReadable(Format format);

enum class Role : std::uint8_t { kHost, kWorker };

struct Node {
  static constexpr std::size_t kFieldsInV1 = 7;
  static constexpr std::size_t kFieldsInV2 = 7;
  static constexpr std::size_t kFieldsInV5 = 9;

  NodeName name;
  Role role = Role::kHost;
  std::string zone;
  Address peer;    // For other nodes and for operators' commands.
  Address client;  // For tenants. Empty on a worker.
  Address http;
  bool draining = false;

  // Rises when it is drained, undrained or removed, or rejoins, so copies can be ordered.
  std::uint64_t version = 0;
  bool removed = false;  // A Directory lists no such node.
  // It was removed with every folder that it ever had read or wiped. Hosts keep copies of this, so
  // it outlasts the catalog, which the history of its folders does not.
  bool clean = false;

  bool operator==(const Node&) const = default;
};

// One start of a host. See incarnation.h.
struct Start {
  std::uint64_t series = 0;  // Random, and new whenever the catalog has no earlier start.
  std::uint64_t number = 0;
  Address peer;  // Up to version 0.5, a host could empty it when it stopped in order.

  bool operator==(const Start&) const = default;
};

// Its address without the port. Nodes on one machine fail together.
[[nodiscard]] std::string MachineOf(const Node& node);
// Whether all of the hosts are. See also machines.h.
[[nodiscard]] bool OnOneMachine(const std::map<NodeName, Node>& nodes);

struct ClusterSettings {
  static constexpr std::size_t kFieldsInV1 = 5;
  static constexpr std::size_t kFieldsInV5 = 7;

  engine::Settings defaults;  // For new databases: interval, slice size, compression and limits.
  std::uint32_t replicas = 3;
  std::uint64_t worker_bytes_per_s = 0;  // Zero means no cap.
  bool pool_paused = false;              // Holds back rewrites, not merges.
  Duration replace_after = 10min;        // How long a host may be away and keep its replicas.
  std::uint64_t version = 0;             // From format 2 on, it rises with each change.
  std::optional<schedule::OfficeHours> office_hours;
  std::optional<Archive> archive;
  std::vector<FormerArchive> former_archives;

  // Up to version 0.5, `replicas` could be 1.
  [[nodiscard]] std::uint32_t ReplicasOfNew() const { return std::max(replicas, kLeastReplicas); }

  bool operator==(const ClusterSettings&) const = default;
};

}  // namespace neap::catalog
