#include "admin/settings.h"

#include <algorithm>

#include "admin/catalog_loss.h"
#include "admin/clocks.h"
#include "admin/creating.h"
#include "admin/office_hours.h"
#include "admin/partitions.h"
#include "admin/replica_count.h"
#include "admin/sight.h"
#include "admin/storing.h"
#include "admin/strays.h"
#include "admin/upgrade.h"
#include "admin/waiting.h"
#include "base/units.h"
#include "catalog/password.h"
#include "clock/reading.h"
#include "replication/messages.h"

namespace neap::admin {
namespace {

constexpr Duration kShortestInterval = 1s;
constexpr Duration kLongestInterval = std::chrono::days(3650);
constexpr std::uint64_t kLargestSlice = 64 * kGiB;
constexpr std::size_t kLongestPassword = 512;
constexpr Duration kLongestTtl = std::chrono::years(100);
constexpr std::uint32_t kMostReplicas = 7;
constexpr std::size_t kChangesAtOnce = 32;

bool Has(const std::vector<std::string>& families, const std::string& name) {
  return std::ranges::count(families, name) > 0;
}

// Empty unless it is a copy that has yet to get its data from another database.
std::optional<DbId> AwaitedSource(const catalog::Database& record) {
  if (!record.origin || !record.config.in_sync.empty()) return std::nullopt;
  return record.origin->source;
}

Result<> ChangeFamilies(const DatabaseChange& change, bool source_dropped,
                        catalog::Database& record) {
  engine::Settings& settings = record.settings;
  for (const std::string& name : change.add_families) {
    if (Has(settings.families, name)) continue;
    if (settings.families.size() == kMostFamilies) {
      return Fail(ErrorKind::kInvalid, "a database may have at most {} column families",
                  kMostFamilies);
    }
    settings.families.push_back(name);
    ++settings.added_families;
  }
  if (!change.default_ttl && !change.max_ttl) return {};
  if (record.live_import) {
    return Fail(ErrorKind::kInvalid, "'{}' is being imported, so its source decides what expires",
                record.name);
  }
  if (change.family && !Has(settings.families, *change.family)) {
    return Fail(ErrorKind::kNotFound, "'{}' has no column family named '{}'", record.name,
                *change.family);
  }
  // With its data it takes its source's TTLs, which would undo these. No host begins to copy a
  // source that was dropped.
  if (AwaitedSource(record) && !source_dropped)
    return NotYet("{} is a copy that has yet to get its data", record.name);
  settings.retention.resize(settings.families.size());
  for (std::size_t i = 0; i < settings.families.size(); ++i) {
    if (change.family.value_or(settings.families[i]) != settings.families[i]) continue;
    auto& [default_ttl, max_ttl, old_expiries] = settings.retention[i];
    default_ttl = change.default_ttl.value_or(default_ttl);
    max_ttl = change.max_ttl.value_or(max_ttl);
    if (max_ttl == 0s || default_ttl <= max_ttl) continue;
    return Fail(ErrorKind::kInvalid, "the default TTL of '{}', {}, would be over its longest, {}",
                settings.families[i], FormatDuration(default_ttl), FormatDuration(max_ttl));
  }
  return {};
}

void Turn(catalog::ArchiveSwitch& state, bool on, Instant now) {
  if (on && state.off_since) state = {.resumed = state.resumed + 1};
  if (!on && !state.off_since) state.off_since = now;
}

Task<Result<>> CheckFamiliesServe(Cluster& cluster, const catalog::Database& record) {
  NEAP_CO_LET(const DatabaseView view, co_await ViewNow(cluster, record.id));
  if (!view.serving() || view.engine() == nullptr)
    co_return NotYet("'{}' has its new families, but {}", record.name, view.WhyNotServing());
  const std::string& last = record.settings.families.back();
  if (std::ranges::count(view.engine()->families, last, &engine::FamilyReport::name) > 0)
    co_return {};
  co_return NotYet("'{}' has yet to open '{}'", record.name, last);
}

// Hosts end an overlap, and the archive's window, by the middle of three clocks: see
// host/finding/common_time.h.
Task<Result<Instant>> TimeOfChange(Cluster& cluster, const DatabaseChange& change) {
  if ((!change.password || change.overlap == 0s) && change.archived != false)
    co_return cluster.runtime().WallTime();
  co_return co_await cluster.Persevere([&] { return CommonTime(cluster); });
}

Result<> ChangeRecord(const DatabaseChange& change, Instant now, bool source_dropped,
                      catalog::Database& record) {
  NEAP_TRY(StillThere(record));
  const catalog::Database before = record;
  if (change.password) {
    NEAP_TRY(EndCopying(record));
    catalog::ChangePassword(record.passwords, *change.password, now, change.overlap);
  }
  NEAP_TRY(ChangeFamilies(change, source_dropped, record));
  engine::Settings settings = WholeSettings(record);
  NEAP_TRY(Apply(change.settings, settings));
  SetWholeSettings(record, std::move(settings));
  if (change.archived.has_value()) Turn(record.archiving.state, *change.archived, now);
  if (record.partition && record != before) ++record.partition->edition;
  if (change.unpin) record.pinned = false;
  return {};
}

Task<Result<catalog::Database>> TryToRecord(Cluster& cluster, const catalog::Database& found,
                                            const DatabaseChange& change, Instant now,
                                            ReplicaCounter& counter) {
  bool source_dropped = false;
  if (const std::optional<DbId> id = AwaitedSource(found)) {
    const Result<catalog::Database> source = co_await cluster.catalog().Get(*id);
    source_dropped = source && source->dropped;
  }
  co_return co_await cluster.catalog().Update(found.id, [&](catalog::Database& record) -> Result<> {
    NEAP_TRY(ChangeRecord(change, now, source_dropped, record));
    return change.replicas ? counter.Set(record, *change.replicas) : Result<>();
  });
}

// For one partition, once its record has what all have in common.
Task<Result<>> Enforce(Cluster& cluster, catalog::Database& record, const DatabaseChange& change) {
  // A password that has leaked must end even if the primary can't reach etcd. Any release learns
  // the record that comes with a poll.
  if (change.password)
    std::ignore = co_await cluster.Call(record.config.primary, replication::Poll{record});
  if (change.unpin && record.pinned) {
    NEAP_CO_LET(record, co_await cluster.Update(record.id, [](catalog::Database& pinned) {
      pinned.pinned = false;
      return Result<>();
    }));
  }
  NEAP_CO_TRY(co_await AwaitHeard(cluster, record));
  if (!change.add_families.empty())
    NEAP_CO_TRY(co_await cluster.Persevere([&] { return CheckFamiliesServe(cluster, record); }));
  if (change.replicas) {
    NEAP_CO_LET(record, co_await AwaitReplicas(cluster, record.id, *change.replicas));
  }
  co_return co_await AwaitStored(cluster, record);
}

// Gives the partitions after the first their number of replicas.
Task<Result<>> CountOthers(Cluster& cluster, Partitions& partitions, const DatabaseChange& change,
                           ReplicaCounter& counter) {
  const auto set = [&](catalog::Database& record) -> Result<> {
    NEAP_TRY(StillThere(record));
    return counter.Set(record, change.replicas.value());
  };
  for (catalog::Database& record : std::span(partitions).subspan(1)) {
    NEAP_CO_LET(record, co_await cluster.Update(record.id, set));
  }
  co_return {};
}

Task<Result<catalog::Database>> Change(Cluster& cluster, const catalog::Database& found,
                                       const DatabaseChange& change, ReplicaCounter& counter) {
  // After a rebuild, any partition may have the last change, which this one must build on.
  NEAP_CO_LET(Partitions partitions, co_await Spread(cluster, found));
  NEAP_CO_TRY(StillThere(partitions.front()));
  NEAP_CO_TRY(CheckComplete(partitions));
  NEAP_CO_LET(const Instant now, co_await TimeOfChange(cluster, change));
  NEAP_CO_LET(catalog::Database changed, co_await cluster.Persevere([&] {
    return TryToRecord(cluster, found, change, now, counter);
  }));
  NEAP_CO_LET(partitions, co_await Spread(cluster, std::move(changed)));
  NEAP_CO_TRY(StillThere(partitions.front()));
  NEAP_CO_TRY(CheckComplete(partitions));
  if (change.replicas) NEAP_CO_TRY(co_await CountOthers(cluster, partitions, change, counter));
  NEAP_CO_TRY(co_await ForEachPartition(
      partitions.size(), [&](std::size_t i) { return Enforce(cluster, partitions[i], change); }));
  co_return std::move(partitions.front());
}

// A rewind meanwhile leaves the change to be made to its heir. If it fails since the database was
// dropped, `found` says so.
Task<Result<catalog::Database>> ChangeOrHeir(Cluster& cluster, catalog::Database& found,
                                             const DatabaseChange& change,
                                             ReplicaCounter& counter) {
  while (true) {
    Result<catalog::Database> changed = co_await Change(cluster, found, change, counter);
    if (changed) co_return changed;
    Result<catalog::Database> now = co_await cluster.catalog().Get(found.id);
    if (!now || !now->dropped) co_return changed;
    if (now->archiving.replaced_by) now = co_await cluster.FindLatest(now->name);
    NEAP_CO_LET(found, std::move(now));
    if (found.dropped) co_return changed;
  }
}

// The databases that a rebuild has left out, by name. `*` stands for those that nobody has told of.
std::map<std::string, Error> LeftOut(const Survey& survey) {
  std::vector<std::string> names = FrozenOutOfSight(survey);
  const Strays strays(survey);
  for (const DatabaseView& view : survey.databases) {
    if (!view.in_catalog && !view.record.dropped && !strays.SetAside(view))
      names.push_back(view.record.name);
  }
  std::map<std::string, Error> left_out;
  for (const std::string& name : names)
    left_out[name] = {ErrorKind::kUnavailable, "the catalog lacks it. Run `neap catalog rebuild`"};
  if (const std::string blindness = Blindness(survey); !blindness.empty())
    left_out[catalog::kEveryName] = {ErrorKind::kUnavailable, blindness};
  return left_out;
}

}  // namespace

Result<> CheckChange(const SettingsChange& change) {
  if (change.interval &&
      (*change.interval < kShortestInterval || *change.interval > kLongestInterval)) {
    return Fail(ErrorKind::kInvalid, "the interval must be from {} to {}, not {}",
                FormatDuration(kShortestInterval), FormatDuration(kLongestInterval),
                FormatDuration(*change.interval));
  }
  if (change.slice_bytes &&
      (*change.slice_bytes < kSmallestSlice || *change.slice_bytes > kLargestSlice)) {
    return Fail(ErrorKind::kInvalid, "the slice size must be from {} to {}, not {}",
                FormatSize(kSmallestSlice), FormatSize(kLargestSlice),
                FormatSize(*change.slice_bytes));
  }
  return {};
}

Result<> Apply(const SettingsChange& change, engine::Settings& settings) {
  NEAP_TRY(CheckChange(change));
  settings.interval = change.interval.value_or(settings.interval);
  settings.slice_bytes = change.slice_bytes.value_or(settings.slice_bytes);
  settings.compression = change.compression.value_or(settings.compression);
  settings.max_bytes = change.max_bytes.value_or(settings.max_bytes);
  settings.max_operations_per_s =
      change.max_operations_per_s.value_or(settings.max_operations_per_s);
  return {};
}

Result<> CheckReplicas(std::optional<std::uint32_t> replicas) {
  if (!replicas || (*replicas >= catalog::kLeastReplicas && *replicas <= kMostReplicas)) return {};
  return Fail(ErrorKind::kInvalid, "a database must have from {} to {} replicas, not {}",
              catalog::kLeastReplicas, kMostReplicas, *replicas);
}

Result<> CheckPassword(const std::optional<std::string>& chosen) {
  if (!chosen || (!chosen->empty() && chosen->size() <= kLongestPassword)) return {};
  return Fail(ErrorKind::kInvalid, "a password must have from 1 to {} bytes", kLongestPassword);
}

Result<Password> MakePassword(const std::optional<std::string>& chosen, Random& random) {
  if (!chosen) {
    std::string generated = catalog::GeneratePassword();
    catalog::PasswordHash hash =
        catalog::HashPassword(generated, catalog::kRoundsIfGenerated, random);
    return Password{std::move(generated), std::move(hash)};
  }
  NEAP_TRY(CheckPassword(chosen));
  return Password{.hash = catalog::HashPassword(*chosen, catalog::kRoundsIfChosen, random)};
}

Result<> CheckChange(Cluster& cluster, const DatabaseChange& change) {
  NEAP_TRY(CheckChange(change));
  if (change.archived.has_value()) NEAP_TRY(RequireFormat(cluster, Format::kV6, "the archive"));
  if (const std::optional<Duration> interval = change.settings.interval)
    NEAP_TRY(CheckInterval(cluster.directory().settings().office_hours, *interval, "a database"));
  return {};
}

Result<> CheckChange(const DatabaseChange& change) {
  NEAP_TRY(CheckChange(change.settings));
  NEAP_TRY(CheckReplicas(change.replicas));
  for (const std::string& name : change.add_families)
    NEAP_TRY(catalog::CheckName("column family", name));
  const bool ttl = change.default_ttl || change.max_ttl;
  if (change.family && !ttl)
    return Fail(ErrorKind::kInvalid, "--family needs --default-ttl or --max-ttl");
  if (std::max(change.default_ttl, change.max_ttl) > kLongestTtl)
    return Fail(ErrorKind::kInvalid, "a TTL may be at most {}", FormatDuration(kLongestTtl));
  if (change.max_ttl > 0s && change.default_ttl > change.max_ttl)
    return Fail(ErrorKind::kInvalid, "a family's default TTL may not be over its longest");
  return {};
}

Task<Result<catalog::Database>> ChangeDatabase(Cluster& cluster, std::string name,
                                               DatabaseChange change) {
  NEAP_CO_LET(catalog::Database found, co_await cluster.Find(std::move(name)));
  NEAP_CO_TRY(CheckChange(cluster, change));
  ReplicaCounter counter(cluster);
  if (change.replicas) co_await counter.ConsultHosts();
  co_return co_await ChangeOrHeir(cluster, found, change, counter);
}

Task<Result<ChangedAll>> ChangeAllDatabases(Cluster& cluster, DatabaseChange change) {
  NEAP_CO_TRY(CheckChange(cluster, change));
  NEAP_CO_TRY(co_await CheckNotLost(cluster));
  NEAP_CO_LET(const Survey survey,
              co_await cluster.Persevere([&] { return SurveyCatalog(cluster); }));
  ChangedAll all{.failed = LeftOut(survey)};
  std::vector<catalog::Database> records;
  for (const DatabaseView& view : survey.databases) {
    if (view.in_catalog) records.push_back(view.record);
  }
  std::erase_if(records, [&](const catalog::Database& record) {
    if (PartitionNumber(record) > 0) return true;
    const bool lacks = !record.dropped && change.family &&
                       !Has(record.settings.families, *change.family) &&
                       !Has(change.add_families, *change.family);
    if (lacks) all.lacking.push_back(record.name);
    return record.dropped || lacks;
  });
  if (records.empty() && !all.lacking.empty()) {
    co_return Fail(ErrorKind::kNotFound, "no database has a column family named '{}'",
                   *change.family);
  }
  ReplicaCounter counter(cluster);
  if (change.replicas) co_await counter.ConsultHosts();
  NEAP_CO_TRY(
      co_await ForEach(records.size(), kChangesAtOnce, [&](std::size_t i) -> Task<Result<>> {
        const Result<catalog::Database> changed =
            co_await ChangeOrHeir(cluster, records[i], change, counter);
        if (changed) {
          cluster.Report(fmt::format("changed {} of {}", ++all.changed, records.size()));
        } else if (!records[i].dropped) {
          all.failed.emplace(records[i].name, changed.error());
        }
        co_return {};
      }));
  co_return all;
}

}  // namespace neap::admin
