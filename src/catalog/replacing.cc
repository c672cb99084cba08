#include "catalog/replacing.h"

#include "catalog/forerunners.h"
#include "catalog/layout.h"
#include "catalog/partition_records.h"
#include "catalog/record_writes.h"

namespace neap::catalog {
namespace {

using Item = io::Consensus::Item;

struct Stored {
  Item item;  // As a condition, it holds until the record changes.
  Database record;
};

Task<Result<Stored>> Read(Catalog& catalog, DbId id) {
  Item item{layout::DatabaseKey(id), {}};
  NEAP_CO_LET(item.value, co_await catalog.consensus().Get(item.key));
  if (!item.value) co_return Fail(ErrorKind::kNotFound, "the catalog has lost {}", item.key);
  NEAP_CO_LET(Database record, layout::FromValue<Database>(item.key, *item.value));
  co_return Stored{std::move(item), std::move(record)};
}

Failure Changed(const Database& record) {
  return Fail(ErrorKind::kUnavailable, "the record of {} has just changed", record.name);
}

// One of the copy's `count` partitions.
Task<Result<Database>> Rename(Catalog& catalog, DbId id, std::size_t count, DbId original_id) {
  NEAP_CO_LET(Stored copy, co_await Read(catalog, id));
  if (copy.record.archiving.replaces != original_id) co_return copy.record;
  NEAP_CO_LET(Stored original, co_await Read(catalog, original_id));
  if (copy.record.dropped || original.record.archiving.replaced_by != WholeId(copy.record))
    co_return Fail(ErrorKind::kInvalid, "{} was dropped as it was rewound", original.record.name);
  if (copy.record.partitioning && copy.record.partitioning->slots.size() != count)
    co_return Changed(copy.record);

  Database next = copy.record;
  const std::uint32_t number = PartitionNumber(next);
  next.name = number == 0 ? original.record.name : PartitionName(original.record.name, number);
  next.created = original.record.archiving.state.off_since.value_or(next.created);
  next.archiving.replaces.reset();
  next.archiving.claim.reset();
  next.predecessors.clear();
  next.last_proved.reset();  // It did not cover the original's folders.
  ++next.version;
  Item name{layout::NameKey(next.name), {}};
  NEAP_CO_LET(name.value, co_await catalog.consensus().Get(name.key));
  if (name.value) {
    NEAP_CO_LET(const DbId last_id, layout::FromValue<DbId>(name.key, *name.value));
    NEAP_CO_LET(const Database last, co_await catalog.Get(last_id));
    if (last.id == id) co_return last;
    if (!last.dropped || (number == 0 && last.id != original_id)) {
      co_return Fail(ErrorKind::kInvalid,
                     "another database has taken the name '{}', so the rewound one stays '{}'",
                     next.name, copy.record.name);
    }
    NotePredecessor(next, last);
  }
  if (number == 0) NotePredecessor(next, original.record);

  std::vector<Item> writes = Writes(next, {});
  writes.push_back({name.key, layout::ToValue(id)});
  writes.push_back({layout::NameKey(copy.record.name), {}});
  std::vector<Item> conditions{std::move(name), std::move(original.item)};
  NEAP_CO_LET(const auto swapped, co_await catalog.consensus().SwapIf(
                                      std::move(conditions), copy.item, std::move(writes)));
  if (!swapped.applied) co_return Changed(copy.record);
  co_return next;
}

}  // namespace

std::string NameOfReplacement(DbId original) {
  return fmt::format("rewind-{:016x}", static_cast<std::uint64_t>(original));
}

Task<Result<bool>> ResumeWrites(Catalog& catalog, Database partition, std::uint64_t rewind) {
  const auto resume = [rewind](Database& record) -> Result<> {
    if (!record.dropped) std::erase(record.archiving.stopped_by, rewind);
    return {};
  };
  NEAP_CO_LET(const Database first, co_await catalog.Update(WholeId(partition), resume));
  if (first.dropped) co_return false;
  if (partition.id != first.id) NEAP_CO_TRY(co_await catalog.Update(partition.id, resume));
  co_return true;
}

Task<Result<>> SwapWhile(Catalog& catalog, Database current, Database next, DbId other,
                         std::function<Result<>(const Database&)> check) {
  NEAP_CO_LET(Stored stored, co_await Read(catalog, other));
  NEAP_CO_TRY(check(stored.record));
  std::vector<Item> conditions{std::move(stored.item)};
  NEAP_CO_LET(const auto swapped,
              co_await catalog.Swap(std::move(current), std::move(next), std::move(conditions)));
  if (!swapped.applied) co_return Changed(swapped.record);
  co_return {};
}

Task<Result<>> SwapForClaimant(Catalog& catalog, Database original, Database dropped, DbId copy_id,
                               std::function<Result<>(const Database&)> check) {
  NEAP_CO_LET(Stored copy, co_await Read(catalog, copy_id));
  NEAP_CO_TRY(check(copy.record));
  NEAP_CO_LET(Stored stored, co_await Read(catalog, original.id));
  if (stored.record != original ||
      copy.record.archiving.claim != NameClaim{original.name, original.version})
    co_return Changed(original);
  copy.record.archiving.claim = NameClaim{original.name, original.version | kClaimWon};
  ++copy.record.version;
  dropped.version = original.version + 1;
  std::vector<Item> writes = Writes(copy.record, {});
  std::ranges::move(Writes(dropped, original.holders), std::back_inserter(writes));
  std::vector<Item> conditions{std::move(copy.item)};
  NEAP_CO_LET(const auto swapped, co_await catalog.consensus().SwapIf(
                                      std::move(conditions), stored.item, std::move(writes)));
  if (!swapped.applied) co_return Changed(original);
  co_return {};
}

// The first goes last, since a login finds the others through it.
Task<Result<Database>> PassNameOn(Catalog& catalog, DbId original) {
  NEAP_CO_LET(const Database dropped, co_await catalog.Get(original));
  const std::optional<DbId> copy = dropped.archiving.replaced_by;
  if (!copy) co_return Fail(ErrorKind::kInvalid, "{} was dropped as it was rewound", dropped.name);
  NEAP_CO_LET(Database first, co_await catalog.Get(*copy));
  NEAP_CO_LET(const std::vector<Database> all, co_await ReadPartitions(catalog, std::move(first)));
  NEAP_CO_TRY(
      co_await ForEach(all.size() - 1, kPartitionsAtOnce, [&](std::size_t i) -> Task<Result<>> {
        NEAP_CO_TRY(co_await Rename(catalog, all[i + 1].id, all.size(), original));
        co_return {};
      }));
  co_return co_await Rename(catalog, *copy, all.size(), original);
}

Task<Result<>> KeepNameForHeir(Catalog& catalog, Database original) {
  Item absent{layout::NameKey(original.name), {}};
  std::vector<Item> writes{{absent.key, layout::ToValue(original.id)}};
  NEAP_CO_TRY(co_await catalog.consensus().Swap(std::move(absent), std::move(writes)));
  co_return {};
}

Task<Result<Database>> Resolve(Catalog& catalog, std::string name) {
  NEAP_CO_LET(Database bearer, co_await catalog.FindLatest(std::move(name)));
  while (bearer.archiving.replaced_by) {
    NEAP_CO_LET(Database heir, co_await catalog.Get(*bearer.archiving.replaced_by));
    if (heir.dropped && heir.archiving.replaces) break;  // A drop has overtaken the rewind.
    bearer = std::move(heir);
  }
  co_return bearer;
}

Task<Result<Database>> ResolveOnceNamed(Catalog& catalog, std::string name) {
  NEAP_CO_LET(Database bearer, co_await Resolve(catalog, name));
  if (bearer.name != name) co_return AwaitsItsName(name);
  co_return bearer;
}

Failure AwaitsItsName(std::string_view name) {
  return Fail(ErrorKind::kUnavailable,
              "'{}' has just been rewound. Its copy gets the name once that has a primary, and a "
              "host of the original has let go",
              name);
}

}  // namespace neap::catalog
