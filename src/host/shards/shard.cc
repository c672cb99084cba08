#include "host/shards/shard.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/rare.h"
#include "catalog/splits.h"
#include "feed/importer.h"
#include "host/copies/image_clock.h"
#include "host/copies/images.h"
#include "host/custody/better_copy.h"
#include "host/descriptors.h"
#include "host/health/cpu_meter.h"
#include "host/health/scrub.h"
#include "host/health/stranding.h"
#include "host/memory_plan.h"
#include "host/reports/missed_deadlines.h"
#include "host/reports/sums.h"
#include "host/reports/traffic.h"
#include "host/routing/stored_bytes.h"
#include "purge/grace.h"
#include "replication/handover_flush.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

// A host backs about twice as many databases as it leads.
constexpr std::size_t kReplicasPerPrimary = 3;
constexpr std::size_t kLargestFlushBytes = 64 * kMiB;

// Writers are slowed from this share of the room for entries, so that the last are stopped at its
// end. See engine::Fullness.
constexpr double kPressingShare = 1 / 1.75;
constexpr std::size_t kLeastPressingBytes = 16 * kMiB;
constexpr Duration kMemoryPause = 50ms;
// Freeing more of the cache at once would hold up the loop.
constexpr double kMostShedBytes = 16 * kMiB;

constexpr Duration kHandOverStall = 2s;
// A handover takes about so many commits, one after the other.
constexpr int kCommitsPerHandOver = 10;
// By then every host that forwards to this one has heard that it is leaving.
constexpr Duration kLeastNotice = (replication::kTicksPerPing + 1) * replication::kTick;

// Each shard has an equal part of the host's descriptors, and at first of its memory.
std::size_t PartOf(const Shard::Parts& parts, std::size_t total) {
  return std::max<std::size_t>(total / parts.stretch.value_or(Stretch{}).count, 1);
}

std::size_t Scaled(std::size_t bytes, double share) {
  return static_cast<std::size_t>(static_cast<double>(bytes) * share);
}

// And so has each of its folders.
std::size_t MemoryForEach(const Shard::Parts& parts) {
  return PartOf(parts, parts.options.memory_bytes / parts.folders.size());
}

files::FileStore::Options FileOptions(const Shard::Parts& parts) {
  const std::size_t runs = ShareOutDescriptors(parts.options.open_file_limit).runs;
  return {.max_open_files = PartOf(parts, runs / parts.folders.size()),
          .piece_bytes = parts.options.piece_bytes,
          .recipe_bytes = MemoryForEach(parts) / 4};
}

engine::MemoryBudget::Limits MemoryLimits(const Shard::Parts& parts) {
  const std::size_t hosts_bytes = parts.options.memory_bytes / parts.folders.size();
  return {MemoryForEach(parts), std::min(hosts_bytes / 4, kLargestFlushBytes)};
}

replication::Replicas::Limits ReplicasLimits(const Shard::Parts& parts) {
  const std::size_t memory_bytes = parts.options.memory_bytes;
  const std::size_t entry_bytes =
      PartOf(parts, parts.options.entry_bytes.value_or(kReplicasPerPrimary * memory_bytes));
  return {.log_bytes =
              std::min(LogBytes(memory_bytes, parts.options.limit_bytes) / parts.folders.size(),
                       log::Log::Options{}.max_bytes),
          .memory_bytes = entry_bytes / 2,
          .pressing_bytes = std::max(Scaled(entry_bytes, kPressingShare), kLeastPressingBytes),
          .kept_bytes = PartOf(parts, memory_bytes / 2)};
}

// A part must still hold the largest request, with its reply.
std::size_t RequestBytes(const Shard::Parts& parts) {
  constexpr std::size_t kLeastBytes = 256 * kMiB;
  const std::size_t total = parts.options.request_bytes;
  return std::max(PartOf(parts, total), std::min(total, kLeastBytes));
}

// The loop is busy while it has their reads confirmed, and a desk that it displaced during a visit
// would hold up all the others. Each of several shards may use the cores that none of them has.
std::size_t MostDesks(const Options& options, std::size_t shards) {
  if (options.cores <= 1) return 0;
  if (options.restless || (options.reads_by_lease && shards == 1)) return options.cores;
  return options.cores - std::min(options.cores, shards);
}

