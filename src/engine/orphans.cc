#include "engine/orphans.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "base/rare.h"
#include "engine/view.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

// Writers wait for a transaction that is run again, so each is short.
constexpr std::size_t kIdsAtOnce = 16;
// Deleting may wait for a tenant's slow transaction. What it reads has just been cached.
constexpr std::size_t kDeletedAtOnce = 512;
constexpr std::size_t kVisitsAtOnce = 256;
constexpr std::size_t kVisitCost = kOperationCost / 8;

std::optional<CollectionId> IdNamedBy(std::string_view stored) {
  const Bytes value(nullptr, stored);
  Decoder decoder(value);
  const auto head = decoder.Take<Head>();
  return decoder.failed() ? std::nullopt : head.id;
}

}  // namespace

Task<Result<Orphans::Reaped>> Orphans::Reap(std::vector<SliceRef> slices) {
  while (context_.Ceding()) co_await tree_.edited().Wait();
  const std::size_t slot_count = context_.SlotCount();
  // By the time that an unflushed member is flushed, its key may have passed to one of the slices.
  NEAP_CO_LET(const Instant began, co_await ReapUnflushed());
  const Uptime entered = context_.shared.runtime.Now();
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
  const Duration in_slices = context_.shared.runtime.Now() - entered;
  if (!ownerless_.empty()) NEAP_CO_TRY(co_await Reunite());
  // It has spared the collections that were ceded meanwhile, even those that had ended.
  if (context_.SlotCount() != slot_count) co_return co_await Reap(std::move(slices));
  co_return Reaped{began, in_slices};
}

Task<Result<Instant>> Orphans::ReapUnflushed() {
  const std::uint64_t too_early = searches_begun_;
  const Semaphore::Permit permit = co_await in_memtables_.Acquire();
  // A search that a cession came into has spared the ceded collections.
  const std::size_t slot_count = context_.SlotCount();
  if (last_whole_search_ > too_early && last_whole_search_slots_ == slot_count)
    co_return last_whole_search_began_;
  const Instant began = context_.LogHorizon();
  const bool ceding = context_.Ceding();
  ++searches_begun_;
  if (memtables_.behind()) co_await memtables_.CaughtUp();
  for (const auto& memtable : {memtables_.active(), memtables_.frozen()}) {
    if (!memtable) continue;
    const auto scan = [&](KeyRange range, std::size_t limit) {
      return ScanUnflushed(*memtable, std::move(range), limit);
    };
    NEAP_CO_TRY(co_await JudgeAll(IdWalk(AllMembers(), scan)));
  }
  if (ceding) co_return began;
  last_whole_search_ = searches_begun_;
  last_whole_search_slots_ = slot_count;
  co_return last_whole_search_began_ = began;
}

Task<Result<>> Orphans::JudgeAll(IdWalk walk) {
  for (Ids ids, ended;;) {
    NEAP_CO_LET(const std::optional<CollectionId> id, co_await walk.Next());
    if (id) ids.insert(*id);
    if (!id || ids.size() == kIdsAtOnce) NEAP_CO_TRY(co_await Judge(std::exchange(ids, {}), ended));
    if (!id) co_return co_await Delete(std::move(ended));
    if (ended.size() >= kDeletedAtOnce) NEAP_CO_TRY(co_await Delete(std::exchange(ended, {})));
  }
}

Task<Result<Page>> Orphans::ScanUnflushed(const Memtable& memtable, KeyRange range,
                                          std::size_t limit) {
  const FamilyIndex family = context_.settings.hidden_family();
  Meter& meter = context_.chores;
  if (memtable.keys(family) == nullptr) co_return Page{};
  if (meter.MustRest()) co_await meter.Rest();
  co_await memtable.Order(family, [&meter] { return meter.Rest(); });
  const Excerpt cut = memtable.keys(family)->Cut(range, {.values = limit, .visits = kVisitsAtOnce});
  Page page{.next = cut.stop};
  for (const Excerpt::Item& item : cut.items) {
    const table::Entry entry = EntryOf(item.write);
    if (!entry.tombstone) page.items.push_back({.key = Bytes(std::string(entry.key))});
  }
  const std::size_t visits =
      page.items.size() < limit && cut.stop ? kVisitsAtOnce : cut.items.size();
  meter.Spend((visits + cut.deleted.size()) * kVisitCost);
  co_return page;
}

Task<Result<Page>> Orphans::ScanMembers(KeyRange range, std::size_t limit) {
  Page page;
  NEAP_CO_TRY(co_await transact_([&](Transaction& transaction) -> Task<Result<>> {
    NEAP_CO_LET(page, co_await transaction.Scan(transaction.hidden_family(), range, limit,
                                                Contents::kKeys));
    co_return {};
  }));
  co_return page;
}

IdWalk Orphans::Walk(const KeyRange& range) {
  return {range, std::bind_front(&Orphans::ScanMembers, this)};
}

