#include "admin/creating_partitions.h"

#include "admin/splitting.h"
#include "admin/storing.h"
#include "admin/waiting.h"
#include "catalog/partition_records.h"

namespace neap::admin {
namespace {

using catalog::Database;

bool IsUnfinishedTry(Database existing, const Database& draft) {
  existing.settings.purge_before = draft.settings.purge_before;
  return existing.partitioning == draft.partitioning && !existing.origin &&
         WholeSettings(existing) == WholeSettings(draft);
}

Task<Result<>> AwaitAllServing(Cluster& cluster, const Partitions& partitions) {
  co_return co_await ForEachPartition(partitions.size(), [&](std::size_t i) -> Task<Result<>> {
    NEAP_CO_TRY(co_await AwaitServing(cluster, partitions[i].id));
    cluster.Report(fmt::format("{} serves", partitions[i].name));
    co_return {};
  });
}

}  // namespace

Task<Result<>> AwaitPartitions(Cluster& cluster, Database first) {
  NEAP_CO_LET(const Partitions partitions, co_await Spread(cluster, std::move(first)));
  NEAP_CO_TRY(StillThere(partitions.front()));
  NEAP_CO_TRY(CheckComplete(partitions));
  NEAP_CO_TRY(co_await AwaitAllServing(cluster, partitions));
  co_return co_await ForEachPartition(partitions.size(), [&](std::size_t i) -> Task<Result<>> {
    NEAP_CO_TRY(co_await AwaitHeard(cluster, partitions[i]));
    co_return co_await AwaitStored(cluster, partitions[i]);
  });
}

Task<Result<>> CreatePartitioned(Cluster& cluster, const CreateRequest& request, Database draft,
                                 Password password, std::vector<Created>& created) {
  const std::uint32_t count = request.partitions.value_or(1);
  draft.id = DbId{cluster.runtime().random().Next()};
  NEAP_CO_TRY(CheckPartitionsChange(cluster, {.partition_bytes = request.partition_bytes}));
  catalog::Partitioning map = catalog::EvenPartitioning(count);
  map.automatic = request.automatic;
  map.partition_bytes = request.partition_bytes.value_or(map.partition_bytes);
  MakeFirstPartition(draft, std::move(map));
  Admitter admitter(cluster);
  const std::vector<std::string> names = NamesOfPartitions(draft.name, count);
  NEAP_CO_TRY(co_await admitter.Load(names));

  Database first;
  if (const Database* const existing = admitter.Existing(draft.name); existing == nullptr) {
    NEAP_CO_LET(first, co_await admitter.Admit(std::move(draft)));
  } else if (IsUnfinishedTry(*existing, draft)) {
    first = *existing;
  } else if (request.if_not_exists) {
    created.push_back({.record = *existing, .existed = true});
    co_return co_await AwaitPartitions(cluster, *existing);
  } else {
    co_return Taken(draft.name);
  }
  NEAP_CO_LET(Partitions partitions,
              co_await AdmitOtherPartitions(cluster, admitter, first, [](Database&) {}));
  std::optional<Created> outcome;
  Result<> finished =
      co_await FinishPartitions(cluster, std::move(partitions), Always({password.hash}), outcome);
  if (!outcome) co_return finished;
  if (outcome->existed && !request.if_not_exists) co_return Taken(first.name);
  if (!outcome->existed) outcome->generated_password = std::move(password.generated);
  created.push_back(*std::move(outcome));
  co_return finished;
}

std::vector<std::string> NamesOfPartitions(const std::string& name, std::size_t count) {
  std::vector<std::string> names{name};
  for (std::uint32_t number = 1; number < count; ++number) {
    names.push_back(catalog::PartitionName(name, number));
  }
  return names;
}

Task<Result<Partitions>> AdmitOtherPartitions(Cluster& cluster, Admitter& admitter, Database first,
                                              std::function<void(Database&)> adjust) {
  NEAP_CO_LET(Partitions partitions,
              co_await cluster.Persevere([&] { return ReadPartitions(cluster.catalog(), first); }));
  std::vector<std::uint32_t> present;
  for (const Database& record : partitions) {
    present.push_back(PartitionNumber(record));
    admitter.KeepApartFrom(record);
  }
  const std::vector<std::uint32_t> missing = MissingPartitions(first, present);
  NEAP_CO_TRY(co_await ForEachPartition(missing.size(), [&](std::size_t i) -> Task<Result<>> {
    Database draft = DraftOfPartition(first, missing[i]);
    adjust(draft);
    NEAP_CO_LET(Database record, co_await admitter.Admit(std::move(draft)));
    partitions.push_back(std::move(record));
    cluster.Report(fmt::format("created {} partitions", partitions.size()));
    co_return {};
  }));
  NEAP_CO_TRY(co_await cluster.Persevere([&] { return EndCreation(cluster.catalog(), first.id); }));
  std::ranges::sort(partitions, {}, catalog::PartitionNumber);
  co_return partitions;
}

Task<Result<>> FinishPartitions(Cluster& cluster, Partitions partitions, PasswordsOf today,
                                std::optional<Created>& outcome) {
  NEAP_CO_TRY(co_await AwaitAllServing(cluster, partitions));
  NEAP_CO_TRY(co_await ForEachPartition(partitions.size(), [&](std::size_t i) -> Task<Result<>> {
    if (i > 0 && partitions[i].origin)
      NEAP_CO_TRY(co_await cluster.Update(partitions[i].id, EndCopying));
    co_return {};
  }));
  NEAP_CO_LET(const Passwords passwords, co_await today());
  const auto finish = [&](Database& record) -> Result<> {
    NEAP_TRY(StillThere(record));
    NEAP_CHECK(record.partitioning && record.partition);
    if (std::exchange(record.partitioning->created, true)) return {};
    record.passwords = passwords;
    ++record.partition->edition;
    return EndCopying(record);
  };
  NEAP_CO_LET(Database first, co_await cluster.Update(partitions.front().id, finish));
  outcome = Created{.record = first, .existed = first.passwords != passwords};
  co_return co_await AwaitPartitions(cluster, std::move(first));
}

}  // namespace neap::admin
