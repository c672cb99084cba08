#include "control/partition_keeper.h"

#include <algorithm>

#include "base/sync.h"
#include "catalog/partition_records.h"
#include "catalog/partitions.h"
#include "catalog/password.h"
#include "control/quota_shares.h"
#include "purge/holders.h"

namespace neap::control {
namespace {

using catalog::Database;

// A command that is still running has usually finished by then.
constexpr Duration kCommandsTurn = 1s;

std::uint64_t EditionOf(const Database& record) {
  return record.partition ? record.partition->edition : 0;
}

// Each partition has a time of its own, so its primary dates the purge.
void TakeWishes(Database& record, const Database& first) {
  if (first.archiving.erase_before == Instant::max())
    record.archiving.erase_before = Instant::max();
  if (!record.partition || !first.partition) return;
  catalog::Partition& own = *record.partition;
  const bool archive = own.archive_purges < first.partition->archive_purges;
  if (!archive && own.purges >= first.partition->purges) return;
  own.purges = std::max(own.purges, first.partition->purges);
  own.archive_purges = std::max(own.archive_purges, first.partition->archive_purges);
  if (!record.dropped) ++record.undated_purges;
  if (archive) record.archiving.erase_wanted = catalog::Archiving::kUndated;
}

}  // namespace

void MarkDropped(Database& record, Instant now) {
  const Database before = record;
  record.dropped = true;
  catalog::EndPasswords(record.passwords);
  record.live_import.reset();
  purge::NoteDepartures(before, record, now);
}

Task<Result<std::vector<Database>>> AlignPartitions(io::Runtime& runtime, catalog::Catalog& catalog,
                                                    DbId first) {
  NEAP_CO_LET(const Database decided, co_await catalog.Get(first));
  const bool dropped = decided.dropped;
  if (dropped && decided.partitioning) NEAP_CO_TRY(co_await EndCreation(catalog, first));
  Database latest = decided;
  const auto align = [&](Database& record) -> Result<> {
    if (dropped || !record.dropped) TakeWishes(record, decided);
    if (record.dropped || (!dropped && EditionOf(record) >= EditionOf(latest))) return {};
    dropped ? MarkDropped(record, runtime.WallTime()) : TakeEdition(record, latest);
    return {};
  };
  const auto align_all = [&](std::span<Database> records) -> Task<Result<>> {
    // It is the first's, unless a rebuild has put that back as it was before the last change.
    if (records.front().id == first) latest = std::ranges::max(records, {}, EditionOf);
    const auto update = [&](std::size_t i) -> Task<Result<>> {
      Database& record = records[i];
      Database aligned = record;
      NEAP_CO_TRY(align(aligned));
      if (aligned == record) co_return {};
      NEAP_CO_LET(record, co_await catalog.Update(record.id, align));
      co_return {};
    };
    co_return co_await ForEach(records.size(), catalog::kPartitionsAtOnce, update);
  };
  co_return co_await CoverPartitions(catalog, decided, align_all);
}

void PartitionKeeper::OnDatabase(const Database& record) {
  if (!record.partition) return;
  splitter_.OnRecord(record);
  const DbId first = record.partition->first;
  if (record.id == first)
    record.dropped ? void(dropped_.insert(first)) : void(dropped_.erase(first));
  if (record.id == first && record.archiving.erase_before == Instant::max()) erased_.insert(first);
  std::map<DbId, Seen>& partitions = live_[first];
  partitions[record.id] = {
      record.partition->edition, record.partition->max_bytes,
      record.settings.max_bytes, record.partitioning ? record.partitioning->slots.size() : 0,
      record.partition->purges,  record.partition->archive_purges};
  if (record.dropped) partitions.erase(record.id);
  if (partitions.empty()) live_.erase(first);
  changed_.insert(first);
  if (aligning_.empty()) aligning_.Spawn(AlignWhileNeeded());
}

bool PartitionKeeper::Aligned(DbId first) const {
  const auto found = live_.find(first);
  if (found == live_.end()) return true;
  const std::map<DbId, Seen>& partitions = found->second;
  const std::uint64_t edition = partitions.begin()->second.edition;
  const Seen whole = partitions.contains(first) ? partitions.at(first) : Seen{};
  return !dropped_.contains(first) && std::ranges::all_of(partitions, [&](const auto& each) {
    return each.second.edition == edition && each.second.purges >= whole.purges &&
           each.second.archive_purges >= whole.archive_purges;
  });
}

Task<> PartitionKeeper::AlignWhileNeeded() {
  while (!changed_.empty()) {
    co_await io::Sleep(runtime_, kCommandsTurn);
    for (const DbId first : std::exchange(changed_, {})) {
      const bool erased = erased_.erase(first) > 0;
      if (Aligned(first) && !erased) continue;
      const auto aligned = co_await AlignPartitions(runtime_, catalog_, first);
      if (aligned || aligned.error().kind == ErrorKind::kNotFound) continue;
      changed_.insert(first);
      if (erased) erased_.insert(first);
    }
  }
}

Task<> PartitionKeeper::ShareQuotas() {
  for (auto next = live_.begin(); next != live_.end();) {
    const DbId first = next->first;
    co_await ShareQuota(first);
    next = live_.upper_bound(first);
  }
}

Task<> PartitionKeeper::ShareQuota(DbId first) {
  const std::map<DbId, Seen>& partitions = live_.at(first);
  const Seen whole = partitions.contains(first) ? partitions.at(first) : Seen{};
  if (whole.limit_bytes == 0 || whole.partitions != partitions.size() || !Aligned(first)) co_return;
  std::vector<QuotaUse> uses;
  for (const auto& [id, seen] : partitions) {
    const auto measured = map_.databases().find(id);
    if (measured == map_.databases().end() || measured->second.reports == 0) co_return;
    uses.push_back({measured->second.own_bytes(), seen.share_bytes, id});
  }
  // The next round puts right what this one leaves undone.
  std::ignore = co_await ReviseShares(catalog_, whole.limit_bytes, whole.edition, uses);
}

}  // namespace neap::control