Task<Result<>> Orphans::Judge(Ids ids, Ids& ended) {
  if (ids.empty()) co_return {};
  Ids unknown;
  NEAP_CO_TRY(co_await transact_([&](Transaction& transaction) -> Task<Result<>> {
    unknown.clear();
    for (const CollectionId id : ids) {
      NEAP_CO_LET(const std::optional<Expiry> end, co_await EndOf(transaction, id));
      if (!end) unknown.insert(id);
      if (end == Expiry::min()) ended.insert(id);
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

Task<Result<>> Orphans::Delete(Ids ended) {
  if (ended.empty()) co_return {};
  NEAP_CO_TRY(co_await transact_([&](Transaction& transaction) -> Task<Result<>> {
    for (const CollectionId id : ended) {
      NEAP_CO_LET(const std::optional<Expiry> end, co_await EndOf(transaction, id));
      if (end != Expiry::min()) continue;
      Rare<"engine: orphans were deleted">();
      transaction.DeleteRange(transaction.hidden_family(), MembersOf(id));
    }
    co_return {};
  }));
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
      // The search could not see the heads that have been ceded.
      if (context_.manifest.cession) co_return Fail(ErrorKind::kUnavailable, "it is being split");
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

// Such a head is in the memtables that there are now, or in its slice's runs at any later time. It
// looks at no later write to those, and takes a slice's runs once, lest it run after a tenant's new
// keys.
Task<Result<std::map<CollectionId, Orphans::Name>>> Orphans::FindHeads(const Ids& ids) {
  if (memtables_.behind()) co_await memtables_.CaughtUp();
  Meter& meter = context_.chores;
  const auto rest = [&meter] { return meter.Rest(); };
  const std::shared_ptr<Memtable> frozen = memtables_.frozen();
  const std::shared_ptr<Memtable> active = memtables_.NewMemtable();
  {
    const std::shared_ptr<Memtable> growing = memtables_.active();
    co_await active->AddAll(*growing, rest);
  }
  std::map<CollectionId, Name> heads;
  const auto search = [&](FamilyIndex family, KeyRange range, Runs runs) -> Task<Result<>> {
    const auto visit = [&](const table::Entry& entry) {
      const std::optional<CollectionId> id = entry.typed ? IdNamedBy(entry.value) : std::nullopt;
      if (id && ids.contains(*id)) heads[*id] = {family, std::string(entry.key)};
      return true;
    };
    while (heads.size() < ids.size()) {
      if (meter.MustRest()) co_await meter.Rest();
      for (const auto& memtable : {frozen, active}) {
        if (memtable) co_await memtable->Order(family, rest);
      }
      View view(family, range, runs, {}, {}, {active, frozen}, {.visits = kVisitsAtOnce},
                context_.VisibleSlots(family));
      NEAP_CO_LET(auto next, co_await view.Walk(Contents::kKeysAndValues, meter, visit));
      meter.Spend(kOperationCost + ((kVisitsAtOnce - view.visits_left()) * kVisitCost));
      if (!next) break;
      range.start = *std::move(next);
    }
    co_return {};
  };
  for (FamilyIndex family = 0; family < tree_.families(); ++family) {
    if (family == context_.settings.hidden_family()) continue;
    for (std::optional<std::string> start = ""; start && heads.size() < ids.size();) {
      NEAP_CO_LET(const Place place, co_await tree_.Locate(family, *start));
      KeyRange range{*std::exchange(start, place.bounds.end), place.bounds.end};
      Runs runs = place.slice ? tree_.Layers(*place.slice) : Runs();
      NEAP_CO_TRY(co_await search(family, std::move(range), std::move(runs)));
    }
  }
  co_return heads;
}

Task<Result<Expiry>> Orphans::EndOf(std::string_view key, Expiry foreign_end) {
  const std::optional<CollectionId> id = IdOfMember(key);
  std::optional<Expiry> end;
  if (!id) co_return Expiry::max();
  NEAP_CO_TRY(co_await transact_([&](Transaction& transaction) -> Task<Result<>> {
    NEAP_CO_LET(end, co_await EndOf(transaction, *id, foreign_end));
    co_return {};
  }));
  co_return end.value_or(Expiry::max());
}

Task<Result<std::optional<Expiry>>> Orphans::EndOf(Transaction& transaction, CollectionId id,
                                                   Expiry foreign_end) const {
  const std::string prefix = PrefixOf(id);
  NEAP_CO_LET(const auto first, co_await transaction.Get(transaction.hidden_family(), prefix));
  if (!first) co_return std::nullopt;
  NEAP_CO_LET(const Owner owner, Decode<Owner>(first->bytes));
  if (owner.family == transaction.hidden_family() || owner.family >= transaction.all_families()) {
    co_return Fail(ErrorKind::kDamaged, "a collection's members name no family of the database");
  }
  if (context_.Hides(owner.family, owner.key)) {
    const std::optional<Cession>& cession = context_.manifest.cession;
    co_return cession && cession->slots.Contains(SlotOf(owner.key)) ? Expiry::max() : foreign_end;
  }
  NEAP_CO_LET(const auto value, co_await transaction.Get(owner.family, owner.key));
  if (!value || !value->typed) co_return Expiry::min();
  Decoder decoder(value->bytes);
  const auto head = decoder.Take<Head>();
  if (decoder.failed()) co_return Fail(ErrorKind::kDamaged, "a collection's key is malformed");
  co_return head.id == id ? value->expiry.value_or(Expiry::max()) : Expiry::min();
}

}  // namespace neap::engine
