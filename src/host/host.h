// host/host.h: one host, put together from its parts.
#pragma once

#include <cstddef>

#include "archive/vault.h"
#include "catalog/directory.h"
#include "control/controller.h"
#include "host/api.h"
#include "host/copies/splits.h"
#include "host/custody/roll_call.h"
#include "host/custody/volumes.h"
#include "host/enlistment.h"
#include "host/finding/common_time.h"
#include "host/finding/directory_copy.h"
#include "host/health/gait.h"
#include "host/health/probation.h"
#include "host/health/wardens.h"
#include "host/office.h"
#include "host/reports/rewrite_log.h"
#include "host/reports/usage_recorder.h"
#include "host/routing/router.h"
#include "io/consensus.h"
#include "redis/server.h"
#include "replication/replicas.h"
#include "rpc/server.h"

namespace neap::archive {
class Archivist;
}

namespace neap::feed {
class Importers;
}

namespace neap::host {

// It may be destroyed at any moment, once its tasks have been cancelled.
class Host {
 public:
  Host(io::Runtime& runtime, io::Disk& disk, io::Network& network, io::Consensus& consensus,
       Options options)
      : Host(runtime, {{disk, "its data folder"}}, network, consensus, std::move(options)) {}
  // The first folder also has the files that belong to no database.
  Host(io::Runtime& runtime, const std::vector<DataFolder>& folders, io::Network& network,
       io::Consensus& consensus, Options options);
  ~Host();

  // Recovers from the disk and serves. Returns only if it cannot go on.
  Task<Result<>> Run();
  // Waits until Run has opened the folder and listens, or can get no further without the catalog.
  Task<> Started();
  // Gives up its primaries and its places in in-sync sets, as far as others can take them, and
  // sees off its tenants. Then it can stop without holding anyone up.
  Task<> HandOver();
  // Whether Run returned only so that it would be started again at once.
  [[nodiscard]] bool wants_restart() const { return wants_restart_; }
  // So that its next start does not count this as a death. HandOver does it too.
  Task<> NoteOrderlyStop();

  [[nodiscard]] HostReport Report();
  [[nodiscard]] redis::DeskCounters desk_counters() const { return tenants_.desk_counters(); }
  [[nodiscard]] const UsageRecorder::Busiest& busiest() const { return usage_.busiest(); }
  [[nodiscard]] replication::Replicas& replicas() { return replicas_; }

 private:
  Task<Result<replication::Seed>> CopySource(catalog::Database record);
  void ServePeers();
  [[nodiscard]] LoadReport ReportLoad();
  [[nodiscard]] ClusterReport RecallCluster() const;
  [[nodiscard]] files::FileStore& FilesOf(DbId db);
  Task<Result<>> Serve();
  Task<Result<>> Enlist();
  Task<> FollowDirectory();
  Task<Error> StopForMendedFolder();
  Task<> Scrub();
  Task<> TellPaceOfRewrites();
  [[nodiscard]] std::size_t CountDuties() const;

  io::Runtime& runtime_;
  io::Network& network_;
  Options options_;

  catalog::Catalog catalog_;
  table::Cache cache_;
  DirectoryCopy directory_copy_;
  catalog::Directory directory_;
  Enlistment enlistment_;
  Volumes volumes_;
  RewriteLog rewrites_;
  rpc::Handlers handlers_;
  // Forwarded batches hold on to these two, and their channels last as long as `replicas_`.
  tenancy::Shares shares_;
  CallBacks call_backs_{runtime_};
  replication::Replicas replicas_;
  RollCall roll_call_{volumes_, replicas_, directory_};
  Probation probation_{replicas_};
  Gait gait_{replicas_};
  Wardens wardens_{volumes_, rewrites_, replicas_, gait_};
  UsageRecorder usage_{replicas_, shares_, volumes_.all().front().files.errands().disk()};
  Office office_;
  Splits splits_{replicas_};
  Router router_;
  std::optional<control::Controller> controller_;
  CommonTime common_time_{replicas_.context()};
  std::unique_ptr<archive::Archivist> archivist_;
  std::unique_ptr<feed::Importers> importers_;
  rpc::Server peers_;
  redis::Server tenants_;
  Promise<bool> listening_;
  bool wants_restart_ = false;
  Scope scope_;
};

}  // namespace neap::host
