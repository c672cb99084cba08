// host/shards/shard.h: all that one loop has for the databases that it owns, and for the
// connections that it serves. See replication/shards.h.
//
// The main loop has one too. Beside other shards it owns no database and serves no tenant, but the
// host's own parts use its links, its handlers and its view of the folders.
#pragma once

#include <deque>
#include <optional>

#include "archive/archivist.h"
#include "host/api.h"
#include "host/copies/splits.h"
#include "host/custody/volumes.h"
#include "host/finding/common_time.h"
#include "host/office.h"
#include "host/options.h"
#include "host/reports/usage_counter.h"
#include "host/routing/router.h"
#include "host/shards/switchboard.h"
#include "redis/server.h"

namespace neap::feed {
class Importers;
}

namespace neap::host {

// Only its own loop may call it. It may be destroyed at any moment, once its callers have been
// cancelled.
class Shard {
 public:
  // What is not a plain value must be its own loop's.
  struct Parts {
    io::Runtime& runtime;
    io::Network& network;
    catalog::Catalog& catalog;
    catalog::Directory& directory;
    catalog::Incarnation& incarnation;
    const std::vector<DataFolder>& folders;
    const Options& options;  // It must outlast the shard, and never change.
    archive::OpenStore open_store;
    std::function<void(RecordedRewrite)> record_rewrite;
    std::optional<Stretch> stretch;  // Absent on the main loop.
  };

  // The budgets that follow demand.
  struct Memory {
    std::size_t cache_bytes = 0;
    std::size_t unflushed_bytes = 0;  // Of all folders.
  };

  explicit Shard(Parts parts);
  ~Shard();

  // With several, on each loop before the replicas are opened. See Shards::Join.
  void Join(std::vector<replication::Shards::Member> members, std::vector<Switchboard*> boards,
            std::uint32_t own);
  // Once they are open.
  void Start();
  // Returns once it can't go on.
  Task<Error> AwaitFailure();
  // Gives up its primaries and its places in in-sync sets, as far as others can take them. The host
  // must be leaving. Returns how many databases still depend on it.
  Task<std::size_t> GiveUpDuties();
  // Sees off its tenants, and answers what has been forwarded.
  Task<> Drain();
  // Hangs up on tenants and peers, so that no handler runs any more.
  void Close();

  // Enough to grow into, until it is next asked.
  [[nodiscard]] Memory WantedMemory() const;
  void SetMemory(Memory memory);

  // These add what concerns it. The host's report must list its folders.
  void Describe(HostReport& report);
  void Describe(LoadReport& report) const;

  [[nodiscard]] replication::Replicas& replicas() { return replicas_; }
  [[nodiscard]] rpc::Handlers& handlers() { return handlers_; }
  [[nodiscard]] Switchboard& switchboard() { return switchboard_; }
  [[nodiscard]] redis::Server& tenants() { return *tenants_; }
  [[nodiscard]] Locator& locator() { return router_.locator(); }
  [[nodiscard]] UsageCounter& usage() { return usage_; }
  [[nodiscard]] archive::Archivist& archivist() { return archivist_; }

 private:
  // Its part of one data folder.
  struct Files {
    Files(const Parts& parts, io::Disk& disk, table::Cache& cache);

    files::FileStore store;
    pool::Client pool;
    engine::Shared engines;
  };

  [[nodiscard]] std::vector<replication::Storage> Furnish(const Parts& parts);
  Task<Result<replication::Seed>> CopySource(catalog::Database record);
  void OnRewrite(DbId db, std::string_view family, schedule::Rewrite rewrite);
  void ServePeers();
  [[nodiscard]] files::FileStore& FilesOf(DbId db);
  Task<> FollowDirectory();
  Task<> KeepWithinMemory();
  [[nodiscard]] std::size_t CountDuties() const;
  [[nodiscard]] std::vector<LoadReport::Stray> Strays() const;

  io::Runtime& runtime_;
  catalog::Directory& directory_;
  const Options& options_;
  const std::function<void(RecordedRewrite)> record_rewrite_;

  Memory given_;
  double excess_ = 0;  // See ExcessOf in memory_plan.h.
  table::Cache cache_;
  std::deque<Files> folders_;
  rpc::Handlers handlers_;
  // Forwarded batches hold on to these two, and their channels last as long as `replicas_`.
  tenancy::Shares shares_;
  CallBacks call_backs_{runtime_};
  replication::Replicas replicas_;
  UsageCounter usage_{replicas_, shares_};
  Office office_{replicas_};
  Splits splits_{replicas_};
  Switchboard switchboard_{runtime_, replicas_.shards(), handlers_};
  Router router_{replicas_, shares_, call_backs_, switchboard_};
  CommonTime common_time_{replicas_.context()};
  archive::Archivist archivist_;
  std::unique_ptr<feed::Importers> importers_;
  std::optional<redis::Server> tenants_;
  Promise<Error> failure_;
  Scope scope_;
};

}  // namespace neap::host
