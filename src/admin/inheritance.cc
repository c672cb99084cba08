#include "admin/inheritance.h"

#include <algorithm>

#include "admin/barrier.h"
#include "admin/waiting.h"
#include "catalog/partition_records.h"

namespace neap::admin {
namespace {

using catalog::Database;

std::size_t ReplicasOf(const Database& record) {
  return std::max<std::size_t>(record.wanted.size(), catalog::kLeastReplicas);
}

// The latest request, of any partition.
Task<Result<Instant>> LastPurge(Cluster& cluster, DbId source) {
  Instant last{};
  for (std::optional<DbId> id = source; id;) {
    NEAP_CO_LET(Database first, co_await cluster.catalog().Get(*id));
    id = first.archiving.replaced_by;
    NEAP_CO_LET(const Partitions all, co_await ReadPartitions(cluster.catalog(), std::move(first)));
    for (const Database& one : all) last = std::max(last, one.settings.purge_before);
  }
  co_return last;
}

Task<Result<Instant>> DatabaseTime(Cluster& cluster, DbId id) {
  NEAP_CO_LET(const Database record, co_await cluster.catalog().Get(id));
  NEAP_CO_TRY(StillThere(record));
  NEAP_CO_LET(const auto reports,
              co_await cluster.Call(record.config.primary, host::DescribeReplicas{{id}}));
  const std::optional<Instant> time =
      reports.empty() ? std::nullopt : reports.front().database_time;
  if (!time) co_return NotYet("{} has no primary", record.name);
  co_return *time;
}

Task<Result<>> AskToPurge(Cluster& cluster, DbId id, Instant asked) {
  NEAP_CO_LET(const Instant now,
              co_await cluster.Persevere([&] { return DatabaseTime(cluster, id); }));
  const auto ask = [&](Database& record) -> Result<> {
    // A request that is ahead of the database's time would keep every slice due.
    Instant& before = record.settings.purge_before;
    before = std::max(before, std::min(asked, now));
    if (!record.archiving.replaces) return {};
    // Or else its archive would keep the old deletions for a whole window of its own.
    before = std::max(before, now - record.settings.interval);
    record.archiving.erase_before = std::max(record.archiving.erase_before, before);
    return {};
  };
  NEAP_CO_LET(Database stored, co_await cluster.Update(id, ask));
  co_return co_await AwaitHeard(cluster, std::move(stored));
}

}  // namespace

void DraftHeir(Database& draft, const Database& model) {
  draft.templates = model.templates;
  draft.archiving = model.archiving;
  draft.wanted = model.wanted;
}

std::size_t MostReplicas(const Cluster& cluster) {
  return std::ranges::count_if(cluster.directory().nodes(), [](const auto& entry) {
    return entry.second.role == catalog::Role::kHost && !entry.second.draining;
  });
}

void KeepReplicas(const Cluster& cluster, Database& draft, const Database& original) {
  draft.wanted = original.wanted;
  draft.wanted.resize(std::min(draft.wanted.size(), MostReplicas(cluster)));
}

bool HasInherited(const Database& copy, const Database& original) {
  engine::Settings settings = WholeSettings(copy);
  settings.identity = original.settings.identity;
  settings.purge_before = original.settings.purge_before;
  settings.first_slots = original.settings.first_slots;
  const auto wish = [](const catalog::Partitioning& of) { return MapOfCopy(of, {}); };
  if (original.partitioning &&
      (!copy.partitioning || wish(*copy.partitioning) != wish(*original.partitioning)))
    return false;
  return settings == WholeSettings(original) && ReplicasOf(copy) == ReplicasOf(original) &&
         (copy.passwords == original.passwords || (copy.partitioning && copy.origin));
}

Task<Result<>> InheritErasures(Cluster& cluster, Database copy, DbId source) {
  NEAP_CO_LET(const Instant asked,
              co_await cluster.Persevere([&] { return LastPurge(cluster, source); }));
  if (asked == Instant{} && !copy.archiving.replaces) co_return {};
  // A partition that is split off meanwhile may have begun from its parent's earlier record.
  for (std::size_t done = 0;;) {
    NEAP_CO_LET(const Partitions all, co_await Spread(cluster, copy));
    if (all.size() == done) co_return {};
    NEAP_CO_TRY(co_await ForEachPartition(
        all.size(), [&](std::size_t i) { return AskToPurge(cluster, all[i].id, asked); }));
    done = all.size();
  }
}

}  // namespace neap::admin
