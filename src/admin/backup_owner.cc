#include "admin/backup_owner.h"

#include <algorithm>

#include "admin/restore_password.h"
#include "admin/usage.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "catalog/password.h"

namespace neap::admin {
namespace {

using catalog::Database;

// Half of it is random, and the other half is a checksum of that and of the backup.
DbId HeirId(const BackupIndex& index, std::uint64_t random) {
  constexpr std::uint64_t kChecksumBits = UINT32_MAX;
  random &= ~kChecksumBits;
  return DbId{random | (Checksum(Encoded(index), random) & kChecksumBits)};
}

// Salts are random, so only the original and its copies can share a password's hash.
bool SharesNameAndPassword(const BackupIndex& index, const Database& record) {
  return index.first().name == record.name && catalog::LatestPassword(index.first().passwords) ==
                                                  catalog::LatestPassword(record.passwords);
}

Task<Result<bool>> WasRewoundTo(Cluster& cluster, const Database& former, DbId heir) {
  std::optional<DbId> next = former.archiving.replaced_by;
  while (next && next != heir) {
    NEAP_CO_LET(const auto between, co_await RecordOf(cluster, next));
    next = between ? between->archiving.replaced_by : std::nullopt;
  }
  co_return next.has_value();
}

Task<Result<bool>> AreOneTenant(Cluster& cluster, const Database& record, DbId other) {
  NEAP_CO_LET(const DbId own,
              co_await cluster.Persevere([&] { return TenantId(cluster, record); }));
  if (own == record.id) co_return false;
  NEAP_CO_LET(const DbId others,
              co_await cluster.Persevere([&] { return TenantId(cluster, {.id = other}); }));
  co_return own == others;
}

}  // namespace

Task<Result<std::optional<DbId>>> FindOwner(Cluster& cluster, BackupFolder& folder,
                                            const BackupIndex& index) {
  NEAP_CO_LET(const auto named, co_await folder.ReadOwner());
  if (named) co_return named;
  NEAP_CO_LET(auto records, co_await cluster.Persevere([&] { return cluster.catalog().List(); }));
  std::erase_if(records, [&](const Database& record) {
    return !SharesNameAndPassword(index, record) || record.created > index.TimeOfDay();
  });
  if (records.empty()) co_return std::nullopt;
  co_return std::ranges::max_element(records, {}, &Database::created)->id;
}

DbId MakeHeirId(const BackupIndex& index, Random& random) { return HeirId(index, random.Next()); }

Task<Result<Ownership>> Owns(Cluster& cluster, const Database& record, const BackupIndex& index,
                             std::optional<DbId> owner) {
  using enum Ownership;
  if (owner == record.id) co_return kYes;
  if (index.first().name != record.name) co_return kNo;
  if (record.id == HeirId(index, static_cast<std::uint64_t>(record.id))) co_return kYes;
  NEAP_CO_LET(const auto source,
              co_await cluster.Persevere([&] { return cluster.catalog().SourceOf(record.id); }));
  if (!owner) {
    const bool later_copy = source && record.created >= index.TimeOfDay();
    co_return !later_copy && SharesNameAndPassword(index, record) ? kYes : kNo;
  }
  NEAP_CO_LET(const auto former, co_await RecordOf(cluster, owner));
  // One that was rewound carries on, as does one from the owner's archive after its site was lost.
  if (former && former->archiving.replaced_by) {
    NEAP_CO_LET(const bool rewound, co_await WasRewoundTo(cluster, *former, record.id));
    co_return rewound ? kYes : kNo;
  }
  if (!former && source && archive::MomentIn(*source, *owner)) co_return kYes;
  // A rebuild has left no tombstone of a rewind under format 6, but the notes of usage outlast it.
  if (!record.predecessors.empty() && (!former || former->dropped)) {
    NEAP_CO_LET(const bool same, co_await AreOneTenant(cluster, record, *owner));
    if (same) co_return kYes;
  }
  // Versions up to 0.4 gave an heir an id like any other.
  if (source != Fingerprint(index)) co_return kNo;
  if (former) co_return former->dropped ? kYes : kNo;
  NEAP_CO_LET(const bool rebuilt,
              co_await cluster.Persevere([&] { return cluster.catalog().WasRebuilt(); }));
  co_return rebuilt ? kIfOriginalWasDropped : kNo;
}

}  // namespace neap::admin
