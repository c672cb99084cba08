#include "admin/rdb_import.h"

#include "admin/admitter.h"
#include "admin/clocks.h"
#include "admin/copying_partitions.h"
#include "admin/creating_partitions.h"
#include "admin/office_hours.h"
#include "admin/splitting.h"
#include "admin/uploading.h"
#include "base/checksum.h"
#include "catalog/backups.h"
#include "transfer/family_names.h"

namespace neap::admin {
namespace {

using transfer::Converted;

static_assert(kMostFamilies == transfer::kMostFamilies);

constexpr Duration kReportPause = 200ms;
constexpr std::size_t kUploadsAtOnce = 4;

Result<> CheckFamilies(const std::vector<std::string>& names) {
  if (names.empty() || names.size() > kMostFamilies)
    return Fail(ErrorKind::kInvalid, "a database has 1 to {} column families", kMostFamilies);
  for (const std::string& name : names) {
    NEAP_TRY(catalog::CheckName("column family", name));
    if (std::ranges::count(names, name) > 1)
      return Fail(ErrorKind::kInvalid, "column family '{}' is named twice", name);
  }
  return {};
}

Result<engine::Settings> SettingsFor(Cluster& cluster, const ImportRequest& request) {
  NEAP_TRY(catalog::CheckName("database", request.name));
  NEAP_TRY(CheckFamilies(request.families));
  if (request.partitions) {
    NEAP_TRY(CheckPartitionsChange(
        cluster, {.count = request.partitions, .partition_bytes = request.partition_bytes}));
  } else if (request.partition_bytes) {
    return Fail(ErrorKind::kInvalid, "--partition-size needs --partitions");
  }
  const catalog::ClusterSettings& common = cluster.directory().settings();
  engine::Settings settings = common.defaults;
  settings.families = request.families;
  transfer::AddFamiliesUpTo(settings.families,
                            std::min<std::size_t>(request.least_families, kMostFamilies));
  settings.identity = schedule::IdentityOf(request.name);
  NEAP_TRY(Apply(request.settings, settings));
  NEAP_TRY(CheckInterval(common.office_hours, settings.interval, "a new database"));
  return settings;
}

// So that a name that is plainly taken is refused before the long work.
Task<Result<>> CheckNotTaken(Cluster& cluster, const std::string& name) {
  Admitter admitter(cluster);
  const std::vector names = {name};
  NEAP_CO_TRY(co_await admitter.Load(names));
  const catalog::Database* const existing = admitter.Existing(name);
  if (existing == nullptr) co_return {};
  NEAP_CO_LET(const auto source,
              co_await cluster.Persevere([&] { return cluster.catalog().SourceOf(existing->id); }));
  if (!source && !existing->origin) co_return Taken(name);
  co_return {};
}

Task<> ShowProgress(Cluster& cluster, std::shared_ptr<transfer::ConversionProgress> progress) {
  for (;;) {
    co_await io::Sleep(cluster.runtime(), kReportPause);
    cluster.Report(fmt::format("read {}, and made {} of sorted files",
                               FormatSize(progress->read_bytes),
                               FormatSize(progress->written_bytes)));
  }
}

Task<Result<Converted>> Convert(Cluster& cluster, rdb::Source source,
                                std::shared_ptr<transfer::Scratch> scratch,
                                transfer::ConversionPlan plan) {
  const auto progress = std::make_shared<transfer::ConversionProgress>();
  Scope showing;
  showing.Spawn(ShowProgress(cluster, progress));
  auto work = [=] { return transfer::Convert(source, *scratch, plan, *progress); };
  Result<Converted> converted = co_await io::Offload(cluster.runtime(), std::move(work));
  if (converted) co_return converted;
  co_return Fail(converted.error().kind, "cannot import that file: {}. Nothing was changed",
                 converted.error().message);
}

Task<Result<>> Upload(Cluster& cluster, const Converted& converted, Instant now,
                      std::size_t partition, DbId id) {
  const auto read = [&](FileId file, std::uint64_t offset,
                        std::size_t size) -> Task<Result<Bytes>> {
    const auto found = converted.files.find(file);
    if (found == converted.files.end()) co_return Fail(ErrorKind::kNotFound, "no such file");
    NEAP_CO_LET(std::string bytes, found->second.Read(offset, size));
    co_return Bytes(std::move(bytes));
  };
  host::Image image{converted.manifests[partition], now};
  co_return co_await UploadImage(cluster, id, std::move(image), read);
}

Task<Result<Created>> CreatePartitions(Cluster& cluster, const ImportRequest& request,
                                       catalog::Database draft, const Converted& converted,
                                       Instant now) {
  const auto count = static_cast<std::uint32_t>(converted.manifests.size());
  // The partitions must not come from two of a server's snapshots, so a repeat begins anew.
  const bool fetched = !request.server.empty();
  const std::uint64_t source =
      fetched ? Checksum(request.server)
              : Checksum(Encode(draft.settings) + Encode(count), converted.checksum);
  if (fetched) NEAP_CO_TRY(co_await DropUnfinishedCopy(cluster, draft.name, source));
  PartitionedCopy copy{std::move(draft), source, catalog::EvenPartitioning(count)};
  copy.partitioning.automatic = request.automatic;
  if (request.partition_bytes) copy.partitioning.partition_bytes = *request.partition_bytes;
  for (const std::string& name : NamesOfPartitions(copy.draft.name, count))
    copy.originals.push_back({.identity = schedule::IdentityOf(name)});
  copy.fill = [&](std::size_t number, DbId id) {
    return Upload(cluster, converted, now, number, id);
  };
  copy.fills_at_once = kUploadsAtOnce;
  co_return co_await CopyPartitions(cluster, std::move(copy), /*resume=*/!fetched);
}

Task<Result<Created>> Create(Cluster& cluster, catalog::Database draft, const Converted& converted,
                             Instant now, const ImportRequest& request) {
  const std::optional<Sequel>& sequel = request.sequel;
  const engine::Settings settings = draft.settings;
  const std::vector<catalog::PasswordHash> passwords = draft.passwords;
  // No two of a server's snapshots are the same.
  const bool fetched = !request.server.empty();
  const std::uint64_t source =
      Checksum(Encode(settings), fetched ? Checksum(request.server) : converted.checksum);
  NEAP_CO_LET(Created copy, co_await BeginCopy(cluster, std::move(draft), source));
  if (copy.existed) co_return copy;
  NEAP_CO_LET(const auto noted, co_await cluster.Persevere(
                                    [&] { return cluster.catalog().SourceOf(copy.record.id); }));
  if (copy.resumed && noted != source) {
    co_return Fail(ErrorKind::kInvalid,
                   "there is already a database named '{}', and the catalog has forgotten what it "
                   "came from. Drop it first",
                   copy.record.name);
  }
  NEAP_CO_TRY(co_await Upload(cluster, converted, now, 0, copy.record.id));
  if (sequel) sequel->on_uploaded(copy.record.id);
  const auto files = [&]() -> Task<Result<std::vector<FileInfo>>> {
    co_return engine::Files(converted.manifests.front());
  };
  // If it had no data as this began, no tenant has written to it, but a host may have taken an
  // earlier run's snapshot. That will do only if it is of the same file, or if commands follow it.
  const bool current = (copy.record.config.in_sync.empty() && !fetched) || copy.record.live_import;
  NEAP_CO_TRY(co_await FinishCopy(cluster, copy, current ? nullptr : FilesOf(files), settings,
                                  Always(passwords)));
  co_return copy;
}

}  // namespace

Result<> CheckRequest(Cluster& cluster, const ImportRequest& request) {
  NEAP_TRY(SettingsFor(cluster, request));
  return {};
}

Task<Result<Imported>> ImportRdb(Cluster& cluster, ImportRequest request, rdb::Source source,
                                 std::shared_ptr<transfer::Scratch> scratch) {
  NEAP_CO_LET(engine::Settings settings, SettingsFor(cluster, request));
  NEAP_CO_LET(Password password, MakePassword(request.password, cluster.runtime().random()));
  NEAP_CO_TRY(co_await CheckNotTaken(cluster, request.name));
  NEAP_CO_LET(const Instant now, co_await cluster.Persevere([&] { return CommonTime(cluster); }));
  transfer::ConversionPlan plan{settings, kMostFamilies, now, request.sort};
  plan.format = cluster.runtime().format();
  plan.partitions = static_cast<std::uint16_t>(request.partitions.value_or(1));
  if (request.sequel) plan.position = request.sequel->position;
  NEAP_CO_LET(const Converted converted, co_await Convert(cluster, source, scratch, plan));

  std::uint64_t stored_bytes = 0;
  for (const engine::Manifest& manifest : converted.manifests) stored_bytes += TotalBytes(manifest);
  if (settings.max_bytes > 0 && stored_bytes > settings.max_bytes) {
    co_return Fail(ErrorKind::kInvalid,
                   "that file takes {} here, and --max-bytes is {}. Nothing was changed",
                   FormatSize(stored_bytes), FormatSize(settings.max_bytes));
  }
  transfer::AddFamiliesUpTo(settings.families, converted.manifests.front().families.size() - 1);
  if (!request.place.empty()) {
    const catalog::Backup note{settings.identity.phase_seed, request.name, request.place, now};
    NEAP_CO_TRY(co_await cluster.Persevere(
        [&] { return NoteBackup(cluster.catalog().consensus(), note); }));
  }
  catalog::Database draft{.name = request.name,
                          .settings = std::move(settings),
                          .passwords = {password.hash},
                          .origin = catalog::Origin{}};
  if (request.sequel) draft.live_import = catalog::LiveImport{request.sequel->server};
  auto creating = request.partitions
                      ? CreatePartitions(cluster, request, std::move(draft), converted, now)
                      : Create(cluster, std::move(draft), converted, now, request);
  NEAP_CO_LET(Created copy, co_await std::move(creating));
  if (!copy.existed) copy.generated_password = std::move(password.generated);
  co_return Imported{std::move(copy), converted.counts, stored_bytes};
}

}  // namespace neap::admin
