// host/host.h: one host, put together from its parts.
//
// This is the main loop's half, which keeps the disks, the catalog and the reports. The databases
// are its shards': see host/shards/shard.h.
#pragma once

#include "catalog/directory.h"
#include "control/controller.h"
#include "host/api.h"
#include "host/custody/roll_call.h"
#include "host/custody/volumes.h"
#include "host/enlistment.h"
#include "host/finding/directory_copy.h"
#include "host/health/gait.h"
#include "host/health/probation.h"
#include "host/health/wardens.h"
#include "host/options.h"
#include "host/reports/rewrite_log.h"
#include "host/reports/usage_recorder.h"
#include "host/shards/shard_set.h"
#include "io/consensus.h"

namespace neap::host {

// It may be destroyed at any moment, once its tasks have been cancelled.
class Host {
 public:
  Host(io::Runtime& runtime, io::Disk& disk, io::Network& network, io::Consensus& consensus,
       Options options)
      : Host(runtime, {{disk, "its data folder"}}, network, consensus, std::move(options)) {}
  // The first folder also has the files that belong to no database.
  Host(io::Runtime& runtime, std::vector<DataFolder> folders, io::Network& network,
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

  Task<HostReport> Report();
  // See Replicas::Accounted.
  [[nodiscard]] bool Accounted() { return shards_.Accounted(); }
  Task<redis::DeskCounters> CountDesks();
  [[nodiscard]] const UsageRecorder::Busiest& busiest() const { return usage_.busiest(); }
  [[nodiscard]] const std::vector<FolderId>& missing_folders() const { return volumes_.missing(); }
  // The main loop's, of which there are none if it has several shards.
  [[nodiscard]] replication::Replicas& replicas() { return replicas_; }
  [[nodiscard]] ShardSet& shards() { return shards_; }

 private:
  Task<Result<>> Serve();
  Task<Result<>> Enlist();
  void ServePeers();
  Task<Error> StopForMendedFolder();
  Task<> TellPaceOfRewrites();
  [[nodiscard]] ClusterReport RecallCluster() const;
  // Changes to the files that belong to no database go through this.
  [[nodiscard]] io::Disk& first_disk() { return replicas_.context().files.errands().disk(); }

  io::Runtime& runtime_;
  io::Network& network_;
  const Options options_;
  const std::vector<DataFolder> folders_;

  catalog::Catalog catalog_;
  DirectoryCopy directory_copy_;
  catalog::Directory directory_;
  Enlistment enlistment_;
  Volumes volumes_;
  ShardSet shards_;
  replication::Replicas& replicas_ = shards_.main().replicas();
  rpc::Handlers& handlers_ = shards_.main().handlers();
  RewriteLog rewrites_{runtime_, first_disk(), {}};
  RollCall roll_call_{volumes_, replicas_, directory_};
  Probation probation_{replicas_};
  Gait gait_{replicas_};
  Wardens wardens_{volumes_, rewrites_, replicas_, gait_};
  UsageRecorder usage_;
  std::optional<control::Controller> controller_;
  Promise<bool> listening_;
  bool wants_restart_ = false;
  Scope scope_;
};

}  // namespace neap::host
