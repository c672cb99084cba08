// replication/context.h: what the replicas on one host share, and those in one data folder.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/directory.h"
#include "catalog/folders.h"
#include "catalog/incarnation.h"
#include "catalog/load.h"
#include "engine/engine.h"
#include "files/file_store.h"
#include "log/log.h"
#include "replication/arbiter.h"
#include "replication/counters.h"
#include "replication/crowd.h"
#include "replication/links.h"
#include "replication/neighbours.h"
#include "replication/pushback.h"
#include "replication/reclaimer.h"
#include "replication/shards.h"
#include "rpc/dialer.h"

namespace neap::replication {

// One moment of another database, with its files on this host under the new one's id.
struct Seed {
  engine::Manifest manifest;
  Instant time{};
  std::vector<files::FileRef> files;
  std::shared_ptr<const engine::LinesUpdate> lines;  // For a split's child, if its parent has them.
};

// What a replica that is no longer wanted would give up.
struct Stake {
  catalog::Database record;
  Position last;
  std::vector<FileId> files;
  Duration reading_limit{};  // For another replica to read its copies of those.
};

// The parts of the host that replication is given.
struct Services {
  NodeName self;
  io::Runtime& runtime;
  io::Network& network;
  catalog::Catalog& catalog;
  const catalog::Directory& directory;
  catalog::Incarnation& incarnation;
  // Copies the source named in a record's origin.
  std::function<Task<Result<Seed>>(catalog::Database)> copy_source;
  // Whether that host shows, now, that its replica is in sync and has all that is at stake.
  std::function<Task<bool>(NodeName, Stake)> has_better_copy;
  std::uint64_t boot = 0;       // See clock::Mark.
  bool reads_by_lease = false;  // See host::Options.
};

struct Context;

// What replication keeps once on each loop.
struct Commons {
  // While `muted` returns true, every link is down.
  Commons(Replicas& replicas, Services given, std::function<bool()> muted);

  // These tell the host's other loops too, if anything has changed.
  void SetWoundBack(DbId id, bool found);
  void NoteRecord(const catalog::Database& record);

  Services services;
  Shards shards;
  Uptime started;
  Counters counters;
  Beat last_beat = 0;
  Links links;
  rpc::Dialer dialer;
  // For what a purge waits on. It takes the peer's own link if it must, and so proves nothing about
  // the network.
  rpc::Dialer detouring{services.runtime, services.network};
  Reclaimer reclaimer{services.runtime};
  KeptResults::Budget results_budget;
  Pushback pushback;
  Neighbours neighbours{services.self, services.runtime, services.directory, links};
  Arbiter arbiter{*this};

  // After a power loss every replica wants an election. All at once, their polls would time out.
  Semaphore elections{512};
  // Those that no request is waiting for queue here first, so that the others pass them.
  Semaphore idle_elections{512};
  // A handover holds up its database while the catalog changes, so the changes that can wait queue
  // here and not there.
  Semaphore changes{32};
  // Long replays share their threads with all other work, which must not queue behind all of them.
  Semaphore long_replays{16};
  // These flushes are hurried. All at once they would hold up every tenant's commits.
  Semaphore handover_flushes{4};
  // Databases whose record in the catalog is older than the one here. While there are any, the
  // catalog has been wound back, and changing it could bring a stale replica to power.
  // Each loop has all of the host's, but only the main loop's decide.
  std::set<DbId> wound_back;
  // On the main loop: some shard has yet to compare the latest listing with its replicas.
  bool comparing = false;
  Signal compared;
  // If there are several shards: the partitions whose records on any of them name this host as
  // their primary.
  std::set<DbId> partitions_led;
  // For children that split off on other shards: see replication/parent.h. By shard and number.
  std::map<std::pair<std::uint32_t, std::uint64_t>, files::FileRef> kept_files;
  std::uint64_t files_kept_elsewhere = 0;  // Ever.
  // The catalog has been told of any data folder that the host had, and no longer finds.
  bool roll_called = false;
  std::vector<const Context*> folders;
  // The first listing named these, and no folder showed them. Any log that was set aside may.
  std::set<DbId> unfound;
};

// The parts of one data folder that replication is given.
struct Storage {
  std::string path;  // For people.
  files::FileStore& files;
  engine::Shared& engines;
  bool on_shard = false;  // One with a loop of its own. The main loop has the folder's log.
};

// Whether a folder that gave this error is to be done without. Any other stops the host.
[[nodiscard]] bool IsDisksFault(const Error& error);

// Whether a call's error is one that the other side chose to send.
[[nodiscard]] inline bool WasAnswered(const Error& error) {
  return error.kind != ErrorKind::kUnknown && error.kind != ErrorKind::kUnavailable;
}

// All that a replica has to hand. There is one for each data folder.
struct Context : Services, Storage {
  Context(Commons& all, Storage storage, log::Port& its_log, std::uint32_t number);

  // How long its disk has held up a commit or another call, if that is long enough to count.
  [[nodiscard]] Duration stalled_for() const;
  // Whether its replicas must take no part, for now or for good.
  [[nodiscard]] bool stalled() const;

  // Calls a host over a channel that heartbeats do not share.
  template <class Message>
  Task<Result<typename Message::Reply>> Call(NodeName host, Message message, Duration limit) {
    const catalog::Node* node = directory.Find(host);
    if (node == nullptr) co_return Fail(ErrorKind::kUnavailable, "{} is not registered", host);
    co_return co_await commons.dialer.Call(rpc::Peer{node->peer, host}, std::move(message), limit);
  }

  // One compare-and-swap, made by the main loop. Returns the record as it then is, whether or not
  // that applied.
  Task<Result<catalog::Database>> Swap(catalog::Database current, catalog::Database next,
                                       std::vector<io::Consensus::Item> conditions = {});

  Commons& commons;
  const Uptime started = commons.started;
  Counters& counters = commons.counters;
  Links& links = commons.links;
  Reclaimer& reclaimer = commons.reclaimer;

  // The rest is the folder's own.
  const std::uint32_t folder;
  std::optional<catalog::FolderId> id;  // Once that is in its label and in the catalog.
  std::uint64_t seat = 0;               // From then on too. See catalog::FormerHolder.
  log::Port& log;
  Crowd crowd;
  Condition condition;
  bool opened = false;           // Until then nobody knows what it has.
  bool takes_replicas = false;   // New ones.
  std::optional<Error> failure;  // Nothing more is stored, or erased, until the host restarts.
  catalog::Load load;
  std::size_t memory_bytes = 0;    // Of the entries that its replicas keep.
  std::uint64_t logged_bytes = 0;  // Since the host started.
};

}  // namespace neap::replication
