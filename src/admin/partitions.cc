#include "admin/partitions.h"

#include <algorithm>

#include "catalog/partition_records.h"
#include "control/partition_keeper.h"

namespace neap::admin {

using catalog::Database;

Task<Result<Partitions>> FindLatestPartitions(Cluster& cluster, std::string name) {
  catalog::Catalog& catalog = cluster.catalog();
  const Result<Database> first = co_await cluster.FindLatest(name);
  if (first && !first->partition) co_return Partitions{*first};
  if (first) co_return co_await cluster.Persevere([&] { return ReadPartitions(catalog, *first); });
  if (first.error().kind == ErrorKind::kNotFound) {
    NEAP_CO_LET(Partitions leftovers,
                co_await cluster.Persevere([&] { return ReadLeftoverPartitions(catalog, name); }));
    if (!leftovers.empty()) co_return leftovers;
  }
  co_return Failure(first.error());
}

Task<Result<Partitions>> FindPartitions(Cluster& cluster, std::string name) {
  const std::optional<std::uint32_t> number = catalog::NumberInName(name);
  NEAP_CO_LET(Partitions found,
              co_await FindLatestPartitions(cluster, std::string(catalog::WholeName(name))));
  const bool dropped = found.front().dropped && PartitionNumber(found.front()) == 0;
  std::erase_if(found, [&](const Database& record) {
    return dropped || record.dropped ||
           (number && (!record.partition || record.partition->number != number));
  });
  if (found.empty()) co_return Fail(ErrorKind::kNotFound, "there is no database named '{}'", name);
  co_return found;
}

std::string WhyIncomplete(const Database& lowest, std::span<const std::uint32_t> present) {
  if (lowest.partitioning && !lowest.partitioning->created) {
    return "its creation has not been finished. Run that command again, or drop it";
  }
  const std::vector<std::uint32_t> missing = MissingPartitions(lowest, present);
  if (missing.empty()) return "";
  return fmt::format(
      "its partition {}{} can't be found. Bring back every host, and run `neap catalog rebuild`",
      missing.front(), missing.size() > 1 ? fmt::format(" and {} more", missing.size() - 1) : "");
}

Result<> CheckComplete(std::span<const Database> partitions) {
  std::vector<std::uint32_t> present;
  for (const Database& record : partitions) {
    if (!record.dropped) present.push_back(PartitionNumber(record));
  }
  const std::string why = WhyIncomplete(partitions.front(), present);
  if (why.empty()) return {};
  return Fail(ErrorKind::kInvalid, "'{}' is incomplete: {}",
              catalog::WholeName(partitions.front().name), why);
}

Result<> CheckNotPartitioned(const Database& record, std::string_view what) {
  if (!record.partition) return {};
  return Fail(ErrorKind::kInvalid, "'{}' has partitions, and {} can't cover those",
              catalog::WholeName(record.name), what);
}

Task<Result<>> ForEachPartition(std::size_t count,
                                std::function<Task<Result<>>(std::size_t)> step) {
  if (count == 1) co_return co_await step(0);
  co_return co_await ForEach(count, catalog::kPartitionsAtOnce, std::move(step));
}

Task<Result<Partitions>> Spread(Cluster& cluster, Database first) {
  if (!first.partitioning) co_return Partitions{std::move(first)};
  co_return co_await cluster.Persevere(
      [&] { return control::AlignPartitions(cluster.runtime(), cluster.catalog(), first.id); });
}

}  // namespace neap::admin
