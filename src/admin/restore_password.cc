#include "admin/restore_password.h"

#include <algorithm>

#include "catalog/password.h"

namespace neap::admin {
namespace {

using catalog::Database;

// Whether a database that took over from the dropped one, by its name or from its backups, has had
// another password since. A restore has its phases. So have its clones, which take over nothing.
// Nor has the copy that is being made.
Task<Result<bool>> HeirHasOtherPassword(Cluster& cluster, const Database& dropped,
                                        std::string copy) {
  catalog::Catalog& catalog = cluster.catalog();
  NEAP_CO_LET(const auto all, co_await cluster.Persevere([&] { return catalog.List(); }));
  const auto last = catalog::LatestPassword(dropped.passwords);
  for (const Database& kin : all) {
    const bool related = kin.name == dropped.name ||
                         kin.settings.identity.phase_seed == dropped.settings.identity.phase_seed;
    // An unfinished copy with partitions has none.
    if (!related || kin.passwords.empty() || (kin.origin && kin.name == copy) ||
        catalog::LatestPassword(kin.passwords) == last ||
        std::ranges::count(dropped.predecessors, kin.id) > 0)
      continue;
    NEAP_CO_LET(const auto source,
                co_await cluster.Persevere([&] { return catalog.SourceOf(kin.id); }));
    if (source != static_cast<std::uint64_t>(dropped.id)) co_return true;
  }
  co_return false;
}

}  // namespace

Task<Result<std::optional<Database>>> RecordOf(Cluster& cluster, std::optional<DbId> id) {
  if (!id) co_return std::nullopt;
  Result<Database> record = co_await cluster.Persevere([&] { return cluster.catalog().Get(*id); });
  if (!record && record.error().kind == ErrorKind::kNotFound) co_return std::nullopt;
  co_return record;
}

Task<Result<Passwords>> RestorePassword::Today() {
  NEAP_CO_LET(auto original, co_await RecordOf(cluster_, made_ ? std::nullopt : original_));
  // A rewind carries the database on, under another id.
  while (original && original->archiving.replaced_by) {
    NEAP_CO_LET(auto heir, co_await RecordOf(cluster_, original->archiving.replaced_by));
    if (!heir || heir->archiving.replaces) break;
    original = std::move(heir);
  }
  // A backup that was cut off may have made the unfinished restore itself the owner.
  if (original && original->origin == catalog::Origin{} && original->name == name_)
    original.reset();
  if (original && !original->dropped) {
    from_ = PasswordFrom::kOriginal;
    inherited_ = true;
    co_return original->passwords;
  }
  if (const auto last = original ? catalog::LatestPassword(original->passwords) : std::nullopt) {
    NEAP_CO_LET(const bool replaced, co_await HeirHasOtherPassword(cluster_, *original, name_));
    if (!replaced) {
      from_ = PasswordFrom::kDropped;
      inherited_ = true;
      co_return Passwords{*last};
    }
  }
  if (!made_) {
    NEAP_CO_LET(made_, MakePassword(given_, cluster_.runtime().random()));
  }
  from_ = given_ ? PasswordFrom::kOperator : PasswordFrom::kGenerated;
  co_return Passwords{made_->hash};
}

Task<Result<>> RestorePassword::Renew(DbId copy) {
  if (!inherited_) co_return {};
  NEAP_CO_LET(const Passwords passwords, co_await Today());
  NEAP_CO_TRY(co_await cluster_.Update(copy, [&](Database& record) {
    if (record.origin && !record.dropped) record.passwords = passwords;
    return Result<>();
  }));
  co_return {};
}

}  // namespace neap::admin