redis::Server::Options TenantsOptions(const Shard::Parts& parts) {
  const Options& options = parts.options;
  const Stretch stretch = parts.stretch.value_or(Stretch{});
  const std::size_t descriptors = ShareOutDescriptors(options.open_file_limit).tenants;
  const std::uint64_t seed = (parts.runtime.WallTime().time_since_epoch() / 1us) ^
                             static_cast<std::uint64_t>(stretch.first());
  // The usher has a part of the descriptors too.
  return {.max_connections = std::min(redis::Server::Options{}.max_connections,
                                      PartOf(parts, options.most_connections)),
          .descriptors = parts.stretch ? descriptors / (stretch.count + 1) : descriptors,
          .max_desks = MostDesks(options, stretch.count),
          .restless = options.restless,
          // So many bits are exact in any client's numbers.
          .ids_after = Checksum(options.self.name, seed) >> 12};
}

Task<Instant> Consulted(CommonTime& time) {
  co_await time.Consult({});
  co_return time.Now();
}

// Returns whether the clock changed. Without one, rewrites are asked for at all hours.
bool FollowHours(std::shared_ptr<const schedule::PoolClock>& clock,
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
bool FollowSettings(engine::Shared& engines, const catalog::Directory& directory) {
  const catalog::ClusterSettings& settings = directory.settings();
  engines.pool_resumed = directory.pool_resumed();
  bool changed = FollowHours(engines.pool_clock, settings.office_hours);
  changed |= std::exchange(engines.pool_paused, settings.pool_paused) != settings.pool_paused;
  const std::uint64_t rate = settings.worker_bytes_per_s;
  changed |= std::exchange(engines.worker_bytes_per_s, rate) != rate;
  return changed;
}

}  // namespace

Shard::Files::Files(const Parts& parts, io::Disk& disk, table::Cache& cache)
    : store(parts.runtime, disk, parts.network, FileOptions(parts)),
      pool(parts.runtime, parts.network, store,
           [&directory = parts.directory]() -> const std::vector<Address>& {
             return directory.workers();
           }),
      engines{parts.runtime, store, cache, pool, engine::MemoryBudget(MemoryLimits(parts))} {}

Shard::Shard(Parts parts)
    : runtime_(parts.runtime),
      directory_(parts.directory),
      options_(parts.options),
      record_rewrite_(std::move(parts.record_rewrite)),
      given_{PartOf(parts, options_.cache_bytes), PartOf(parts, options_.memory_bytes)},
      cache_(given_.cache_bytes, runtime_),
      shares_(runtime_, RequestBytes(parts)),
      replicas_({options_.self.name, runtime_, parts.network, parts.catalog, parts.directory,
                 parts.incarnation,
                 [this](catalog::Database record) { return CopySource(std::move(record)); },
                 [this](NodeName host, replication::Stake stake) {
                   const replication::Replica& leaver = *replicas_.all().at(stake.record.id);
                   return HasBetterCopy(leaver, std::move(host), std::move(stake));
                 },
                 options_.boot, options_.reads_by_lease},
                Furnish(parts), ReplicasLimits(parts)),
      archivist_(replicas_, {std::move(parts.open_store), ImageOf,
                             [this] { return Consulted(common_time_); }}),
      importers_(std::make_unique<feed::Importers>(replicas_, shares_)),
      tenants_(std::in_place, runtime_, router_, shares_, TenantsOptions(parts)) {}

Shard::~Shard() { Close(); }

std::vector<replication::Storage> Shard::Furnish(const Parts& parts) {
  std::vector<replication::Storage> storages;
  const auto heavy_jobs = std::make_shared<engine::HeavyJobs>(
      std::min(options_.job_bytes, engine::HeavyJobs::kBudgetBytes));
  for (const DataFolder& folder : parts.folders) {
    Files& files = folders_.emplace_back(parts, folder.disk, cache_);
    engine::Shared& engines = files.engines;
    engines.heavy_jobs = heavy_jobs;
    engines.on_job = [this](DbId db, std::uint64_t bytes) { usage_.NoteJob(db, bytes); };
    engines.mend = [this](DbId db) { office_.MendSoon(db); };
    engines.on_outbox = [this](DbId db) { router_.couriers().Wake(db); };
    engines.on_rewrite = std::bind_front(&Shard::OnRewrite, this);
    storages.push_back({folder.path, files.store, engines, parts.stretch.has_value()});
  }
  return storages;
}

void Shard::OnRewrite(DbId db, std::string_view family, schedule::Rewrite rewrite) {
  const replication::Replica& replica = *replicas_.Find(db);
  // A copy has an interval of its own for the older files that it came with.
  if (const Instant created = purge::GraceFrom(replica.record());
      rewrite.purged_through < created) {
    rewrite.in_service =
        std::max(rewrite.in_service, std::min(created + rewrite.interval, rewrite.finished));
  }
  replica.context().engines.counters.wasted_bytes +=
      static_cast<double>(rewrite.bytes) * Waste(rewrite);
  record_rewrite_({replica.record().name, std::string(family), rewrite});
}

