#include "host/host.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/archivist.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/rare.h"
#include "base/version.h"
#include "catalog/old_format.h"
#include "catalog/splits.h"
#include "feed/importer.h"
#include "host/copies/image_clock.h"
#include "host/copies/images.h"
#include "host/custody/better_copy.h"
#include "host/descriptors.h"
#include "host/finding/leaps.h"
#include "host/health/cpu_meter.h"
#include "host/health/stranding.h"
#include "host/old_only_replicas.h"
#include "host/reports/figures.h"
#include "host/reports/missed_deadlines.h"
#include "host/reports/usage_archive.h"
#include "host/routing/stored_bytes.h"
#include "io/patience.h"
#include "replication/handover_flush.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

// Most of the log is then entries that have been flushed, which cost nothing to free.
constexpr std::size_t kLogPerMemory = 4;
// A host backs about twice as many databases as it leads.
constexpr std::size_t kReplicasPerPrimary = 3;
constexpr std::size_t kLargestFlushBytes = 64 * kMiB;

constexpr Duration kHandOverStall = 2s;
// A handover takes about so many commits, one after the other.
constexpr int kCommitsPerHandOver = 10;
// By then every host that forwards to this one has heard that it is leaving.
constexpr Duration kLeastNotice = (replication::kTicksPerPing + 1) * replication::kTick;
constexpr Duration kLongestScrubPause = 10s;
constexpr Duration kRewriteLoadPause = 1min;

// Each folder has an equal part of the memory and the descriptors.
std::size_t MemoryForEach(const Options& options, std::size_t folders) {
  return options.memory_bytes / folders;
}

files::FileStore::Options FileOptions(const Options& options, std::size_t folders) {
  return {.max_open_files =
              std::max<std::size_t>(ShareOutDescriptors(options.open_file_limit).runs / folders, 1),
          .piece_bytes = options.piece_bytes,
          .recipe_bytes = MemoryForEach(options, folders) / 4};
}

engine::MemoryBudget::Limits MemoryLimits(const Options& options, std::size_t folders) {
  const std::size_t bytes = MemoryForEach(options, folders);
  return {bytes, std::min(bytes / 4, kLargestFlushBytes)};
}

// To end a wait on one folder that would hold up work on the others.
template <class T>
Task<T> OnceStalled(const replication::Context& folder) {
  while (!folder.stalled()) co_await io::Sleep(folder.runtime, replication::kSilence);
  co_return T{};
}

Task<Instant> Consulted(CommonTime& time) {
  co_await time.Consult({});
  co_return time.Now();
}

