#include "admin/splitting.h"

#include <algorithm>
#include <map>

#include "admin/abandoned_splits.h"
#include "admin/archiving.h"
#include "admin/creating.h"
#include "admin/storing.h"
#include "admin/upgrade.h"
#include "admin/waiting.h"
#include "catalog/partition_records.h"
#include "catalog/splits.h"
#include "control/messages.h"

namespace neap::admin {
namespace {

using catalog::Database;

constexpr std::uint64_t kSmallestPartition = 64 * kKiB;

Result<> ChangeRecord(const PartitionsChange& change, Database& first) {
  NEAP_TRY(StillThere(first));
  if (!first.partition && !change.count && change.automatic != true) {
    return Fail(ErrorKind::kInvalid, "'{}' has no partitions. Give --partitions too", first.name);
  }
  if (first.live_import || first.archiving.replaces) {
    return Fail(ErrorKind::kInvalid, "'{}' can't be split until its {} has been finished",
                first.name, first.live_import ? "import" : "rewind");
  }
  NEAP_TRY(EndCopying(first));
  if (!first.partition) MakeOnlyPartition(first);
  NEAP_CHECK(first.partitioning.has_value());
  catalog::Partitioning& map = *first.partitioning;
  if (change.count && *change.count < map.slots.size()) {
    return Fail(ErrorKind::kInvalid, "'{}' has {} partitions, and they can't be joined into {}",
                first.name, map.slots.size(), *change.count);
  }
  map.wanted = change.count.value_or(map.wanted);
  map.automatic = change.automatic.value_or(map.automatic);
  map.partition_bytes = change.partition_bytes.value_or(map.partition_bytes);
  return {};
}

// The pieces of a partition share its files until the last of them has rewritten its own part.
Task<Result<>> CheckRoom(Cluster& cluster, const Partitions& partitions, std::size_t wanted) {
  std::vector<std::size_t> sizes;
  sizes.reserve(partitions.size());
  for (const Database& record : partitions)
    sizes.push_back(record.settings.first_slots.value_or(SlotSet::All()).Count());
  const std::vector<std::size_t> counts = catalog::CountPieces(sizes, wanted);
  std::map<DbId, std::size_t> pieces;
  std::set<NodeName> concerned;
  for (std::size_t i = 0; i < partitions.size(); ++i) {
    if (counts[i] == 1) continue;
    pieces[partitions[i].id] = counts[i];
    concerned.insert(partitions[i].wanted.begin(), partitions[i].wanted.end());
  }
  const std::vector<NodeName> hosts(concerned.begin(), concerned.end());
  const auto usages = co_await cluster.CallAll(hosts, control::GetUsage{});
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    // One that is away takes no part, and catches up later like any other.
    const control::Usage usage = usages[i].value_or(control::Usage{});
    std::uint64_t spare = usage.capacity_bytes.value_or(UINT64_MAX);
    std::uint64_t needed = 0;
    for (const control::ReplicaUsage& replica : usage.replicas) {
      spare -= std::min(spare, replica.bytes);
      const std::uint64_t own = replica.bytes - std::min(replica.bytes, replica.foreign_bytes);
      if (pieces.contains(replica.id)) needed += own - (own / pieces[replica.id]);
    }
    if (needed < spare) continue;
    const std::string lack =
        spare == 0
            ? "has no space to spare"
            : fmt::format("would need {} more while the pieces are rewritten, and has {} to spare",
                          FormatSize(needed), FormatSize(spare));
    co_return Fail(
        ErrorKind::kInvalid,
        "there is no room to split '{}' into {}: {} {}. Move some of its databases away first",
        partitions.front().name, wanted, hosts[i], lack);
  }
  co_return {};
}

Task<Result<Partitions>> CheckSplit(Cluster& cluster, DbId id, std::size_t& last_count) {
  NEAP_CO_LET(const Database first, co_await cluster.catalog().Get(id));
  NEAP_CO_TRY(StillThere(first));
  const catalog::Partitioning map = first.partitioning.value_or(catalog::Partitioning{});
  const std::size_t count = map.slots.size();
  const Failure counted = NotYet("{} has {} of {} partitions", first.name, count, map.wanted);
  // There may be a thousand records to read, so that waits until it gets no further.
  if (std::exchange(last_count, count) != count && count < map.wanted) co_return counted;
  NEAP_CO_LET(Partitions partitions, co_await ReadPartitions(cluster.catalog(), first));
  if (const auto child = std::ranges::find_if(partitions, catalog::IsSplittingOff);
      child != partitions.end()) {
    const std::string why = (co_await View(cluster, *child)).WhyNotServing();
    co_return NotYet("{} is being split off{}{}", child->name, why.empty() ? "" : ": ", why);
  }
  if (partitions.size() >= map.wanted) co_return partitions;
  const Result<> room = co_await CheckRoom(cluster, partitions, map.wanted);
  co_return room ? counted : NotYet("{}", room.error().message);
}

Task<Result<>> CheckServes(Cluster& cluster, DbId id) {
  NEAP_CO_LET(const DatabaseView view, co_await ViewNow(cluster, id));
  NEAP_CO_TRY(StillThere(view.record));
  if (!view.serving()) co_return NotYet("{}: {}", view.record.name, view.WhyNotServing());
  co_return {};
}

}  // namespace

