// replication/messages.h: what the replicas of a database say to each other.
//
// A host dials each peer that backs its databases, and that one channel carries the heartbeats and
// the logs of all of them. Its order is what keeps leases simple: a Pong cannot overtake a Detach.
// Where hosts have several shards, each pair of shards that share a database has its own.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "catalog/records.h"
#include "clock/reading.h"
#include "engine/lines_copy.h"
#include "replication/history.h"
#include "replication/kept_results.h"
#include "rpc/channel.h"

namespace neap::replication {

// What a host says about itself, for all of the databases in one of its data folders.
struct Condition {
  bool leaving = false;   // It is about to stop, so should neither lead nor be waited for.
  bool disk_low = false;  // It should be given nothing more to store.
  bool failing = false;   // Its disk keeps failing. Peers are told that it is leaving, too.
  bool unproven = false;  // It keeps dying.
  bool slow = false;  // It is much slower than its peers. They are told that it is leaving, too.
  bool disk_spent = false;  // Beside `disk_low`: it has room only for removals.
  bool stranded = false;    // It can't reach the pool, though its peers can.
  // Beside `disk_low`: a database may grow to this size all the same. See files/space.h.
  std::uint64_t ceiling_bytes = 0;

  static constexpr std::size_t kFieldsInV4 = 7;
  static constexpr bool kAdvisory = true;
  bool operator==(const Condition&) const = default;

  // It should lead only where no other host can.
  [[nodiscard]] bool last_resort() const { return unproven || stranded; }
};

struct Ping {
  static constexpr rpc::Type kType = 1;
  static constexpr bool kAdvisory = true;
  Uptime sent{};
  std::optional<Uptime> heard;    // The last Pong's `answered`. See host/routing/forwarding.h.
  std::optional<Duration> lease;  // If less than kLease will do.
};

// Grants the sender of the Ping a lease on each database that is attached over this channel.
struct Pong {
  static constexpr rpc::Type kType = 2;
  static constexpr bool kAdvisory = true;
  Uptime sent{};
  clock::Reading clock;
  Condition condition;  // Of its first folder.
  std::optional<Uptime> answered;
  std::vector<Condition> more;  // Of any others.

  static constexpr std::size_t kFieldsInV5 = 5;

  std::uint32_t more_shards = 0;  // Than one.
};

// From format 6, before a link's first Ping: the shard that owns this id is to have the link.
struct ForShard {
  static constexpr rpc::Type kType = 12;
  DbId id{};
};

struct Attached {
  std::optional<catalog::Database> deposed_by;  // If set, the follower has not attached.
  Outline outline;

  static constexpr bool kAdvisory = true;

  std::uint32_t folder = 0;  // Whose condition applies to it.
};

// Asks a replica to back the primary named in `record`, until a Detach or the channel's end.
// It fails with kSystem if the replica's disk has stalled or failed.
struct Attach {
  static constexpr rpc::Type kType = 3;
  using Reply = Attached;
  catalog::Database record;
  LogIndex last = 0;  // A follower that has this much has everything committed so far.
};

// Replaces whatever the follower has after the index `after`.
struct Append {
  static constexpr rpc::Type kType = 4;
  DbId db{};
  LogIndex after = 0;
  LogIndex committed = 0;
  std::vector<Entry> entries;

  static constexpr bool kAdvisory = true;

  // Files that no copy has, once an operator has accepted loss. A follower can catch up without
  // them.
  std::vector<FileId> lost;

  static constexpr std::size_t kFieldsInV4 = 5;

  std::optional<std::vector<WriteResult>> results;  // Of these entries, if the primary has all.
  std::optional<engine::LinesUpdate> lines;
};

struct Ack {
  static constexpr rpc::Type kType = 5;
  DbId db{};
  LogIndex held = 0;  // Entries up to here are on its disk, with the files that they add.
  // It has Attach::last and every file, and would know so after a restart.
  bool sound = false;

  bool operator==(const Ack&) const = default;
};

// From either side.
struct Detach {
  static constexpr rpc::Type kType = 6;
  catalog::Database record;
  // From a primary that was serving this epoch and has stopped: nobody holds a lease now.
  std::optional<std::uint64_t> resigned_epoch;
};

// For a replica that the primary's entries no longer reach. It then fetches the files itself.
struct Restore {
  static constexpr rpc::Type kType = 7;
  using Reply = rpc::Done;
  catalog::Database record;
  Snapshot snapshot;
};

struct Stocked {
  std::optional<Instant> purged_through;  // Of the whole replica. No longer read.
};

// Has a follower fetch files that an edit is about to add.
struct Stock {
  static constexpr rpc::Type kType = 8;
  static constexpr bool kAdvisory = true;
  using Reply = Stocked;
  DbId db{};
  std::vector<FileInfo> files;
  Instant floor{};
  bool of_job = false;  // And not of a flush.
  Duration within{};
};

// What a replica's log is worth in an election.
enum class Standing : std::uint8_t {
  kUnsound,    // It is new, or knows that it lost something.
  kRestarted,  // It was sound when it last ran, but can't know that its disk is current.
  kCurrent,    // It has been sound since it started.
};

struct Vote {
  catalog::Database record;
  Standing standing = Standing::kUnsound;
  Position last;
  bool led = false;      // It backs a live primary, or is one.
  bool willing = false;  // To lead.

  static constexpr bool kAdvisory = true;

  std::optional<LogIndex> furnished;  // It has its entries up to here, and the files that they add.
  bool willing_with_less = false;     // If it may drop the entries after that.

  std::optional<LogIndex> intact;  // And up to here, none of those files is known to be wrong.
};

// Also a fence: the receiver stops backing any primary older than the one in `record`, and
// answers once the leases that it has granted that one are over.
struct Poll {
  static constexpr rpc::Type kType = 9;
  using Reply = Vote;
  catalog::Database record;
};

// From a primary that is blocked in a way that only another can undo.
struct TakeOver {
  static constexpr rpc::Type kType = 10;
  DbId db{};
};

// From a follower that is short of memory.
struct FlushSoon {
  static constexpr rpc::Type kType = 11;
  DbId db{};
};

// Follows a link's first Ping, so that a peer that can't dial this host can call back over the
// link.
struct Introduce {
  static constexpr rpc::Type kType = 18;
  using Reply = rpc::Done;
  NodeName name;
};

// Before a handover, since the heir will have to ask the catalog whether it is its host's latest
// start. It fails with kSystem if the heir can reach the catalog, but can't dial the caller.
struct CouldLead {
  static constexpr rpc::Type kType = 19;
  using Reply = rpc::Done;
};

}  // namespace neap::replication
