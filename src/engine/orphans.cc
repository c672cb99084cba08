#include "engine/orphans.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "base/rare.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

// Writers wait for a transaction that is run again, so each is short.
constexpr std::size_t kIdsAtOnce = 16;
constexpr std::size_t kVisitsAtOnce = 256;
constexpr std::size_t kVisitCost = kOperationCost / 8;

// The id that a value would name if it were a head.
std::optional<CollectionId> IdNamedBy(const Bytes& value) {
  Decoder decoder(value);
  const auto head = decoder.Take<Head>();
  return decoder.failed() ? std::nullopt : head.id;
}

}  // namespace

Task<Result<Instant>> Orphans::Reap(std::vector<SliceRef> slices) {
  const Instant began = context_.LogHorizon();
  if (memtables_.behind()) co_await memtables_.CaughtUp();
  // By the time that an unflushed member is flushed, its key may have passed to one of the slices.
  for (const auto& memtable : {memtables_.active(), memtables_.frozen()}) {
    if (!memtable) continue;
    const auto scan = [&](KeyRange range) { return ScanUnflushed(*memtable, std::move(range)); };
    NEAP_CO_TRY(co_await JudgeAll(IdWalk(AllMembers(), scan)));
  }
  for (const SliceRef& slice : slices) {
    if (slice->gone) continue;
    NEAP_CO_TRY(co_await OpenAll(slice->runs));
    const std::string least(LeastKey(slice->runs).value_or(""));
    NEAP_CO_LET(const Place place, co_await tree_.Locate(slice->family, least));
    if (place.slice != slice && !slice->gone) {
      co_return Fail(ErrorKind::kUnavailable, "a slice's bounds changed as its rewrite began");
    }
    NEAP_CO_TRY(co_await JudgeAll(Walk(place.bounds)));
  }
  if (!ownerless_.empty()) NEAP_CO_TRY(co_await Reunite());
  co_return began;
}

Task<Result<>> Orphans::JudgeAll(IdWalk walk) {
  for (Ids ids;;) {
    NEAP_CO_LET(const std::optional<CollectionId> id, co_await walk.Next());
    if (!id) co_return co_await Judge(std::move(ids));
    ids.insert(*id);
    if (ids.size() == kIdsAtOnce) NEAP_CO_TRY(co_await Judge(std::exchange(ids, {})));
  }
}

Task<Result<Page>> Orphans::ScanUnflushed(const Memtable& memtable, KeyRange range) {
  const FamilyIndex family = context_.settings.hidden_family();
  Meter& meter = context_.chores;
  if (memtable.keys(family) == nullptr) co_return Page{};
  if (meter.MustRest()) co_await meter.Rest();
  co_await memtable.Order(family, [&meter] { return meter.Rest(); });
  const Excerpt cut = memtable.keys(family)->Cut(range, {.values = 1, .visits = kVisitsAtOnce});
  const auto value = std::ranges::find_if(
      cut.items, [](const Excerpt::Item& item) { return !EntryOf(item.write).tombstone; });
  Page page{.next = cut.stop};
  if (value != cut.items.end()) {
    page.items.push_back({.key = Bytes(std::string(EntryOf(value->write).key))});
  }
  const std::size_t visits = page.items.empty() && cut.stop ? kVisitsAtOnce : cut.items.size();
  meter.Spend((visits + cut.deleted.size()) * kVisitCost);
  co_return page;
}

Task<Result<Page>> Orphans::ScanMembers(KeyRange range) {
  Page page;
  NEAP_CO_TRY(co_await transact_([&](Transaction& transaction) -> Task<Result<>> {
    NEAP_CO_LET(page,
                co_await transaction.Scan(transaction.hidden_family(), range, 1, Contents::kKeys));
    co_return {};
  }));
  co_return page;
}

IdWalk Orphans::Walk(const KeyRange& range) {
  return {range, std::bind_front(&Orphans::ScanMembers, this)};
}

Task<Result<>> Orphans::Judge(Ids ids) {
  if (ids.empty()) co_return {};
  Ids unknown;
  NEAP_CO_TRY(co_await transact_([&](Transaction& transaction) -> Task<Result<>> {
    unknown.clear();
    for (const CollectionId id : ids) {
      NEAP_CO_LET(const std::optional<Expiry> end, co_await EndOf(transaction, id));
      if (!end) unknown.insert(id);
      if (end != Expiry::min()) continue;
      Rare<"engine: orphans were deleted">();
      transaction.DeleteRange(transaction.hidden_family(), MembersOf(id));
    }
    co_return {};
  }));
  // As a rule the whole collection has been deleted since its member was seen.
  for (const CollectionId id : unknown) {
    IdWalk members = Walk(MembersOf(id));
    NEAP_CO_LET(const std::optional<CollectionId> left, co_await members.Next());
    if (left) ownerless_.insert(id);
  }
  co_return {};
}

