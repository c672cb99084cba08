#include "admin/set_aside.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/erasing.h"
#include "admin/sight.h"
#include "admin/strays.h"
#include "catalog/overruling.h"

namespace neap::admin {
namespace {

// Erasing one partition would cripple the rest or, if it is the first, drop them.
Result<> CheckNoneLive(const Survey& survey, const catalog::Database& record) {
  const auto live_sibling = [&](const DatabaseView& view) {
    return view.in_catalog && !view.record.dropped && WholeId(view.record) == WholeId(record);
  };
  if (!record.partition || std::ranges::none_of(survey.databases, live_sibling)) return {};
  return Fail(ErrorKind::kInvalid,
              "other partitions of '{0}' are live. Run `neap db drop {0}` first, or keep all of it "
              "with `neap catalog rebuild --accept-loss --revive {0}`",
              catalog::WholeName(record.name));
}

Result<std::vector<DatabaseView>> SetAsideIn(const Survey& survey, const std::string& name) {
  NEAP_TRY(survey.catalog);
  const Strays strays(survey);
  std::vector<DatabaseView> found;
  const DatabaseView* frozen = nullptr;
  for (const DatabaseView& view : survey.databases) {
    if (catalog::WholeName(view.record.name) != catalog::WholeName(name)) continue;
    if (catalog::NumberInName(name) && view.record.name != name) continue;
    if (strays.SetAside(view) && strays.Judge(view).kind != Verdict::Kind::kDropped)
      NEAP_TRY(CheckNoneLive(survey, view.record));
    if (strays.SetAside(view)) {
      found.push_back(view);
      found.back().record.dropped = strays.Judge(view).kind == Verdict::Kind::kDropped;
    } else if (!view.in_catalog) {
      frozen = &view;
    }
  }
  if (!found.empty()) return found;
  if (frozen == nullptr) return NoSuchDatabase(survey, name);
  const std::vector<NodeName> unheard = UnheardHosts(survey);
  if (!survey.marks.rebuilt || unheard.empty()) {
    return Fail(ErrorKind::kInvalid,
                "the hosts have a database named '{}' that the catalog lacks. Run `neap catalog "
                "rebuild` first",
                name);
  }
  return Fail(ErrorKind::kInvalid,
              "'{}' is frozen, and may be a live database. Bring back {}, and run `neap catalog "
              "rebuild` first",
              name, fmt::join(unheard, ", "));
}

}  // namespace

Task<Result<std::vector<DatabaseView>>> FindSetAside(Cluster& cluster, std::string name) {
  co_return SetAsideIn(co_await SurveyFleet(cluster), name);
}

Task<Result<DatabaseView>> DropSetAside(Cluster& cluster, catalog::Database record,
                                        InArchive archive) {
  // The operator may have taken a while to agree.
  const Survey survey = co_await SurveyFleet(cluster);
  NEAP_CO_LET(const std::vector<DatabaseView> found, SetAsideIn(survey, record.name));
  if (std::ranges::none_of(found, [&](const DatabaseView& view) {
        return view.record.id == record.id && view.record.version == record.version;
      })) {
    co_return Fail(ErrorKind::kInvalid, "'{}' is no longer as it was shown. Run this again",
                   record.name);
  }
  Overrule(record, survey.taken);
  (co_await Ending::Prepare(cluster, archive)).Apply(record);
  record.passwords.clear();
  catalog::Catalog& catalog = cluster.catalog();
  NEAP_CO_LET(const auto created,
              co_await cluster.Persevere([&] { return catalog.Create(record); }));
  if (!created.record.dropped) {
    co_return Fail(ErrorKind::kInvalid, "a rebuild has just put '{}' back", record.name);
  }
  std::vector<std::string> names{record.name};
  if (record.archiving.claim) names.push_back(record.archiving.claim->name);
  for (const std::string& name : names) {
    const auto claims = [&](const DatabaseView& view) {
      return !view.in_catalog && view.record.id != record.id && view.record.name == name;
    };
    // While every name is reserved, this one's owner may be out of sight.
    if (survey.marks.reserved.contains(catalog::kEveryName) ||
        std::ranges::any_of(survey.databases, claims))
      continue;
    NEAP_CO_TRY(co_await cluster.Persevere([&] { return catalog.SetReserved(name, false); }));
  }
  co_return co_await AwaitErased(cluster, record.id);
}

}  // namespace neap::admin
