#include "catalog/partition_records.h"

#include <algorithm>
#include <set>

#include "base/sync.h"
#include "catalog/layout.h"
#include "catalog/partitions.h"

namespace neap::catalog {
namespace {

Task<Result<std::vector<Database>>> ReadExisting(Catalog& catalog, std::vector<DbId> ids) {
  std::vector<Database> records;
  const auto read = [&](std::size_t i) -> Task<Result<>> {
    Result<Database> record = co_await catalog.Get(ids[i]);
    if (!record && record.error().kind != ErrorKind::kNotFound) co_return Failure(record.error());
    if (record) records.push_back(*std::move(record));
    co_return {};
  };
  NEAP_CO_TRY(co_await ForEach(ids.size(), kPartitionsAtOnce, read));
  std::ranges::sort(records, {}, PartitionNumber);
  co_return records;
}

// By number, and without the first and the `known`.
Task<Result<std::vector<Database>>> ReadOthers(Catalog& catalog, Database first,
                                               std::set<std::uint32_t> known) {
  if (!first.partitioning) co_return std::vector<Database>();
  const auto places = static_cast<std::uint32_t>(first.partitioning->slots.size());
  std::vector<DbId> ids;
  for (std::uint32_t number = 1; number < places; ++number) {
    if (!known.contains(number)) ids.push_back(PartitionId(first.id, number));
  }
  NEAP_CO_LET(std::vector<Database> records, co_await ReadExisting(catalog, std::move(ids)));
  // More splits may have begun, or a rebuild may have put the map back as it was before the last.
  for (std::uint32_t number = places;; ++number) {
    if (known.contains(number)) continue;
    Result<Database> later = co_await catalog.Get(PartitionId(first.id, number));
    if (!later && later.error().kind == ErrorKind::kNotFound) co_return records;
    NEAP_CO_LET(records.emplace_back(), std::move(later));
  }
}

}  // namespace

Task<Result<std::vector<Database>>> ReadPartitions(Catalog& catalog, Database first) {
  NEAP_CO_LET(std::vector<Database> records, co_await ReadOthers(catalog, first, {}));
  records.insert(records.begin(), std::move(first));
  co_return records;
}

Task<Result<std::vector<Database>>> CoverPartitions(Catalog& catalog, Database first,
                                                    PartitionsStep step) {
  std::vector<Database> covered;
  std::set<std::uint32_t> numbers;
  NEAP_CO_LET(std::vector<Database> fresh, co_await ReadPartitions(catalog, std::move(first)));
  while (!fresh.empty()) {
    NEAP_CO_TRY(co_await step(fresh));
    for (Database& record : fresh) {
      numbers.insert(PartitionNumber(record));
      covered.push_back(std::move(record));
    }
    NEAP_CO_LET(fresh, co_await ReadOthers(catalog, covered.front(), numbers));
  }
  std::ranges::sort(covered, {}, PartitionNumber);
  co_return covered;
}

Task<Result<std::vector<Database>>> ReadLeftoverPartitions(Catalog& catalog, std::string name) {
  NEAP_CO_LET(const auto listing,
              co_await catalog.consensus().List(layout::NameKey(PartitionPrefix(name))));
  std::vector<DbId> ids;
  for (const auto& [key, value] : listing.items) {
    NEAP_CO_LET(ids.emplace_back(), layout::FromValue<DbId>(key, value.value_or("")));
  }
  NEAP_CO_LET(std::vector<Database> records, co_await ReadExisting(catalog, std::move(ids)));
  if (records.empty()) co_return records;
  // Several databases may have had the name. One that is live comes first.
  const DbId whole = WholeId(*std::ranges::min_element(records, {}, &Database::dropped));
  std::erase_if(records, [whole](const Database& record) { return WholeId(record) != whole; });
  co_return records;
}

Task<Result<>> EndCreation(Catalog& catalog, DbId first) {
  io::Consensus::Item open{layout::CreationKey(first), std::string(layout::kMagicAndVersion)};
  std::vector<io::Consensus::Item> writes{{open.key, {}}};
  NEAP_CO_TRY(co_await catalog.consensus().Swap(std::move(open), std::move(writes)));
  co_return {};
}

}  // namespace neap::catalog
