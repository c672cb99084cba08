#include "admin/set_aside.h"

#include "admin/erasing.h"

namespace neap::admin {

Task<Result<std::vector<DatabaseView>>> FindSetAside(Cluster& cluster, std::string name) {
  Survey survey = co_await SurveyFleet(cluster);
  NEAP_CO_TRY(survey.catalog);
  std::erase_if(survey.databases, [&](const DatabaseView& view) {
    return view.in_catalog || view.record.name != name;
  });
  if (survey.databases.empty()) {
    co_return Fail(ErrorKind::kNotFound, "there is no database named '{}'", name);
  }
  NEAP_CO_LET(const bool rebuilt,
              co_await cluster.Persevere([&] { return cluster.catalog().WasRebuilt(); }));
  if (rebuilt) co_return std::move(survey.databases);
  co_return Fail(ErrorKind::kInvalid,
                 "the hosts have a database named '{}' that the catalog lacks. Run `neap catalog "
                 "rebuild` first",
                 name);
}

Task<Result<DatabaseView>> DropSetAside(Cluster& cluster, catalog::Database record) {
  record.version += kLeap;
  record.dropped = true;
  record.passwords.clear();
  catalog::Catalog& catalog = cluster.catalog();
  NEAP_CO_LET(const auto created,
              co_await cluster.Persevere([&] { return catalog.Create(record); }));
  if (!created.record.dropped) {
    co_return Fail(ErrorKind::kInvalid, "a rebuild has just put '{}' back", record.name);
  }
  NEAP_CO_TRY(co_await cluster.Persevere([&] { return catalog.SetReserved(record.name, false); }));
  co_return co_await DropDatabase(cluster, record.id);
}

}  // namespace neap::admin