// A head that moves writes its id's first entry. So one whose entry is still missing at the end has
// stood still throughout the search, and can't have been passed over.
Task<Result<>> Orphans::Reunite() {
  const Semaphore::Permit permit = co_await reuniting_.Acquire();
  const Ids ids = ownerless_;
  if (ids.empty()) co_return {};
  Rare<"engine: searched for the heads of ownerless members">();
  NEAP_CO_LET(const auto heads, co_await FindHeads(ids));
  for (const CollectionId id : ids) {
    NEAP_CO_TRY(co_await transact_([&](Transaction& transaction) -> Task<Result<>> {
      const FamilyIndex hidden = transaction.hidden_family();
      NEAP_CO_LET(std::optional<Expiry> end, co_await EndOf(transaction, id));
      if (const auto head = heads.find(id); !end && head != heads.end()) {
        const auto& [family, key] = head->second;
        transaction.Put(hidden, PrefixOf(id), Encode(Owner{family, key}), std::nullopt);
        NEAP_CO_LET(end, co_await EndOf(transaction, id));
      }
      if (!end || end == Expiry::min()) transaction.DeleteRange(hidden, MembersOf(id));
      co_return {};
    }));
    ownerless_.erase(id);
  }
  co_return {};
}

Task<Result<std::map<CollectionId, Orphans::Name>>> Orphans::FindHeads(const Ids& ids) {
  std::map<CollectionId, Name> heads;
  for (FamilyIndex family = 0; family < tree_.families(); ++family) {
    if (family == context_.settings.hidden_family()) continue;
    for (Page page{.next = ""}; page.next && heads.size() < ids.size();) {
      const KeyRange rest{*std::move(page.next)};
      NEAP_CO_TRY(co_await transact_([&](Transaction& transaction) -> Task<Result<>> {
        NEAP_CO_LET(
            page, co_await transaction.Scan(family, rest, kVisitsAtOnce, Contents::kKeysAndValues));
        for (const Page::Item& item : page.items) {
          const std::optional<CollectionId> id = IdNamedBy(item.value);
          if (!id || !ids.contains(*id)) continue;
          // A string may look like a head.
          NEAP_CO_LET(const auto value, co_await transaction.Get(family, item.key.view()));
          if (value && value->typed) heads[*id] = {family, std::string(item.key.view())};
        }
        co_return {};
      }));
    }
  }
  co_return heads;
}

Task<Result<Expiry>> Orphans::EndOf(std::string_view key) {
  const std::optional<CollectionId> id = IdOfMember(key);
  std::optional<Expiry> end;
  if (!id) co_return Expiry::max();
  NEAP_CO_TRY(co_await transact_([&](Transaction& transaction) -> Task<Result<>> {
    NEAP_CO_LET(end, co_await EndOf(transaction, *id));
    co_return {};
  }));
  co_return end.value_or(Expiry::max());
}

Task<Result<std::optional<Expiry>>> Orphans::EndOf(Transaction& transaction,
                                                   CollectionId id) const {
  const std::string prefix = PrefixOf(id);
  NEAP_CO_LET(const auto first, co_await transaction.Get(transaction.hidden_family(), prefix));
  if (!first) co_return std::nullopt;
  NEAP_CO_LET(const Owner owner, Decode<Owner>(first->bytes));
  if (owner.family == transaction.hidden_family() || owner.family >= transaction.all_families()) {
    co_return Fail(ErrorKind::kDamaged, "a collection's members name no family of the database");
  }
  NEAP_CO_LET(const auto value, co_await transaction.Get(owner.family, owner.key));
  if (!value || !value->typed) co_return Expiry::min();
  Decoder decoder(value->bytes);
  const auto head = decoder.Take<Head>();
  if (decoder.failed()) co_return Fail(ErrorKind::kDamaged, "a collection's key is malformed");
  co_return head.id == id ? value->expiry.value_or(Expiry::max()) : Expiry::min();
}

}  // namespace neap::engine
