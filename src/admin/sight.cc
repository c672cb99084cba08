#include "admin/sight.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "admin/unread.h"
#include "base/units.h"
#include "catalog/partitions.h"
#include "catalog/splits.h"

namespace neap::admin {
namespace {

constexpr std::size_t kMostNamed = 5;

std::string Some(std::span<const std::string> names) {
  if (names.size() <= kMostNamed) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(names.first(kMostNamed), ", "),
                     names.size() - kMostNamed);
}

std::string SinceRebuild(const Survey& survey) {
  if (!survey.marks.rebuilt) return "";
  return " since the rebuild at " + FormatTime(*survey.marks.rebuilt);
}

// A host that is listed and has never run looks the same, except that no other remembers it.
bool MayHaveBeenLost(const Survey& survey) {
  if (survey.marks.rebuilt) return false;
  return std::ranges::any_of(survey.hosts, [&](const HostView& host) {
    return !host.heard() && (survey.forgotten.contains(host.node.name) ||
                             (survey.databases.empty() && survey.erased.empty() &&
                              (host.report || !survey.catalog_knows_every_node)));
  });
}

void AddDroppedChildren(const Survey& survey, purge::Kinship& kinship) {
  std::map<DbId, const catalog::Database*> dropped;
  const auto note = [&dropped](const catalog::Database& record) {
    if (record.dropped && record.partition) dropped[record.id] = &record;
  };
  for (const DatabaseView& view : survey.databases) note(view.record);
  std::ranges::for_each(survey.erased, note);
  for (const auto& [id, record] : dropped) {
    if (ParentOf(*record) && dropped.contains(WholeId(*record)))
      kinship.AddDroppedChild(*record, *dropped.at(WholeId(*record)));
  }
}

}  // namespace

std::vector<NodeName> UnheardHosts(const Survey& survey) {
  std::vector<NodeName> unheard;
  for (const HostView& host : survey.hosts) {
    if (!host.heard()) unheard.push_back(host.node.name);
  }
  return unheard;
}

std::vector<std::string> FrozenOutOfSight(const Survey& survey) {
  std::set<std::string> names = survey.marks.reserved;
  if (names.empty()) return {};
  names.erase(catalog::kEveryName);
  for (const DatabaseView& view : survey.databases) {
    if (!view.record.dropped) names.erase(view.record.name);
  }
  return {names.begin(), names.end()};
}

std::string CatalogTrouble(const Survey& survey) {
  if (!survey.catalog) return survey.catalog.error().message + ". No database can fail over";
  std::vector<NodeName> frozen;
  for (const HostView& host : survey.hosts) {
    if (host.report && host.report->frozen) frozen.push_back(host.node.name);
    if (!host.report || !host.report->wound_back) continue;
    return fmt::format("older than {}'s replicas. Start etcd empty, and run `neap catalog rebuild`",
                       host.node.name);
  }
  const auto lacking = std::ranges::count_if(survey.databases, [](const DatabaseView& view) {
    return !view.in_catalog && !view.record.dropped;
  });
  if (lacking > 0) {
    return fmt::format("lacks {} of the databases. If it was lost, run `neap catalog rebuild`",
                       lacking);
  }
  if (const std::vector<std::string> names = FrozenOutOfSight(survey); !names.empty()) {
    return fmt::format("has lacked {}{}. Bring the hosts back, and run `neap catalog rebuild`",
                       Some(names), SinceRebuild(survey));
  }
  if (survey.marks.reserved.contains(catalog::kEveryName)) {
    return "its rebuild was cut off, or did not hear from every host. Run `neap catalog rebuild`";
  }
  if (!frozen.empty()) {
    return fmt::format("was replaced, so nothing fails over on {}. Run `neap catalog rebuild`",
                       Some(frozen));
  }
  if (!MayHaveBeenLost(survey)) return survey.loss;
  return fmt::format(
      "{}does not know every host. Start them and, if it was lost, run `neap catalog rebuild`",
      survey.databases.empty() ? "has no databases, and " : "");
}

std::string Blindness(const Survey& survey) {
  std::vector<NodeName> hosts = UnheardHosts(survey);
  if (CatalogTrouble(survey).empty()) {
    std::erase_if(hosts,
                  [&](const NodeName& host) { return !survey.marks.unheard.contains(host); });
  }
  if (hosts.empty()) return "";
  return fmt::format("there may be databases on {} that the catalog {}{}", Some(hosts),
                     survey.marks.rebuilt ? "has lacked" : "can't tell of", SinceRebuild(survey));
}

std::string RemovedUnheard(const Survey& survey) {
  std::vector<NodeName> hosts;
  for (const purge::Unread& unread : survey.unread) {
    if (unread.why == purge::Unread::Why::kRemoved && survey.marks.unheard.contains(unread.host))
      hosts.push_back(unread.host);
  }
  if (hosts.empty()) return "";
  return fmt::format(
      "the disks of {} were removed unread, and until they are wiped may have databases that the "
      "catalog has lacked{}",
      fmt::join(hosts, ", "), SinceRebuild(survey));
}

Failure NoSuchDatabase(const Survey& survey, const std::string& name) {
  if (std::ranges::any_of(survey.databases, [&](const DatabaseView& view) {
        return catalog::WholeName(view.record.name) == name && !view.record.dropped &&
               !view.in_catalog;
      })) {
    return Fail(ErrorKind::kNotFound,
                "the hosts have a database named '{}' that the catalog lacks. Run `neap catalog "
                "rebuild` first",
                name);
  }
  if (const std::string blindness = Blindness(survey); !blindness.empty()) {
    return Fail(ErrorKind::kNotFound, "no host that answers has a database named '{}', but {}",
                name, blindness);
  }
  return Fail(ErrorKind::kNotFound, "there is no database named '{}'", name);
}

Task<Result<purge::Kinship>> TraceKinship(Cluster& cluster, const Survey& survey) {
  purge::Kinship kinship({.catalog_read = survey.catalog.has_value(),
                          .lost = survey.marks.rebuilt || !survey.marks.reserved.empty(),
                          .rebuilt = survey.marks.rebuilt,
                          .upgraded = survey.marks.upgraded,
                          .blindness = {Blindness(survey), RemovedUnheard(survey)}});
  for (const DatabaseView& view : survey.databases) {
    kinship.Add(view.record, view.in_catalog || !survey.catalog);
  }
  for (const catalog::Database& record : survey.erased) kinship.Add(record);
  AddDroppedChildren(survey, kinship);
  AddUnread(cluster, survey, kinship);
  if (!survey.catalog) co_return kinship;
  NEAP_CO_LET(auto backups, co_await catalog::ListBackups(cluster.catalog().consensus(), {}));
  for (catalog::Backup& backup : backups) kinship.Add(std::move(backup));
  co_return kinship;
}

}  // namespace neap::admin
