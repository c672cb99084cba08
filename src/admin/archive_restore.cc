#include "admin/archive_restore.h"

#include <algorithm>
#include <deque>

#include "admin/archiving.h"
#include "admin/barrier.h"
#include "admin/erasing.h"
#include "admin/inheritance.h"
#include "archive/newest.h"
#include "archive/reader.h"
#include "archive/window.h"

namespace neap::admin {
namespace {

using archive::Routes;
using catalog::Database;

// The clock that the operator read the time from may be ahead.
constexpr Duration kClockAllowance = 1min;
// Enough for a failover. A database that stays down may be the reason for the restore.
constexpr Duration kCatchUpLimit = 8s;
constexpr Duration kMomentError = 200ms;  // As promised.
constexpr std::size_t kSegmentsAtOnce = 8;

BackupIndex IndexOf(const Routes& routes, const Database& whole) {
  // A copy from before a split goes on to split, if its model has.
  const auto& partitioning = whole.partitioning ? whole.partitioning : routes.record.partitioning;
  BackupIndex index;
  std::vector<SlotSet> slots;
  for (const archive::Route& route : routes.partitions) {
    archive::Index one{whole.name, WholeSettings(whole), whole.passwords, route.snapshot.image,
                       route.snapshot.format};
    one.settings.identity = route.record.settings.identity;
    one.settings.purge_before = route.record.settings.purge_before;
    slots.push_back(SlotsOfImage(one.image, route.snapshot.record.settings));
    one.settings.first_slots = partitioning ? std::optional(slots.back()) : std::nullopt;
    if (!partitioning) one.image.manifest.slots.reset();
    index.partitions.push_back(std::move(one));
  }
  if (partitioning) index.partitioning = MapOfCopy(*partitioning, std::move(slots));
  return index;
}

// A change reaches the partitions one by one.
const Database& WithMostFamilies(const Routes& routes) {
  const Database* most = &routes.record;
  for (const archive::Route& route : routes.partitions) {
    if (route.record.settings.families.size() > most->settings.families.size())
      most = &route.record;
  }
  return *most;
}

Task<Result<>> CheckLog(Cluster& cluster, archive::Log log) {
  co_return co_await ForEach(log.segments, kSegmentsAtOnce, [&](std::size_t i) -> Task<Result<>> {
    cluster.Report(fmt::format("checking part {} of {} of the log", i + 1, log.segments));
    NEAP_CO_TRY(co_await log.read(i));
    co_return {};
  });
}

// The copy that was begun from that source, if it never got its data.
Task<Result<>> DropIfUnfinished(Cluster& cluster, std::string name, std::uint64_t source) {
  NEAP_CO_LET(Database copy, co_await cluster.catalog().Find(std::move(name)));
  NEAP_CO_LET(const auto noted, co_await cluster.catalog().SourceOf(copy.id));
  if (noted == source && NeverServed(copy))
    NEAP_CO_TRY(co_await DropPartitions(cluster, Partitions(1, copy)));
  co_return {};
}

Task<Result<Restored>> FailWith(Promise<Error> error) { co_return Failure(co_await error.Get()); }

// The newest moment that its primary knows it has stored. Absent if that can't be asked.
Task<std::optional<Instant>> NewestStored(Cluster& cluster, const Database& source) {
  const auto holdings = co_await cluster.Call(source.config.primary, archive::DescribeArchived{});
  for (const archive::Holding& holding : holdings.value_or(std::vector<archive::Holding>())) {
    if (holding.id == source.id) co_return source.partitioning ? holding.marked : holding.newest;
  }
  co_return std::nullopt;
}

// The primary can tell that the newest object is missing even if its note has gone too.
Task<Result<Routes>> FindRoutesKnowing(const archive::Vault& vault, const Database& source,
                                       std::optional<Instant> at, std::optional<Instant> stored) {
  NEAP_CO_LET(Routes routes, co_await FindRoutes(vault, source.id, source.name, at));
  if (!stored || routes.moment >= *stored || (at && !routes.short_of_it)) {
    Result<> whole = co_await CheckNewestIsThere(vault, routes, at);
    if (!whole && whole.error().kind == ErrorKind::kDamaged)
      whole.error().message += ". Give that moment instead";
    NEAP_CO_TRY(whole);
    co_return routes;
  }
  co_return Fail(ErrorKind::kDamaged,
                 "'{}' was archived up to {}, but the newest object is missing from {}. What is "
                 "left leads up to {}. Give that moment instead",
                 source.name, archive::FormatMoment(*stored), vault.UrlOf(source.id),
                 archive::FormatMoment(routes.moment));
}

// The moment, older than `chosen`, that an earlier run began the database of that name from.
Task<Result<std::optional<Routes>>> ChosenEarlier(Cluster& cluster, const archive::Vault& vault,
                                                  const std::string& name, const Routes& chosen) {
  const Result<Database> copy =
      co_await cluster.Persevere([&] { return cluster.catalog().Find(name); });
  if (!copy && copy.error().kind == ErrorKind::kNotFound) co_return std::nullopt;
  NEAP_CO_TRY(copy);
  NEAP_CO_LET(const auto moment, co_await RestoredMoment(cluster, copy->id, chosen.record.id));
  if (!moment || *moment >= chosen.moment) co_return std::nullopt;
  // It may have left the window.
  Result<Routes> earlier = co_await FindRoutes(vault, chosen.record.id, chosen.record.name, moment);
  if (!earlier) co_return std::nullopt;
  co_return *std::move(earlier);
}

Task<Result<archive::Vault>> OpenVault(Cluster& cluster, const archive::OpenStore& open_store,
                                       const catalog::Archive& settings) {
  NEAP_CO_LET(auto store, open_store(settings.store));
  archive::Vault vault(cluster.runtime(), std::move(store), settings);
  vault.set_patience(cluster.patience());
  NEAP_CO_TRY(co_await vault.CheckLabel());
  co_return vault;
}

}  // namespace

bool NeverServed(const Database& copy) {
  return copy.origin &&
         (copy.partitioning ? !copy.partitioning->created : copy.config.in_sync.empty());
}

Task<Result<archive::Vault>> OpenOwnArchive(Cluster& cluster, archive::OpenStore open_store) {
  NEAP_CO_LET(catalog::Archive settings, RequireArchive(cluster.directory().settings()));
  Result<archive::Vault> vault = co_await OpenVault(cluster, open_store, settings);
  if (vault || vault.error().kind != ErrorKind::kInvalid || settings.store.key_id.empty())
    co_return vault;
  // The cluster's credentials may have expired, or been revoked. The operator may have others.
  settings.store = {settings.store.url, settings.store.endpoint, settings.store.region};
  Result<archive::Vault> second = co_await OpenVault(cluster, open_store, settings);
  co_return second ? std::move(second) : std::move(vault);
}

Task<Result<std::vector<Database>>> BearersSince(Cluster& cluster, Database latest,
                                                 std::optional<Instant> at) {
  if (catalog::WholeName(latest.name) != latest.name) {
    co_return Fail(ErrorKind::kInvalid, "'{}' is one partition. Name the whole database",
                   latest.name);
  }
  // An unfinished copy may be an earlier run's, which restores a dropped database under its name.
  const auto had_no_data = [&](const Database& one) {
    return one.created > at.value_or(Instant::max()) || NeverServed(one);
  };
  std::vector<Database> bearers(1, latest);
  while (!bearers.back().predecessors.empty() && had_no_data(bearers.back())) {
    const DbId id = bearers.back().predecessors.front();
    NEAP_CO_LET(Database earlier,
                co_await cluster.Persevere([&] { return cluster.catalog().Get(id); }));
    bearers.push_back(std::move(earlier));
  }
  co_return bearers;
}

Task<Result<Routes>> FindMoment(Cluster& cluster, const archive::Vault& vault, Database source,
                                std::optional<Instant> at) {
  if (at && *at > cluster.runtime().WallTime() + kClockAllowance)
    co_return Fail(ErrorKind::kInvalid, "{} is in the future", FormatTime(*at));
  const std::string_view left_out = archive::WhyLeftOut(vault.settings(), source);
  std::optional<Instant> stored;
  if (!at && left_out.empty()) stored = co_await NewestStored(cluster, source);
  Result<Routes> routes = co_await FindRoutesKnowing(vault, source, at, stored);
  if (!routes && routes.error().kind == ErrorKind::kNotFound && !left_out.empty() &&
      !source.archiving.replaced_by)
    routes.error().message += fmt::format(". It is not archived, since {}", left_out);
  if (!routes || !at || !routes->short_of_it) co_return routes;
  // A database stays as it was dropped, if the archive got that far.
  if (source.dropped &&
      routes->moment + kMomentError >= source.archiving.state.off_since.value_or(Instant::max()))
    co_return routes;
  Result<Instant> caught_up = Fail(ErrorKind::kNotFound, "{}", left_out);
  for (const Uptime until = cluster.runtime().Now() + kCatchUpLimit; left_out.empty();) {
    caught_up = co_await ArchivePresent(cluster, source.id);
    if (caught_up || cluster.runtime().Now() >= until) break;
    co_await io::Sleep(cluster.runtime(), 200ms);
  }
  if (caught_up) co_return co_await FindRoutesKnowing(vault, source, at, *caught_up);
  co_return Fail(caught_up.error().kind,
                 "the archive has '{}' only up to {}, and not {}: {}. Give that moment instead",
                 source.name, archive::FormatMoment(routes->moment), FormatTime(*at),
                 caught_up.error().message);
}

Task<Result<std::optional<Instant>>> RestoredMoment(Cluster& cluster, DbId copy, DbId source) {
  NEAP_CO_LET(const auto noted,
              co_await cluster.Persevere([&] { return cluster.catalog().SourceOf(copy); }));
  co_return noted ? archive::MomentIn(*noted, source) : std::nullopt;
}

Task<Result<Restored>> RestoreMoment(Cluster& cluster, const archive::Vault& vault, Routes routes,
                                     RestoreTarget target, AskAboutExpiries ask) {
  const std::uint64_t source = archive::SourceNumber(routes.record.id, routes.moment);
  Restorable backup{.index = IndexOf(routes, target.model.value_or(WithMostFamilies(routes))),
                    .owner = routes.record.id,
                    .place = target.place,
                    .source = source,
                    .model = target.model};
  const Promise<Error> broken;
  std::deque<archive::Reader> readers;
  for (archive::Route& route : routes.partitions) {
    backup.files.push_back(&readers.emplace_back(vault, std::move(route), broken));
    NEAP_CO_TRY(co_await CheckLog(cluster, readers.back().log()));
  }
  Result<Restored> restored = co_await WhenEither(
      Restore(cluster, target.name, std::move(backup), target.password, std::move(ask)),
      FailWith(broken));
  if (restored) restored->moment = routes.moment;
  // The moment may have left the window since its objects were checked.
  if (!restored && restored.error().kind == ErrorKind::kDamaged)
    std::ignore = co_await DropIfUnfinished(cluster, target.name, source);
  // Of another cluster's database, only its archive can tell.
  if (restored && target.place.empty())
    NEAP_CO_TRY(co_await InheritErasures(cluster, restored->copy.record, routes.record.id));
  co_return restored;
}

Task<Result<Restored>> RestoreFromArchive(Cluster& cluster, archive::OpenStore open_store,
                                          ArchiveRestore request, AskAboutExpiries ask) {
  NEAP_CO_LET(const archive::Vault vault, co_await OpenOwnArchive(cluster, std::move(open_store)));
  NEAP_CO_LET(Database last, co_await cluster.FindLatest(request.source));
  NEAP_CO_LET(const auto bearers, co_await BearersSince(cluster, std::move(last), request.at));
  NEAP_CO_LET(const Routes latest, co_await FindMoment(cluster, vault, bearers.back(), request.at));
  NEAP_CO_LET(const auto earlier, co_await ChosenEarlier(cluster, vault, request.name, latest));
  const RestoreTarget target{request.name, request.password};
  NEAP_CO_LET(Restored restored, co_await RestoreMoment(cluster, vault, earlier.value_or(latest),
                                                        target, std::move(ask)));
  restored.source = request.source;
  // It is whole now, but is not of the moment that this run asks for.
  if (earlier) restored.copy.existed = true;
  co_return restored;
}

}  // namespace neap::admin