void Shard::Join(std::vector<replication::Shards::Member> members, std::vector<Switchboard*> boards,
                 std::uint32_t own) {
  if (const replication::Shards::Member& main = members.back(); &main != &members[own]) {
    replicas_.context().engines.heavy_jobs->Join(*members[own].loop,
                                                 *main.replicas->context().engines.heavy_jobs);
  }
  replicas_.Join(std::move(members), own);
  switchboard_.Join(std::move(boards));
}

void Shard::Start() {
  const bool has_databases = !replicas_.shards().stretch().empty();
  if (has_databases) scope_.Spawn(RecordMissedDeadlines(replicas_, record_rewrite_));
  if (!replicas_.shards().on_main())
    tenants_->Prepare(replicas_.context().network, options_.self.client);
  ServePeers();
  scope_.Spawn(FollowDirectory());
  if (has_databases) {
    if (options_.used_bytes) scope_.Spawn(KeepWithinMemory());
    scope_.Spawn(Scrub(replicas_));
    scope_.Spawn(MeterCpu(replicas_, shares_, handlers_, options_.restless));
    scope_.Spawn(WatchForStranding(replicas_));
    scope_.Spawn(WatchForDeafness(replicas_));
  }
  scope_.Spawn(Fulfil(replicas_.Run(handlers_), failure_));
}

Task<Error> Shard::AwaitFailure() { return failure_.Get(); }

void Shard::Close() {
  scope_.Cancel();
  tenants_.reset();
  switchboard_.Close();
}

// Any will say that it has no file of a database that is not here.
files::FileStore& Shard::FilesOf(DbId db) {
  const replication::Replica* const replica = replicas_.Find(db);
  return (replica != nullptr ? replica->context() : replicas_.context()).files;
}

void Shard::ServePeers() {
  handlers_.AnswerAs(options_.self.name);
  // A peer that can't dial this host calls back over its link.
  for (rpc::Handlers* either : {&handlers_, &replicas_.context().links.handlers()}) {
    switchboard_.Attend(*either);
    files::FileStore::Serve(*either, [this](DbId db) -> auto& { return FilesOf(db); });
    office_.Serve(*either);
  }
  router_.Serve(handlers_);
  splits_.Serve(handlers_);
  archivist_.Start(handlers_);
  importers_->Start(handlers_);
  handlers_.On<ListClients>(
      [this](rpc::Channel&, ListClients request) -> Task<Result<std::string>> {
        co_return co_await tenants_->ListClients(request.id, request.query);
      });
  handlers_.On<MeasureReplica>(
      [this](rpc::Channel&, MeasureReplica request) -> Task<Result<std::uint64_t>> {
        co_return StoredBytesHere(replicas_, request.id);
      });
  handlers_.On<WatchTraffic>(
      [this](rpc::Channel&, WatchTraffic request) { return Watch(runtime_, shares_, request); });
}

Task<> Shard::FollowDirectory() {
  while (true) {
    bool changed = false;
    for (Files& files : folders_) {
      changed |= FollowSettings(files.engines, directory_);
      files.pool.set_cap(files.engines.worker_bytes_per_s);
    }
    if (changed) replicas_.Reconsider();
    replicas_.context().links.Redial();
    co_await directory_.changed().Wait();
  }
}

Task<Result<replication::Seed>> Shard::CopySource(catalog::Database record) {
  const replication::Context& context = replicas_.context();
  if (ParentOf(record)) co_return co_await splits_.Seed(std::move(record));
  if (!record.origin || !record.origin->source) {
    co_return Fail(ErrorKind::kUnavailable, "it is waiting for its backup to be uploaded");
  }
  NEAP_CO_LET(const catalog::Database source, co_await context.catalog.Get(*record.origin->source));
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
              co_await CopyImage(runtime_, context.network, FilesOf(record.id),
                                 {primary->peer, primary->name}, source.id, record.id,
                                 std::min(source.settings.interval, record.settings.interval),
                                 [&] { return MatchSource(context.catalog, record, source.id); }));
  if (!MakeOrdinary(copy.image.manifest))
    co_return Fail(ErrorKind::kUnavailable, "its source, {}{}", source.name, kSourceSplit);
  co_return SeedOf(std::move(copy.image), std::move(copy.files));
}

// How many databases would be held up if this host stopped now, and could be spared that.
std::size_t Shard::CountDuties() const {
  return std::ranges::count_if(replicas_.all(), [this](const auto& entry) {
    const catalog::Database& record = entry.second->record();
    return record.wanted.size() > 1 &&
           std::ranges::count(record.config.in_sync, options_.self.name) > 0;
  });
}

