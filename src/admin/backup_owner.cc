#include "admin/backup_owner.h"

#include <algorithm>

#include "admin/restore_password.h"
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
  return DbId{random | (Checksum(Encode(index), random) & kChecksumBits)};
}

// Salts are random, so only the original and its copies can share a password's hash.
bool SharesNameAndPassword(const BackupIndex& index, const Database& record) {
  return index.name == record.name &&
         catalog::LatestPassword(index.passwords) == catalog::LatestPassword(record.passwords);
}

}  // namespace

std::uint64_t Fingerprint(const BackupIndex& index) { return Checksum(Encode(index)); }

Task<Result<std::optional<DbId>>> FindOwner(Cluster& cluster, BackupFolder& folder,
                                            const BackupIndex& index) {
  NEAP_CO_LET(const auto named, co_await folder.ReadOwner());
  if (named) co_return named;
  NEAP_CO_LET(auto records, co_await cluster.Persevere([&] { return cluster.catalog().List(); }));
  std::erase_if(records, [&](const Database& record) {
    return !SharesNameAndPassword(index, record) || record.created > index.image.TimeOfDay();
  });
  if (records.empty()) co_return std::nullopt;
  co_return std::ranges::max_element(records, {}, &Database::created)->id;
}

DbId MakeHeirId(const BackupIndex& index, Random& random) { return HeirId(index, random.Next()); }

Task<Result<Ownership>> Owns(Cluster& cluster, const Database& record, const BackupIndex& index,
                             std::optional<DbId> owner) {
  using enum Ownership;
  if (owner == record.id) co_return kYes;
  if (index.name != record.name) co_return kNo;
  if (record.id == HeirId(index, static_cast<std::uint64_t>(record.id))) co_return kYes;
  NEAP_CO_LET(const auto source,
              co_await cluster.Persevere([&] { return cluster.catalog().SourceOf(record.id); }));
  if (!owner) {
    const bool later_copy = source && record.created >= index.image.TimeOfDay();
    co_return !later_copy && SharesNameAndPassword(index, record) ? kYes : kNo;
  }
  // Versions up to 0.4 gave an heir an id like any other.
  if (source != Fingerprint(index)) co_return kNo;
  NEAP_CO_LET(const auto former, co_await RecordOf(cluster, owner));
  if (former) co_return former->dropped ? kYes : kNo;
  NEAP_CO_LET(const bool rebuilt,
              co_await cluster.Persevere([&] { return cluster.catalog().WasRebuilt(); }));
  co_return rebuilt ? kIfOriginalWasDropped : kNo;
}

}  // namespace neap::admin
