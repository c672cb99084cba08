#include "admin/copying_partitions.h"

#include "admin/creating_partitions.h"
#include "admin/inheritance.h"
#include "control/partition_keeper.h"

namespace neap::admin {

using catalog::Database;

Task<Result<std::optional<Database>>> FindCopy(Cluster& cluster, std::string name,
                                               std::uint64_t source) {
  catalog::Catalog& catalog = cluster.catalog();
  Result<Database> found = co_await cluster.Persevere([&] { return catalog.Find(name); });
  if (!found && found.error().kind == ErrorKind::kNotFound) co_return std::nullopt;
  NEAP_CO_LET(Database existing, std::move(found));
  NEAP_CO_LET(const auto noted,
              co_await cluster.Persevere([&] { return catalog.SourceOf(existing.id); }));
  if (noted != source) co_return Taken(name);
  co_return existing;
}

Task<Result<std::optional<Database>>> DropUnfinishedCopy(Cluster& cluster, std::string name,
                                                         std::uint64_t source) {
  NEAP_CO_LET(const std::optional<Database> found,
              co_await FindCopy(cluster, std::move(name), source));
  if (!found) co_return std::nullopt;
  // In one swap, since the run that began it may be about to finish it.
  const auto drop = [&](Database& record) -> Result<> {
    // One that was begun before the source was split has no partitions.
    if (record.partitioning ? !record.partitioning->created : record.config.in_sync.empty())
      control::MarkDropped(record, cluster.runtime().WallTime());
    return {};
  };
  NEAP_CO_LET(Database existing, co_await cluster.Update(found->id, drop));
  NEAP_CO_TRY(co_await Spread(cluster, existing));
  if (existing.dropped) co_return std::nullopt;
  co_return existing;
}

Task<Result<Created>> CopyPartitions(Cluster& cluster, PartitionedCopy copy, bool resume) {
  NEAP_CHECK(copy.originals.size() == copy.partitioning.slots.size());
  const std::string& name = copy.draft.name;
  NEAP_CO_TRY(catalog::CheckName("database", name));
  NEAP_CO_LET(std::optional<Database> first, co_await FindCopy(cluster, name, copy.source));
  if (first && (!first->partitioning || first->partitioning->created)) {
    NEAP_CO_TRY(co_await Spread(cluster, *first));
    co_return Created{.record = *std::move(first), .existed = true};
  }
  const bool resumed = first.has_value();
  if (resumed && !resume) co_return Taken(name);

  const auto inherit = [&](Database& draft) {
    const engine::Settings& original = copy.originals[PartitionNumber(draft)];
    draft.settings.identity = original.identity;
    draft.settings.purge_before = original.purge_before;
    DraftHeir(draft, copy.draft);
  };
  Admitter admitter(cluster);
  const std::vector<std::string> names = NamesOfPartitions(name, copy.originals.size());
  NEAP_CO_TRY(co_await admitter.Load(names));
  if (!first) {
    Database draft{
        .id = copy.draft.id != DbId{} ? copy.draft.id : DbId{cluster.runtime().random().Next()},
        .name = name,
        .settings = copy.draft.settings,
        .origin = catalog::Origin{}};
    MakeFirstPartition(draft, copy.partitioning);
    inherit(draft);
    NEAP_CO_TRY(co_await cluster.Persevere(
        [&] { return cluster.catalog().NoteSource(draft.id, copy.source); }));
    NEAP_CO_LET(first, co_await admitter.Admit(std::move(draft)));
  }
  NEAP_CO_LET(Partitions partitions,
              co_await AdmitOtherPartitions(cluster, admitter, *std::move(first), inherit));
  NEAP_CHECK(partitions.size() >= copy.originals.size());
  NEAP_CO_TRY(co_await ForEach(copy.originals.size(), copy.fills_at_once,
                               [&](std::size_t i) { return copy.fill(i, partitions[i].id); }));
  std::optional<Created> outcome;
  NEAP_CO_TRY(co_await FinishPartitions(cluster, std::move(partitions),
                                        copy.today ? copy.today : Always(copy.draft.passwords),
                                        outcome));
  NEAP_CHECK(outcome);
  outcome->resumed = resumed;
  outcome->overtaken = outcome->existed && !resumed;
  co_return *std::move(outcome);
}

}  // namespace neap::admin