Task<std::size_t> Shard::GiveUpDuties() {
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
  co_return duties;
}

Task<> Shard::Drain() {
  co_await tenants_->Drain();
  co_await router_.Drain();
}

Shard::Memory Shard::WantedMemory() const {
  std::size_t fullest_bytes = 0;
  for (const Files& files : folders_)
    fullest_bytes = std::max(fullest_bytes, files.engines.memory.bytes());
  // Flushes begin at half of that budget.
  return {2 * (cache_.size_bytes() + cache_.charged_bytes()), 4 * fullest_bytes * folders_.size()};
}

void Shard::SetMemory(Memory memory) {
  given_ = memory;
  cache_.SetBudget(Scaled(memory.cache_bytes, CacheShare(excess_)));
  const std::size_t unflushed_bytes = Scaled(memory.unflushed_bytes, WritesShare(excess_));
  for (Files& files : folders_)
    files.engines.memory.set_host_bytes(
        std::max<std::size_t>(unflushed_bytes / folders_.size(), 1));
  replicas_.set_memory_share(WritesShare(excess_));
}

Task<> Shard::KeepWithinMemory() {
  for (;; co_await io::Sleep(runtime_, kMemoryPause)) {
    const double excess = ExcessOf(options_.used_bytes(), options_.limit_bytes);
    if (excess == excess_) continue;
    Rare<"host: it came near its limit on memory">();
    const double step = kMostShedBytes / 2 / static_cast<double>(given_.cache_bytes + 1);
    excess_ = std::clamp(excess, excess_ - (step / 4), excess_ + step);
    SetMemory(given_);
  }
}

std::vector<LoadReport::Stray> Shard::Strays() const {
  std::vector<LoadReport::Stray> strays;
  for (const DbId id : replicas_.unseen()) {
    const replication::Replica* const replica = replicas_.Find(id);
    if (replica != nullptr && replica->store().member())
      strays.push_back({id, replica->record().name});
  }
  return strays;
}

void Shard::Describe(LoadReport& report) const {
  if (replicas_.shards().stretch().empty()) return;  // Its load is the others' sum.
  report.load.Add(replicas_.load());
  if (!report.sample) report.sample = replicas_.AnyMember();
  std::ranges::move(Strays(), std::back_inserter(report.strays));
}

void Shard::Describe(HostReport& report) {
  report.listed = report.listed && replicas_.listed();
  report.wound_back = report.wound_back || !replicas_.context().commons.wound_back.empty();
  report.cache_bytes += cache_.size_bytes();
  // What this one lacks comes on top of the host's setting, or of what others lack.
  if (const std::uint64_t wanted = cache_.wanted_bytes(); wanted > 0) {
    report.wanted_cache_bytes =
        std::max<std::uint64_t>(report.wanted_cache_bytes, options_.cache_bytes) + wanted -
        cache_.whole_budget_bytes();
  }
  AddTo(report.replication, replicas_.context().counters);
  AddTo(report.tenants, tenants_->counters());
  if (replicas_.listed()) report.strays += Strays().size();
  report.archive.Add(archivist_.lag());
  for (const Files& files : folders_) {
    AddTo(report.engines, files.engines.counters);
    const pool::Spending spending = files.pool.spending();
    const double seen = std::max(report.spending.seen, spending.seen);  // It is a share of a time.
    AddTo(report.spending, spending);
    report.spending.seen = seen;
    report.verified_bytes = report.verified_bytes.value_or(0) + files.store.verified_bytes();
  }
  if (!replicas_.shards().on_main()) {
    for (const replication::Context& folder : replicas_.contexts())
      report.log_memory_bytes += folder.memory_bytes;
  }
  std::ranges::move(shares_.Shortages(), std::back_inserter(report.shortages));
  for (const auto& [id, replica] : replicas_.all()) {
    if (replica->store().member()) {
      ++report.replicas;
      ++report.folders[replica->context().folder].replicas;
    }
    if (replica->primary() == nullptr) continue;
    ++report.primaries;
    const Duration interval = replica->record().settings.interval;
    report.nominal_bytes_per_s += static_cast<double>(FileBytes(*replica)) / ToSeconds(interval);
    const std::uint64_t fleeting = BytesGoneBy(*replica, report.wall_time + interval);
    report.spending.spared_bytes_per_s +=
        pool::kFleetingSpared * static_cast<double>(fleeting) / ToSeconds(interval);
  }
}

}  // namespace neap::host
