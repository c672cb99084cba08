#include "catalog/forerunners.h"

#include <ranges>

#include "catalog/partition_records.h"
#include "catalog/partitions.h"
#include "catalog/record_writes.h"
#include "catalog/replacing.h"

namespace neap::catalog {
namespace {

std::uint32_t CountPartitions(const Database& first) {
  return first.partitioning ? static_cast<std::uint32_t>(first.partitioning->slots.size()) : 0;
}

Forerunner Summarize(const Database& dropped) {
  return {dropped.id,
          dropped.created,
          dropped.archiving.state,
          dropped.archiving.erase_before,
          dropped.settings.purge_before,
          CountPartitions(dropped)};
}

void List(Archiving& heir, const Database& last, std::span<const Database> earlier) {
  heir.forerunners = {Summarize(last)};
  for (const Database& one : earlier | std::views::take(kMostForerunners - 1))
    heir.forerunners.push_back(Summarize(one));
  heir.first_created =
      last.archiving.first_created.value_or((earlier.empty() ? last : earlier.back()).created);
}

// A rewind keeps the name and the settings, so those are the heir's. The first partition is first.
std::vector<Database> Tombstones(const Forerunner& one, const Database& heir) {
  Database first{.id = one.id,
                 .name = heir.archiving.claim ? heir.archiving.claim->name : heir.name,
                 .created = one.created,
                 .settings = WholeSettings(heir),
                 .dropped = true,
                 .templates = heir.templates,
                 .archiving = {one.state, one.erase_before}};
  first.settings.purge_before = one.purge_before;
  first.settings.first_slots.reset();
  if (one.partitions > 0) MakeFirstPartition(first, EvenPartitioning(one.partitions));
  if (first.partitioning) first.partitioning->created = true;
  std::vector<Database> all{first};
  for (std::uint32_t number = 1; number < one.partitions; ++number) {
    Database& other = all.emplace_back(DraftOfPartition(first, number));
    other.created = first.created;
    other.dropped = true;
  }
  return all;
}

// Format 6 lists no forerunners. But every rewind asks its copy's archive to erase something.
bool MayBeUnlistedHeir(const Database& record) {
  return PartitionNumber(record) == 0 && record.archiving.forerunners.empty() &&
         record.archiving.erase_before != Instant{};
}

}  // namespace

Task<Result<std::vector<Database>>> ReadForerunners(Catalog& catalog, Database record) {
  std::vector<Database> forerunners;
  while (PartitionNumber(record) == 0 && !record.predecessors.empty()) {
    Result<Database> earlier = co_await catalog.Get(record.predecessors.front());
    if (!earlier && earlier.error().kind == ErrorKind::kNotFound) break;
    NEAP_CO_TRY(earlier);
    if (earlier->archiving.replaced_by != record.id) break;
    record = forerunners.emplace_back(*std::move(earlier));
  }
  co_return forerunners;
}

Task<Result<Instant>> FirstCreated(Catalog& catalog, Database record) {
  if (record.archiving.first_created) co_return *record.archiving.first_created;
  NEAP_CO_LET(const std::vector<Database> earlier, co_await ReadForerunners(catalog, record));
  co_return earlier.empty() ? record.created : earlier.back().created;
}

void ClaimName(Database& copy, const Database& dropped, std::span<const Database> earlier) {
  Archiving& own = copy.archiving;
  if (!own.replaces || (own.claim && ClaimedVersion(*own.claim) >= dropped.version)) return;
  own.claim = {dropped.name, dropped.version};
  List(own, dropped, earlier);
}

Task<Result<>> ListOldForerunners(Catalog& catalog) {
  NEAP_CO_LET(const auto records, co_await catalog.List());
  for (const Database& heir : records) {
    if (heir.dropped || heir.archiving.replaces || !heir.archiving.forerunners.empty()) continue;
    NEAP_CO_LET(const std::vector<Database> replaced, co_await ReadForerunners(catalog, heir));
    if (replaced.empty()) continue;
    const auto list = [&replaced](Database& record) -> Result<> {
      if (!record.dropped) List(record.archiving, replaced.front(), std::span(replaced).subspan(1));
      return {};
    };
    NEAP_CO_TRY(co_await catalog.Update(heir.id, list));
  }
  co_return {};
}

Task<Result<>> WithdrawClaim(Catalog& catalog, Database original) {
  NEAP_CO_LET(const Database copy, co_await catalog.Find(NameOfReplacement(original.id)));
  const auto withdraw = [&](Database& record) -> Result<> {
    Archiving& own = record.archiving;
    if (!own.claim || original.archiving.replaced_by ||
        ClaimedVersion(*own.claim) >= original.version)
      return {};
    own.claim.reset();
    own.forerunners.clear();
    own.first_created.reset();
    return {};
  };
  if (copy.archiving.claim) NEAP_CO_TRY(co_await catalog.Update(copy.id, withdraw));
  co_return {};
}

std::vector<Database> TombstonesOfForerunners(const Database& heir) {
  const std::vector<Forerunner>& listed = heir.archiving.forerunners;
  std::vector<Database> all;
  std::optional<std::size_t> before;  // Where the one that it replaced is.
  for (std::size_t i = listed.size(); i-- > 0;) {
    std::vector<Database> partitions = Tombstones(listed[i], heir);
    Database& first = partitions.front();
    first.archiving.replaced_by = i == 0 ? heir.id : listed[i - 1].id;
    first.archiving.first_created = heir.archiving.first_created;
    if (before) NotePredecessor(first, all[*before]);
    before = all.size();
    std::ranges::move(partitions, std::back_inserter(all));
  }
  return all;
}

Task<Result<std::vector<Database>>> ReadReplaced(Catalog& catalog, Database record) {
  NEAP_CO_LET(const std::vector<Database> firsts, co_await ReadForerunners(catalog, record));
  std::vector<Database> replaced;
  for (const Database& first : firsts) {
    NEAP_CO_LET(const std::vector<Database> partitions, co_await ReadPartitions(catalog, first));
    replaced.insert(replaced.end(), partitions.begin(), partitions.end());
  }
  // Its predecessors may go back past the earliest tombstone that a rebuild could make.
  const Database& earliest = firsts.empty() ? record : firsts.back();
  if (record.archiving.forerunners.size() <= firsts.size() && !MayBeUnlistedHeir(earliest))
    co_return replaced;
  const auto& listed = record.predecessors;
  for (const DbId id : listed | std::views::drop(std::min(firsts.size(), listed.size()))) {
    const Result<Database> found = co_await catalog.Get(id);
    if (!found && found.error().kind != ErrorKind::kNotFound) co_return Failure(found.error());
    if (found && found->version < kLeap) break;  // It was dropped, and no rebuild has touched it.
    for (Database& one : Tombstones({.id = id, .partitions = CountPartitions(record)}, record)) {
      Result<Database> stored = co_await catalog.Get(one.id);
      if (!stored && stored.error().kind != ErrorKind::kNotFound) co_return Failure(stored.error());
      replaced.push_back(std::move(stored).value_or(std::move(one)));
    }
  }
  co_return replaced;
}

}  // namespace neap::catalog