// For records of numbers, and of such records.
template <class T>
void AddTo(T& sum, const T& more) {
  if constexpr (std::is_arithmetic_v<T>) {
    sum += more;
  } else {
    [&]<std::size_t... kField>(std::index_sequence<kField...>) {
      (AddTo(boost::pfr::get<kField>(sum), boost::pfr::get<kField>(more)), ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  }
}

// The loop is busy while it has their reads confirmed, and a desk that it displaced during a visit
// would hold up all the others.
std::size_t MostDesks(const Options& options) {
  if (options.cores <= 1) return 0;
  return options.reads_by_lease || options.restless ? options.cores : options.cores - 1;
}

}  // namespace

Host::Host(io::Runtime& runtime, const std::vector<DataFolder>& folders, io::Network& network,
           io::Consensus& consensus, Options options)
    : runtime_(runtime),
      network_(network),
      options_(std::move(options)),
      catalog_(runtime, consensus),
      cache_(options_.cache_bytes, runtime),
      directory_copy_(runtime, folders.front().disk, consensus),
      directory_(runtime, consensus,
                 {.raise = [this](Format format) { volumes_.Raise(format); },
                  .list = [this] { return directory_copy_.List(); },
                  .changed = [this](const auto& item) { directory_copy_.OnChanged(item); }}),
      enlistment_(runtime, network, catalog_, directory_, options_.self, options_.cluster),
      volumes_(folders,
               {runtime, network, catalog_, cache_,
                [this]() -> const auto& { return directory_.workers(); }  // namespace neap::host
                ,
                options_.self.name, options_.cluster, FileOptions(options_, folders.size()),
                MemoryLimits(options_, folders.size())},
               options_.given_up),
      rewrites_(runtime, volumes_.all().front().files.errands().disk(), {}),
      shares_(runtime, options_.request_bytes),
      replicas_(
          {options_.self.name, runtime, network, catalog_, directory_, enlistment_.incarnation(),
           [this](catalog::Database record) { return CopySource(std::move(record)); },
           [this](NodeName host, replication::Stake stake) {
             const replication::Replica& leaver = *replicas_.all().at(stake.record.id);
             return HasBetterCopy(leaver, std::move(host), std::move(stake));
           },
           // Where the kernel does not name its boot, each start counts as another.
           options_.boot != 0 ? options_.boot
                              : Checksum(Encode(runtime.Now()) + options_.self.name),

           options_.reads_by_lease},
          volumes_.storages(),
          {.log_bytes = std::min(kLogPerMemory * MemoryForEach(options_, folders.size()),
                                 log::Log::Options{}.max_bytes),
           .memory_bytes = kReplicasPerPrimary * options_.memory_bytes / 2}),
      office_(replicas_),
      router_(replicas_, shares_, call_backs_),
      archivist_(std::make_unique<archive::Archivist>(
          replicas_, archive::Archivist::Hooks{options_.open_store, ImageOf,
                                               [this] { return Consulted(common_time_); }})),
      importers_(std::make_unique<feed::Importers>(replicas_, shares_)),
      peers_(runtime, handlers_),
      tenants_(
          runtime, router_, shares_,
          {.descriptors = ShareOutDescriptors(options_.open_file_limit).tenants,
           .max_desks = MostDesks(options_),
           .restless = options_.restless,
           // So many bits are exact in any client's numbers.
           .ids_after =
               Checksum(options_.self.name, runtime.WallTime().time_since_epoch() / 1us) >> 12}) {
  for (Volume& volume : volumes_.all()) {
    engine::Counters& counters = volume.engines.counters;
    volume.engines.on_job = [this](DbId db, std::uint64_t bytes) { usage_.NoteJob(db, bytes); };
    volume.engines.mend = [this](DbId db) { office_.MendSoon(db); };
    volume.engines.on_rewrite = [this, &counters](DbId db, std::string_view family,
                                                  schedule::Rewrite rewrite) {
      // A copy has an interval of its own for the older files that it came with.
      if (const Instant created = replicas_.Find(db)->record().created;
          rewrite.purged_through < created) {
        rewrite.in_service =
            std::max(rewrite.in_service, std::min(created + rewrite.interval, rewrite.finished));
      }
      counters.wasted_bytes += static_cast<double>(rewrite.bytes) * Waste(rewrite);
      rewrites_.Add({replicas_.Find(db)->record().name, std::string(family), rewrite});
    };
  }
}

Host::~Host() = default;

Task<Result<>> Host::Run() {
  NEAP_CO_TRY(co_await volumes_.Open(replicas_));
  co_return co_await WhenEither(WhenEither(Serve(), Enlist()), directory_.Outgrown());
}

Task<> Host::Started() { co_await WhenEither(listening_.Get(), volumes_.held_up().Get()); }

Task<Result<>> Host::Enlist() {
  co_await volumes_.Accepted();
  NEAP_CO_TRY(co_await catalog::AwaitNotOld(runtime_, catalog_.consensus()));
  NEAP_CO_TRY(co_await enlistment_.Begin());
  co_await roll_call_.Call(listening_);
  co_await DisqualifyOldOnlyReplicas(replicas_, listening_, !volumes_.missing().empty());
  replicas_.FollowCatalog();
  scope_.Spawn(roll_call_.Keep());
  co_await listening_.Get();
  co_await directory_.WaitReady();
  co_await enlistment_.Register(directory_copy_.Recall(options_.self.name));
  controller_.emplace(runtime_, network_, catalog_, directory_, options_.self.name)
      .Attend(handlers_);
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
  scope_.Spawn(RecordMissedDeadlines(replicas_, rewrites_));
  NEAP_CO_TRY(peers_.Listen(network_, options_.self.peer));
  NEAP_CO_TRY(tenants_.Listen(network_, options_.self.client));
  spdlog::info("serving {} replicas", replicas_.all().size());
  ServePeers();
  listening_.Set(true);
  scope_.Spawn(FollowDirectory());
  scope_.Spawn(directory_copy_.Keep());
  wardens_.Start();
  usage_.Start(handlers_);
  scope_.Spawn(
      ArchiveUsageForEver(runtime_, usage_.sheets(), [this] { return archivist_->OpenVault(); }));
  scope_.Spawn(Scrub());
  scope_.Spawn(TellPaceOfRewrites());
  scope_.Spawn(MeterCpu(replicas_, shares_, handlers_, options_.restless));
  scope_.Spawn(WatchForStranding(replicas_));
  scope_.Spawn(WatchForDeafness(replicas_));
  gait_.Start(handlers_);
  co_return Failure(co_await WhenEither(
      WhenEither(replicas_.Run(handlers_), volumes_.Keep(replicas_)), StopForMendedFolder()));
}

Task<Error> Host::StopForMendedFolder() {
  const std::string path = co_await wardens_.AwaitMended();
  Rare<"host: it stopped to take back a folder">();
  co_await HandOver();
  wants_restart_ = true;
  co_return Error{ErrorKind::kSystem,
                  fmt::format("the data folder {} works again, and is needed", path)};
}

// Any will say that it has no file of a database that is not here.
files::FileStore& Host::FilesOf(DbId db) {
  const replication::Replica* const replica = replicas_.Find(db);
  return (replica != nullptr ? replica->context() : replicas_.context()).files;
}

void Host::ServePeers() {
  handlers_.AnswerAs(options_.self.name);
  // A peer that can't dial this host calls back over its link.
  for (rpc::Handlers* either : {&handlers_, &replicas_.context().links.handlers()}) {
    files::FileStore::Serve(*either, [this](DbId db) -> auto& { return FilesOf(db); });
    office_.Serve(*either);
    control::Controller::Serve(
        *either, [this] { return wardens_.Usage(); },
        [this] { return wardens_.CheckWorthKeeping(); });
  }
  router_.Serve(handlers_);
  splits_.Serve(handlers_);
  archivist_->Start(handlers_);
  importers_->Start(handlers_);
  handlers_.On<ListClients>(
      [this](rpc::Channel&, ListClients request) -> Task<Result<std::string>> {
        co_return co_await tenants_.ListClients(request.id, request.query);
      });
  handlers_.On<MeasureReplica>(
      [this](rpc::Channel&, MeasureReplica request) -> Task<Result<std::uint64_t>> {
        co_return StoredBytesHere(replicas_, request.id);
      });
  handlers_.On<DescribeHost>(
      [this](rpc::Channel&, DescribeHost) -> Task<Result<HostReport>> { co_return Report(); });
  handlers_.On<DescribeCluster>(
      [this](rpc::Channel&, DescribeCluster) -> Task<Result<ClusterReport>> {
        catalog_.consensus().CheckWatches();
        NEAP_CO_TRY(directory_copy_.CheckRead());
        co_await directory_copy_.Saved();
        co_return RecallCluster();
      });
  handlers_.On<DescribeLoad>(
      [this](rpc::Channel&, DescribeLoad) -> Task<Result<LoadReport>> { co_return ReportLoad(); });
  handlers_.On<ListRewrites>(
      [this](rpc::Channel&, ListRewrites request) { return rewrites_.Read(std::move(request)); });
  handlers_.On<ReviewRewrites>(
      [this](rpc::Channel&, ReviewRewrites request) { return LookBack(rewrites_, request); });
}

// Returns whether the clock changed. Without one, rewrites are asked for at all hours.
static bool FollowHours(std::shared_ptr<const schedule::PoolClock>& clock,
                        const std::optional<schedule::OfficeHours>& hours) {
  if (hours == (clock ? std::optional(clock->hours()) : std::nullopt)) return false;
  clock = nullptr;
  if (!hours) return true;
  if (Result<schedule::PoolClock> made = schedule::PoolClock::For(*hours)) {
    clock = std::make_shared<schedule::PoolClock>(*std::move(made));
  } else {
    spdlog::error("ignoring the pool's office hours: {}", made.error().message);
  }
  return true;
}

// Returns whether the engines should look again.
static bool FollowSettings(engine::Shared& engines, const catalog::Directory& directory) {
  const catalog::ClusterSettings& settings = directory.settings();
  engines.pool_resumed = directory.pool_resumed();
  bool changed = FollowHours(engines.pool_clock, settings.office_hours);
  changed |= std::exchange(engines.pool_paused, settings.pool_paused) != settings.pool_paused;
  const std::uint64_t rate = settings.worker_bytes_per_s;
  changed |= std::exchange(engines.worker_bytes_per_s, rate) != rate;
  return changed;
}

Task<> Host::FollowDirectory() {
  while (true) {
    bool changed = false;
    for (Volume& volume : volumes_.all()) {
      changed |= FollowSettings(volume.engines, directory_);
      volume.pool.set_cap(volume.engines.worker_bytes_per_s);
    }
    if (changed) replicas_.Reconsider();
    replicas_.context().links.Redial();
    co_await directory_.changed().Wait();
  }
}

// Reads what rewrites do not, about once an interval.
Task<> Host::Scrub() {
  const replication::Replicas::Map& all = replicas_.all();
  DbId last{runtime_.random().Next()};
  for (Uptime rested_since = runtime_.Now();;) {
    auto next = all.upper_bound(last);
    if (next == all.end()) next = all.begin();
    Duration wait = kLongestScrubPause;
    Duration share{};
    if (next != all.end()) {
      share = next->second->record().settings.interval / std::ssize(all);
      wait = std::min(wait, rested_since + share - runtime_.Now());
    }
    if (wait > Duration::zero()) {
      co_await io::Sleep(runtime_, wait);
      continue;
    }
    last = next->first;
    rested_since = runtime_.Now();
    if (const replication::Context& folder = next->second->context(); !folder.stalled()) {
      const double size = static_cast<double>(FileBytes(*next->second)) /
                          static_cast<double>(replicas_.load().bytes + 1);
      const Duration within =
          (share + Scale(next->second->record().settings.interval, std::min(size, 1.0))) / 2;
      const Verified verified = co_await WhenEither(
          VerifyFiles(next->second, FilesToScrub(*next->second), Awaited::kSkip, within),
          OnceStalled<Verified>(folder));
      for (const std::string& problem : verified.problems) spdlog::warn("scrub: {}", problem);
    }
    if (all.upper_bound(last) != all.end()) continue;
    // Once in each pass. It reports and mends what it finds.
    for (replication::Context& folder : replicas_.contexts()) {
      if (folder.stalled()) continue;
      (void)co_await WhenEither(folder.log.VerifySegments(), OnceStalled<Result<>>(folder));
    }
  }
}

Task<> Host::TellPaceOfRewrites() {
  for (;; co_await io::Sleep(runtime_, kRewriteLoadPause)) {
    std::vector<double> bytes_per_s(replicas_.contexts().size());
    for (const auto& [id, replica] : replicas_.all()) {
      bytes_per_s[replica->context().folder] +=
          static_cast<double>(FileBytes(*replica)) /
          ToSeconds(std::max<Duration>(replica->record().settings.interval, 1s));
    }
    for (replication::Context& folder : replicas_.contexts())
      folder.files.errands().pace().set_rewrite_load(bytes_per_s[folder.folder]);
  }
}

Task<Result<replication::Seed>> Host::CopySource(catalog::Database record) {
  if (ParentOf(record)) co_return co_await splits_.Seed(std::move(record));
  if (!record.origin || !record.origin->source) {
    co_return Fail(ErrorKind::kUnavailable, "it is waiting for its backup to be uploaded");
  }
  NEAP_CO_LET(const catalog::Database source, co_await catalog_.Get(*record.origin->source));
  const catalog::Node* const primary = directory_.Find(source.config.primary);
  if (source.dropped) {
    co_return Fail(ErrorKind::kUnavailable, "its source, {}{}", source.name, kSourceDropped);
  }
  if (source.partitioning && source.partitioning->slots.size() > 1) {
    co_return Fail(ErrorKind::kUnavailable, "its source, {}{}", source.name, kSourceSplit);
  }
  if (primary == nullptr) {
    co_return Fail(ErrorKind::kUnavailable, "its source, {}, is not serving", source.name);
  }
  NEAP_CO_LET(CopiedImage copy,
              co_await CopyImage(runtime_, network_, FilesOf(record.id),
                                 {primary->peer, primary->name}, source.id, record.id,
                                 std::min(source.settings.interval, record.settings.interval),
                                 [&] { return MatchSource(catalog_, record, source.id); }));
  if (!MakeOrdinary(copy.image.manifest))
    co_return Fail(ErrorKind::kUnavailable, "its source, {}{}", source.name, kSourceSplit);
  co_return SeedOf(std::move(copy.image), std::move(copy.files));
}

// How many databases would be held up if this host stopped now, and could be spared that.
std::size_t Host::CountDuties() const {
  return std::ranges::count_if(replicas_.all(), [this](const auto& entry) {
    const catalog::Database& record = entry.second->record();
    return record.wanted.size() > 1 &&
           std::ranges::count(record.config.in_sync, options_.self.name) > 0;
  });
}

Task<> Host::NoteOrderlyStop() { co_await probation_.Forgive(); }

Task<> Host::HandOver() {
  replicas_.SetCondition(&replication::Condition::leaving, true);
  Duration patience = kHandOverStall;
  for (const replication::Context& folder : replicas_.contexts()) {
    const Duration commit = std::min<Duration>(folder.log.sync_times().recent, 1s);
    patience = std::max(patience, kHandOverStall + (kCommitsPerHandOver * commit));
  }
  std::size_t duties = CountDuties();
  const Uptime began = runtime_.Now();
  for (Uptime progressed = began; (duties > 0 && runtime_.Now() - progressed < patience) ||
                                  runtime_.Now() - began < kLeastNotice;) {
    co_await io::Sleep(runtime_, replication::kTick);
    if (const std::size_t left = CountDuties(); left < std::exchange(duties, left)) {
      progressed = runtime_.Now();
    }
    const bool flushing = !replicas_.context().commons.handover_flushes.idle();
    if (flushing && runtime_.Now() - began < replication::HandoverFlush::kLimit) {
      progressed = runtime_.Now();
    }
  }
  if (duties > 0) spdlog::warn("stopping while {} databases still depend on this host", duties);
  co_await tenants_.Drain();
  co_await router_.Drain();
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

LoadReport Host::ReportLoad() {
  LoadReport report{replicas_.load(), wardens_.NearlyFull(), replicas_.AnyMember()};
  for (const DbId id : replicas_.unseen()) {
    const replication::Replica* const replica = replicas_.Find(id);
    if (replica != nullptr && replica->store().member())
      report.strays.push_back({id, replica->record().name});
  }
  return report;
}

HostReport Host::Report() {
  const replication::Context& context = replicas_.context();
  HostReport report{.name = options_.self.name,
                    .version = Version(),
                    .wall_time = runtime_.WallTime(),
                    .uptime = runtime_.Now() - context.started,
                    .listed = replicas_.listed(),
                    .wound_back = !context.commons.wound_back.empty(),
                    .cache_bytes = cache_.size_bytes(),
                    .replication = context.counters,
                    .tenants = tenants_.counters(),
                    .open_file_limit = options_.open_file_limit,
                    .format = runtime_.format(),
                    .deaths = probation_.deaths(),
                    .slowness = gait_.trouble()};
  if (options_.credentials) report.credentials = options_.credentials();
  report.wanted_cache_bytes = cache_.wanted_bytes();
  report.frozen = catalog_.consensus().frozen();
  if (replicas_.listed()) report.strays = ReportLoad().strays.size();
  wardens_.Describe(report);
  report.archive = archivist_->lag();
  for (const Volume& volume : volumes_.all()) {
    AddTo(report.engines, volume.engines.counters);
    AddTo(report.spending, volume.pool.spending());
    report.verified_bytes = report.verified_bytes.value_or(0) + volume.files.verified_bytes();
  }
  if (controller_) report.unreachable_databases = controller_->CountUnreachable();
  report.shortages = shares_.Shortages();
  for (const auto& [id, replica] : replicas_.all()) {
    if (replica->store().member()) ++report.replicas;
    if (replica->primary() == nullptr) continue;
    ++report.primaries;
    const Duration interval = replica->record().settings.interval;
    report.nominal_bytes_per_s += static_cast<double>(FileBytes(*replica)) / ToSeconds(interval);
    const std::uint64_t fleeting = BytesGoneBy(*replica, report.wall_time + interval);
    report.spending.spared_bytes_per_s +=
        pool::kFleetingSpared * static_cast<double>(fleeting) / ToSeconds(interval);
  }
  return report;
}

}  // namespace neap::host
