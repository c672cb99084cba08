#include "host/host.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/rare.h"
#include "base/version.h"
#include "catalog/old_format.h"
#include "host/finding/deputy.h"
#include "host/finding/leaps.h"
#include "host/old_only_replicas.h"
#include "host/reports/figures.h"
#include "host/reports/sums.h"
#include "host/reports/usage_archive.h"
#include "host/shards/destinations.h"
#include "host/shards/through_main.h"

namespace neap::host {
namespace {

constexpr Duration kRewriteLoadPause = 1min;

Options Completed(Options options, const io::Runtime& runtime) {
  // Where the kernel does not name its boot, each start counts as another.
  if (options.boot == 0) options.boot = Checksum(Encode(runtime.Now()) + options.self.name);
  return options;
}

// By folder.
std::vector<double> RewrittenBytesPerSecond(replication::Replicas& shard) {
  std::vector<double> bytes_per_s(shard.contexts().size());
  for (const auto& [id, replica] : shard.all()) {
    bytes_per_s[replica->context().folder] +=
        static_cast<double>(FileBytes(*replica)) /
        ToSeconds(std::max<Duration>(replica->record().settings.interval, 1s));
  }
  return bytes_per_s;
}

}  // namespace

Host::Host(io::Runtime& runtime, std::vector<DataFolder> folders, io::Network& network,
           io::Consensus& consensus, Options options)
    : runtime_(runtime),
      network_(network),
      options_(Completed(std::move(options), runtime)),
      folders_(std::move(folders)),
      catalog_(runtime, consensus),
      directory_copy_(runtime, folders_.front().disk, consensus),
      directory_(runtime, consensus,
                 {.raise = [this](Format format) { volumes_.Raise(format); },
                  .list = [this] { return directory_copy_.List(); },
                  .changed = [this](const auto& item) { directory_copy_.OnChanged(item); }}),
      enlistment_(runtime, network, catalog_, directory_, options_.self, options_.cluster),
      volumes_(folders_, {runtime, catalog_, options_.self.name, options_.cluster},
               options_.given_up),
      shards_({runtime, network, catalog_, directory_, enlistment_.incarnation(), folders_,
               options_, OpeningOnce(options_.open_store),
               [this](RecordedRewrite row) { rewrites_.Add(std::move(row)); }}),
      usage_(
          replicas_.context(),
          [this](Duration elapsed) {
            return shards_.AskAll([elapsed](Shard& shard) { return shard.usage().Take(elapsed); });
          },
          first_disk()) {}

Host::~Host() {
  scope_.Cancel();
  shards_.Close();
}

Task<Result<>> Host::Run() {
  NEAP_CO_TRY(co_await volumes_.Open(replicas_));
  // Until then a peer may be unable to say which shard it wants.
  if (options_.shards > 1 && runtime_.format() >= Format::kV6)
    NEAP_CO_TRY(co_await shards_.Spread(options_.shards));
  co_return co_await WhenEither(WhenEither(Serve(), Enlist()), directory_.Outgrown());
}

Task<> Host::Started() { co_await WhenEither(listening_.Get(), volumes_.held_up().Get()); }

Task<Result<>> Host::Enlist() {
  co_await volumes_.Accepted();
  NEAP_CO_TRY(co_await catalog::AwaitNotOld(runtime_, catalog_.consensus()));
  NEAP_CO_TRY(co_await enlistment_.Begin());
  shards_.ShareIncarnation();
  co_await roll_call_.Call(listening_);
  co_await DisqualifyOldOnlyReplicas(replicas_, listening_, !volumes_.missing().empty());
  replicas_.FollowCatalog();
  scope_.Spawn(roll_call_.Keep());
  co_await listening_.Get();
  co_await directory_.WaitReady();
  co_await enlistment_.Register(directory_copy_.Recall(options_.self.name));
  controller_.emplace(runtime_, network_, catalog_, directory_, options_.self.name)
      .Attend(handlers_);
  controller_->TellOfDrops(
      [this](const catalog::Database& record) { shards_.main().archivist().OnDropped(record); });
  CheckListed(handlers_);
  CheckListed(replicas_.context().links.handlers());
  co_return Failure(co_await enlistment_.Keep());
}

Task<Result<>> Host::Serve() {
  rewrites_.Start();
  co_await wardens_.MakeRoomToStart();
  NEAP_CO_TRY(co_await replicas_.Open());
  NEAP_CO_TRY(co_await volumes_.Adopt(replicas_));
  const auto folders = replicas_.contexts();
  const auto sound = std::ranges::find_if(folders, [](auto& folder) { return !folder.failure; });
  if (sound != folders.end()) {
    io::Disk& disk = volumes_.of(*sound).disk;
    co_await probation_.Begin(disk);
    co_await RecallLeaps(replicas_, disk);
    scope_.Spawn(StoreLeaps(replicas_.context(), disk));
    for (const replication::Context& other : std::ranges::subrange(sound + 1, folders.end())) {
      if (!other.failure) scope_.Spawn(RemoveLeapsDraft(runtime_, volumes_.of(other).disk));
    }
  }
  const std::vector<std::size_t> counts = co_await replicas_.shards().AskAll(
      [](replication::Replicas& shard) { return shard.all().size(); });
  NEAP_CO_TRY(co_await shards_.Start());
  spdlog::info("serving {} replicas{}", std::reduce(counts.begin(), counts.end()),
               counts.size() > 1 ? fmt::format(" on {} shards", counts.size()) : "");
  ServePeers();
  listening_.Set(true);
  scope_.Spawn(directory_copy_.Keep());
  wardens_.Start();
  usage_.Start(handlers_);
  scope_.Spawn(ArchiveUsageForEver(runtime_, options_.self.name, usage_.sheets(),
                                   [this] { return shards_.main().archivist().OpenVault(); }));
  scope_.Spawn(TellPaceOfRewrites());
  gait_.Start(handlers_);
  co_return Failure(co_await WhenEither(
      WhenEither(shards_.AwaitFailure(), volumes_.Keep(replicas_)), StopForMendedFolder()));
}

Task<Error> Host::StopForMendedFolder() {
  const std::string path = co_await wardens_.AwaitMended();
  Rare<"host: it stopped to take back a folder">();
  co_await HandOver();
  wants_restart_ = true;
  co_return Error{ErrorKind::kSystem,
                  fmt::format("the data folder {} works again, and is needed", path)};
}

void Host::ServePeers() {
  // A peer that can't dial this host calls back over its link.
  for (rpc::Handlers* either : {&handlers_, &replicas_.context().links.handlers()}) {
    control::Controller::Serve(
        *either, [this] { return wardens_.Usage(); },
        [this] { return wardens_.CheckWorthKeeping(); });
  }
  ServeAsDeputy(handlers_, runtime_, network_, directory_);
  handlers_.On<DescribeHost>([this](rpc::Channel&, DescribeHost) -> Task<Result<HostReport>> {
    co_return co_await Report();
  });
  handlers_.On<DescribeCluster>(
      [this](rpc::Channel&, DescribeCluster) -> Task<Result<ClusterReport>> {
        catalog_.consensus().CheckWatches();
        NEAP_CO_TRY(directory_copy_.CheckRead());
        co_await directory_copy_.Saved();
        co_return RecallCluster();
      });
  handlers_.On<DescribeLoad>([this](rpc::Channel&, DescribeLoad) -> Task<Result<LoadReport>> {
    co_return co_await shards_.Describe(LoadReport{.nearly_full = wardens_.NearlyFull()});
  });
  handlers_.On<ListRewrites>(
      [this](rpc::Channel&, ListRewrites request) { return rewrites_.Read(std::move(request)); });
  handlers_.On<ReviewRewrites>(
      [this](rpc::Channel&, ReviewRewrites request) { return LookBack(rewrites_, request); });
}

Task<> Host::TellPaceOfRewrites() {
  for (;; co_await io::Sleep(runtime_, kRewriteLoadPause)) {
    const auto each = co_await replicas_.shards().AskAll(RewrittenBytesPerSecond);
    for (replication::Context& folder : replicas_.contexts()) {
      double bytes_per_s = 0;
      for (const std::vector<double>& by_folder : each) bytes_per_s += by_folder[folder.folder];
      folder.files.errands().pace().set_rewrite_load(bytes_per_s);
    }
  }
}

Task<> Host::NoteOrderlyStop() { co_await probation_.Forgive(); }

Task<> Host::HandOver() {
  replicas_.SetCondition(&replication::Condition::leaving, true);
  co_await shards_.HandOver();
  co_await usage_.Finish();
  co_await NoteOrderlyStop();
}

ClusterReport Host::RecallCluster() const {
  ClusterReport report = directory_copy_.Recall();
  // The catalog may have been lost between its registering and anyone's hearing of that.
  if (std::ranges::count(report.nodes, options_.self.name, &catalog::Node::name) == 0)
    report.nodes.push_back(options_.self);
  return report;
}

Task<redis::DeskCounters> Host::CountDesks() {
  redis::DeskCounters all;
  const auto count = [](Shard& shard) { return shard.tenants().desk_counters(); };
  for (const redis::DeskCounters& some : co_await shards_.AskAll(count)) AddTo(all, some);
  co_return all;
}

Task<HostReport> Host::Report() {
  HostReport report{.name = options_.self.name,
                    .version = Version(),
                    .wall_time = runtime_.WallTime(),
                    .uptime = runtime_.Now() - replicas_.context().started,
                    .listed = true,
                    .open_file_limit = options_.open_file_limit,
                    .format = runtime_.format(),
                    .deaths = probation_.deaths(),
                    .slowness = gait_.trouble(),
                    .spending = {.seen = 0},
                    .frozen = catalog_.consensus().frozen()};
  if (options_.credentials) report.credentials = options_.credentials();
  if (controller_) report.unreachable_databases = controller_->CountUnreachable();
  wardens_.Describe(report);
  return shards_.Describe(std::move(report));
}

}  // namespace neap::host
