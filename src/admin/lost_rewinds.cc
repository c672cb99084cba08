#include "admin/lost_rewinds.h"

#include <set>

#include "catalog/forerunners.h"
#include "catalog/overruling.h"
#include "catalog/replacing.h"

namespace neap::admin {
namespace {

using catalog::Database;

// kNotFound if either record is still out.
Task<Result<>> Resume(catalog::Catalog& catalog, DbId id) {
  NEAP_CO_LET(const Database original, co_await catalog.Get(id));
  if (!original.archiving.replaced_by) co_return {};
  NEAP_CO_LET(const Database heir, co_await catalog.Get(*original.archiving.replaced_by));
  if (heir.dropped) co_return {};
  // The heir's primary does the rest, once the original can't serve.
  if (heir.archiving.replaces) co_return co_await KeepNameForHeir(catalog, original);
  // The hosts of some partition had yet to hear of its new name.
  NEAP_CO_TRY(co_await PassNameOn(catalog, id));
  co_return {};
}

}  // namespace

std::map<DbId, Database> LostTombstones(const Survey& survey, const Strays& strays, Instant now) {
  std::map<DbId, Database> lost;
  const auto add = [&](const Database& heir) {
    if (heir.archiving.replaces && !strays.HasWonItsClaim(heir)) return;
    for (Database& tombstone : TombstonesOfForerunners(heir)) {
      Overrule(tombstone, now);
      lost.try_emplace(tombstone.id, std::move(tombstone));
    }
  };
  for (const DatabaseView& view : survey.databases) add(view.record);
  std::ranges::for_each(survey.erased, add);
  for (const DatabaseView& view : survey.databases) {
    if (view.in_catalog) lost.erase(view.record.id);
  }
  for (const Database& record : survey.erased) lost.erase(record.id);
  return lost;
}

void TakeEndFrom(const Database& tombstone, Database& record) {
  if (record.dropped) return;
  record.name = tombstone.name;
  record.created = tombstone.created;
  record.origin.reset();
  record.predecessors = tombstone.predecessors;
  record.partition = tombstone.partition;
  record.partitioning = tombstone.partitioning;
  record.settings = tombstone.settings;
  record.archiving = tombstone.archiving;
}

Task<Result<>> ResumeRewinds(Cluster& cluster, const Survey& survey) {
  std::set<DbId> originals;
  for (const DatabaseView& view : survey.databases) {
    if (const auto id = view.record.archiving.replaces) originals.insert(*id);
  }
  for (const DbId id : originals) {
    // What is left undone, the next rebuild does.
    const Result<> resumed =
        co_await cluster.Persevere([&] { return Resume(cluster.catalog(), id); });
    if (!resumed && resumed.error().kind != ErrorKind::kNotFound &&
        resumed.error().kind != ErrorKind::kInvalid)
      co_return resumed;
  }
  co_return {};
}

}  // namespace neap::admin