Result<> CheckPartitionsChange(Cluster& cluster, const PartitionsChange& change) {
  if (change.count && (*change.count == 0 || *change.count > catalog::kMostPartitions)) {
    return Fail(ErrorKind::kInvalid, "a database may have from 1 to {} partitions, not {}",
                catalog::kMostPartitions, *change.count);
  }
  if (change.partition_bytes && *change.partition_bytes < kSmallestPartition) {
    return Fail(ErrorKind::kInvalid, "the partition size must be at least {}, not {}",
                FormatSize(kSmallestPartition), FormatSize(*change.partition_bytes));
  }
  return RequireFormat(cluster, Format::kV6, "a database with partitions");
}

Task<Result<>> CheckCanSplit(Cluster& cluster, Database first, PartitionsChange change) {
  NEAP_CO_TRY(CheckPartitionsChange(cluster, change));
  NEAP_CO_LET(const Partitions partitions,
              co_await cluster.Persevere([&] { return ReadPartitions(cluster.catalog(), first); }));
  NEAP_CO_TRY(CheckComplete(partitions));
  NEAP_CO_TRY(co_await CheckNoChildIsMissed(cluster, first));
  NEAP_CO_TRY(ChangeRecord(change, first));
  co_return co_await CheckRoom(cluster, partitions, change.count.value_or(0));
}

Task<Result<Partitions>> ChangePartitions(Cluster& cluster, std::string name,
                                          PartitionsChange change) {
  NEAP_CO_LET(const Database found, co_await cluster.Find(std::move(name)));
  NEAP_CO_TRY(co_await CheckCanSplit(cluster, found, change));
  co_await ArchiveLastWrites(cluster, found.id);
  NEAP_CO_TRY(co_await cluster.Update(
      found.id, [&](Database& first) { return ChangeRecord(change, first); }));
  std::size_t count = 0;
  NEAP_CO_LET(Partitions partitions,
              co_await cluster.Persevere([&] { return CheckSplit(cluster, found.id, count); }));
  NEAP_CO_TRY(co_await ForEachPartition(partitions.size(), [&](std::size_t i) -> Task<Result<>> {
    NEAP_CO_TRY(co_await cluster.Persevere([&] { return CheckServes(cluster, partitions[i].id); }));
    NEAP_CO_TRY(co_await AwaitHeard(cluster, partitions[i]));
    co_return co_await AwaitStored(cluster, partitions[i]);
  }));
  co_return partitions;
}

}  // namespace neap::admin
