#include "admin/site_restore.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/admitter.h"
#include "admin/inheritance.h"
#include "admin/upgrade.h"
#include "admin/usage.h"
#include "archive/inventory.h"
#include "archive/newest.h"
#include "archive/read_back.h"
#include "host/reports/lineage.h"
#include "host/reports/usage_archive.h"

namespace neap::admin {
namespace {

using archive::Vault;
using catalog::Database;

constexpr std::size_t kDatabasesAtOnce = 8;
constexpr std::size_t kSnapshotsTried = 8;

Task<std::string> Describe(const Vault& vault) {
  const auto all = co_await TakeInventory(vault, [] {});
  Instant newest{};
  for (const auto& [name, one] : all.value_or(archive::Inventory{}))
    newest = std::max(newest, one.newest);
  co_return fmt::format("{:016x} ({})", vault.settings().id,
                        !all           ? all.error().message
                        : all->empty() ? "empty"
                                       : "last written at " + FormatTime(newest));
}

// A store may have let the label expire, so a snapshot does as well.
Task<Result<>> CheckKeyFits(const Vault& vault) {
  const Result<> label = co_await vault.CheckLabel();
  if (label || label.error().kind != ErrorKind::kDamaged) co_return label;
  NEAP_CO_LET(const std::set<DbId> ids, co_await vault.ListDatabases());
  std::size_t tried = 0;
  for (const DbId id : ids) {
    NEAP_CO_LET(const archive::Contents contents, co_await vault.List(id));
    if (contents.snapshots.empty()) continue;
    const auto snapshot = co_await vault.GetSnapshot(id, contents.snapshots.back());
    if (snapshot || snapshot.error().kind != ErrorKind::kDamaged)
      co_return snapshot.map([](const auto&) {});
    if (++tried == kSnapshotsTried) break;
  }
  co_return label;
}

Task<Result<Vault>> FindArchive(Cluster& cluster, std::shared_ptr<io::ObjectStore> store,
                                const SiteRestore& request) {
  const std::string& url = request.store.url;
  const auto open = [&](std::uint64_t id) {
    Vault vault(cluster.runtime(), store, {id, request.store, request.key});
    vault.set_patience(cluster.patience());
    return vault;
  };
  NEAP_CO_LET(std::set<std::uint64_t> ids, co_await open(0).ListArchives());
  // Its own is of use only for a database that a rebuilt catalog lacks.
  const auto& own = cluster.directory().settings().archive;
  if (own && (request.id != own->id || request.names.empty())) ids.erase(own->id);
  if (request.id) std::erase_if(ids, [&](std::uint64_t id) { return id != request.id; });
  std::vector<Vault> opened;
  Result<> refused = Fail(ErrorKind::kNotFound, "{} has no {}archive of another cluster", url,
                          request.id ? "such " : "");
  for (const std::uint64_t id : ids) {
    const Vault vault = open(id);
    const Result<> fits = co_await CheckKeyFits(vault);
    if (!fits && fits.error().kind != ErrorKind::kDamaged) co_return Failure(fits.error());
    if (fits) {
      opened.push_back(vault);
    } else {
      refused = Fail(ErrorKind::kInvalid, "that key opens no archive in {}: {}", url,
                     fits.error().message);
    }
  }
  if (opened.empty()) co_return Failure(refused.error());
  if (opened.size() == 1) co_return opened.front();
  std::vector<std::string> choices;
  choices.reserve(opened.size());
  for (const Vault& vault : opened) choices.push_back(co_await Describe(vault));
  co_return Fail(ErrorKind::kInvalid, "{} has several clusters' archives. Choose one with --id: {}",
                 url, fmt::join(choices, ", "));
}

// The new site may be smaller than the old.
Task<Result<Instant>> RestoreOne(Cluster& cluster, const Vault& vault, const std::string& name,
                                 const archive::Bearer& found, const std::string& place,
                                 bool accept_loss, SiteRestored::Database& outcome) {
  if (!found.readable) NEAP_CO_TRY(found.record);
  Database model = found.readable ? *found.readable : *found.record;
  model.archiving = {};
  KeepReplicas(cluster, model, model);
  if (found.excluded) model.archiving.state.off_since = cluster.runtime().WallTime();
  if (found.left) {
    NEAP_CO_LET(const Password untold, MakePassword({}, cluster.runtime().random()));
    model.passwords = {untold.hash};
  }
  const Result<Database> copy =
      co_await cluster.Persevere([&] { return cluster.catalog().FindLatest(name); });
  if (!copy && copy.error().kind != ErrorKind::kNotFound) co_return Failure(copy.error());
  std::optional<Instant> begun;
  if (copy && !copy->dropped) {
    NEAP_CO_LET(begun, co_await RestoredMoment(cluster, copy->id, model.id));
    if (!begun || *begun > found.newest + 24h || *begun < model.created - 24h)
      co_return Taken(name);
    outcome.existed = !copy->origin;
    if (outcome.existed) co_return *begun;
  }
  const DbId id = model.id;
  const RestoreTarget target{name, {}, std::move(model), place};
  const auto restore_newest = [&]() -> Task<Result<Restored>> {
    if (!begun) NEAP_CO_TRY(found.record);
    NEAP_CO_LET(archive::Routes routes, co_await FindRoutes(vault, id, name, begun));
    NEAP_CO_TRY(co_await CheckNewestIsThere(vault, routes, begun));
    co_return co_await RestoreMoment(cluster, vault, std::move(routes), target);
  };
  const Result<Restored> newest = co_await restore_newest();
  if (newest) co_return newest->moment;
  const Error& damage = newest.error();
  if (begun || damage.kind != ErrorKind::kDamaged) co_return Failure(damage);
  if (!accept_loss) {
    co_return Fail(damage.kind, "{}. To restore the latest moment that is whole, add --accept-loss",
                   damage.message);
  }
  std::size_t count = 0;
  archive::ReadBack read_back(
      vault, [&] { cluster.Report(fmt::format("read {} objects of {}", ++count, name)); });
  Result<archive::Routes> whole = co_await read_back.FindLatestWhole(id, name);
  if (!whole) co_return Fail(damage.kind, "{}, and {}", damage.message, whole.error().message);
  outcome.caution = damage.message;
  NEAP_CO_LET(const Restored restored,
              co_await RestoreMoment(cluster, vault, *std::move(whole), target));
  co_return restored.moment;
}

std::string Caution(const Cluster& cluster, const archive::Bearer& found) {
  if (found.left) {
    return "it left the archive then, and its password may have been replaced since. Give it one "
           "with `neap db set`";
  }
  if (!found.record) return found.readable ? "its password and settings may be earlier ones" : "";
  if (found.record->live_import) return "its import was never finished";
  if (found.record->wanted.size() <= MostReplicas(cluster)) return "";
  return fmt::format("it had {} replicas, and there are hosts for only {}",
                     found.record->wanted.size(), MostReplicas(cluster));
}

// Whether an earlier run restored it, and it has been dropped since.
Task<bool> WasDroppedHere(Cluster& cluster, const std::string& name, const archive::Bearer& found) {
  const Result<Database> last =
      co_await cluster.Persevere([&] { return cluster.catalog().FindLatest(name); });
  if ((!found.record && !found.readable) || !last || !last->dropped || last->origin)
    co_return false;
  const DbId source = found.readable ? found.readable->id : found.record->id;
  co_return (co_await RestoredMoment(cluster, last->id, source)).value_or(std::nullopt).has_value();
}

// Without the counts, it still brings what gives each tenant its id.
Task<Result<>> RestoreUsage(Cluster& cluster, const Vault& vault, bool counts) {
  NEAP_CO_LET(auto ids, co_await host::ListArchivedSheets(vault));
  std::erase_if(ids, [&](host::SheetId id) { return !counts && id.day != host::kLineageDay; });
  const auto restore = [&](std::size_t i) -> Task<Result<>> {
    cluster.Report(fmt::format("restoring sheet {} of {} of usage", i + 1, ids.size()));
    NEAP_CO_LET(host::Sheet sheet, co_await host::ReadArchivedSheet(vault, ids[i]));
    co_return co_await StoreSheet(cluster, std::move(sheet));
  };
  co_return co_await ForEach(ids.size(), kDatabasesAtOnce, restore, AfterFailure::kGoOn);
}

}  // namespace

Task<Result<SiteRestored>> RestoreSite(Cluster& cluster, archive::OpenStore open_store,
                                       SiteRestore request) {
  NEAP_CO_TRY(RequireFormat(cluster, Format::kV6, "the archive"));
  NEAP_CO_LET(auto store, open_store(request.store));
  NEAP_CO_LET(const Vault vault, co_await FindArchive(cluster, std::move(store), request));
  std::size_t count = 0;
  const auto progress = [&] { cluster.Report(fmt::format("looked at {} databases", ++count)); };
  NEAP_CO_LET(const archive::Inventory all, co_await TakeInventory(vault, progress));

  std::set<std::string> chosen(request.names.begin(), request.names.end());
  for (const auto& [name, one] : all) {
    if (request.names.empty()) chosen.insert(name);
  }
  const std::vector<std::string> names(chosen.begin(), chosen.end());
  SiteRestored outcome{request.place_of(vault.Url())};
  const auto restore = [&](std::size_t i) -> Task<Result<>> {
    const std::string& name = names[i];
    const auto found = all.find(name);
    if (request.names.empty() &&
        (found->second.dropped || co_await WasDroppedHere(cluster, name, found->second))) {
      outcome.dropped.push_back(name);
      co_return {};
    }
    SiteRestored::Database& one = outcome.databases[name];
    one.moment = Fail(ErrorKind::kNotFound, "the archive has no database named '{}'", name);
    if (found != all.end())
      one.moment = co_await RestoreOne(cluster, vault, name, found->second, outcome.place,
                                       request.accept_loss, one);
    if (!one.moment || one.existed) {
      one.caution.clear();
    } else if (const std::string more = Caution(cluster, found->second); !more.empty()) {
      one.caution += (one.caution.empty() ? "" : "; and ") + more;
    }
    co_return {};
  };
  NEAP_CO_TRY(co_await ForEach(names.size(), kDatabasesAtOnce, restore));
  std::ranges::sort(outcome.dropped);
  outcome.usage = co_await RestoreUsage(cluster, vault, /*counts=*/request.names.empty());
  co_return outcome;
}

}  // namespace neap::admin
