#include "engine/glance.h"

#include "base/check.h"

#include "engine/members.h"
#include "table/fetches.h"

namespace neap::engine {
namespace {

constexpr std::size_t kMostBytes = 256 * kKiB;
// A long pipeline, or some 30 blocks from the page cache.
constexpr std::size_t kMostCost = 512 * kOperationCost;

}  // namespace

bool Glance::Allowance::Take(std::size_t bytes) {
  starved_ = starved_ || bytes > kMostBytes - taken_bytes_;
  if (!starved_) taken_bytes_ += bytes;
  return !starved_;
}

void Glance::Allowance::Spend(std::size_t cost) {
  cost_ += cost;
  starved_ = starved_ || cost_ > kMostCost;
}

Glance::~Glance() {
  if (allowance_.starved() && depth_.fetches != nullptr) depth_.fetches->DropWanted();
}

Failure Glance::GiveUp() const {
  allowance_.Starve();
  return Fail(ErrorKind::kUnavailable, "it takes more than a glance");
}

Instant Glance::now() const {
  if (!now_) now_ = clock_();
  if (!now_) GiveUp();
  return now_.value_or(Instant{});
}

Task<Result<std::optional<Value>>> Glance::Get(FamilyIndex family, std::string_view key) {
  NEAP_CHECK(family < tree_.families());
  UseKey(family, key);
  if (slot_use() == nullptr && context_.Hides(family, key)) co_return GiveUp();
  allowance_.Spend(kOperationCost / 2 + key.size());
  std::optional<table::Found> found = Find(family, key);
  if (found) allowance_.Spend(found->value.size());
  if (!found || allowance_.starved()) co_return GiveUp();
  if (found->kind != table::Found::Kind::kValue) co_return std::nullopt;
  // Before a key is seen to have expired, the log may have to record the time.
  if (found->expiry && *found->expiry <= ToExpiry(now())) co_return GiveUp();
  co_return Value{std::move(found->value), found->expiry, found->typed,
                  found->expiry && context_.settings.IsFamilys(family, found->expiry_owner)};
}

std::optional<table::Found> Glance::Find(FamilyIndex family, std::string_view key) {
  for (const Memtable* memtable : {memtables_.active().get(), memtables_.frozen().get()}) {
    const FamilyKeys* const keys = memtable != nullptr ? memtable->keys(family) : nullptr;
    if (keys == nullptr) continue;
    const std::optional<FamilyKeys::Hit> hit = keys->Find(memtables_.Hash(key));
    if (!hit) continue;
    observed_index_ = std::max(observed_index_, hit->index);
    const table::Entry& entry = hit->entry;
    if (entry.tombstone) return table::Found{table::Found::Kind::kDeleted};
    return table::Found{table::Found::Kind::kValue, Bytes(nullptr, entry.value), entry.expiry,
                        entry.typed, entry.expiry_owner};
  }
  const auto put_off = [this] { return depth_.fetches ? depth_.fetches->lookups_put_off() : 0; };
  const std::size_t before = put_off();
  std::optional<table::Found> found = tree_.Glance(family, table::Probe(key, allowance_), depth_);
  // One page leads to the next, so the loop reads those, with their neighbours.
  if (put_off() == before || (family == hidden_family() && PagesPrefixBytes(key) > 0)) return found;
  // Nothing that it says from here on is told. It goes on only to find all the blocks that it
  // lacks.
  guessed_ = true;
  return table::Found{};
}

}  // namespace neap::engine
