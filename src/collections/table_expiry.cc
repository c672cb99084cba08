// The part of Table that is for hashes whose fields expire. See collections/field_expiry.h.
#include <map>

#include "collections/field_expiry.h"
#include "collections/table.h"

namespace neap::collections {

using engine::Expiry;

Task<Result<>> Table::Count() {
  if (!last_expiry_ || expiring_count_) co_return {};
  NEAP_CO_LET(expiring_count_, co_await CountExpiring(transaction_, id()));
  co_return {};
}

Task<Result<std::optional<engine::Value>>> Table::FindWithExpiry(std::string_view key) {
  if (key.size() > kMaxMemberBytes) co_return std::nullopt;
  if (large()) {
    const ScratchString entry = IndexKey(key);
    co_return co_await transaction_.Get(transaction_.hidden_family(), entry);
  }
  NEAP_CO_LET(auto value, co_await Find(key));
  co_return value ? std::optional(engine::Value{*std::move(value)}) : std::nullopt;
}

Task<Result<bool>> Table::PutKeepingExpiry(Item item) {
  NEAP_CO_LET(const auto old, co_await FindWithExpiry(item.key));
  co_return co_await Put(item, old ? old->expiry : std::nullopt);
}

Task<Result<bool>> Table::PutWithExpiry(Item item, std::optional<Expiry> expiry) {
  NEAP_CHECK(type() == Type::kHash);
  if (transaction_.HasPassed(expiry)) {
    NEAP_CO_LET(const bool erased, co_await Erase(item.key));
    co_return !erased;
  }
  if (!last_expiry_ && transaction_.format() < Format::kV6) co_return FieldsCannotExpireYet();
  NEAP_CO_TRY(CheckSizes(item));
  NEAP_CO_TRY(co_await Pace());
  if (!large()) NEAP_CO_TRY(co_await Spill());
  NEAP_CO_LET(const auto old, co_await FindWithExpiry(item.key));
  transaction_.Put(transaction_.hidden_family(), IndexKey(item.key), item.value, expiry);
  root_.changed = true;
  if (!old || old->expiry != expiry) {
    NEAP_CO_TRY(co_await AddToCount(expiry, 1));
    if (old) NEAP_CO_TRY(co_await AddToCount(old->expiry, -1));
  }
  NEAP_CO_TRY(co_await FindLastCohort());
  co_return !old;
}

Task<Result<bool>> Table::EraseWithExpiry(std::string_view key) {
  NEAP_CO_TRY(co_await Pace());
  NEAP_CO_LET(const auto old, co_await FindWithExpiry(key));
  if (!old) co_return false;
  Unindex(key);
  root_.changed = true;
  NEAP_CO_TRY(co_await AddToCount(old->expiry, -1));
  NEAP_CO_TRY(co_await FindLastCohort());
  co_return true;
}

Task<Result<std::uint64_t>> Table::ReadCohort(Expiry expiry) {
  const std::string key = CohortKey(id(), expiry);
  NEAP_CO_LET(const auto cohort, co_await transaction_.Get(transaction_.hidden_family(), key));
  co_return cohort ? Decoder(cohort->bytes).Take<std::uint64_t>() : 0;
}

void Table::WriteCohort(Expiry expiry, std::uint64_t fields) {
  const std::string key = CohortKey(id(), expiry);
  if (fields == 0) return transaction_.Delete(transaction_.hidden_family(), key);
  transaction_.NoteExpiry(expiry, /*from_life_start=*/false);
  transaction_.Put(transaction_.hidden_family(), key, Encode(fields), expiry);
}

Task<Result<>> Table::AddToCount(std::optional<Expiry> expiry, int change) {
  if (!expiry) {
    counter_ += change;
    co_return {};
  }
  NEAP_CO_LET(const std::uint64_t fields, co_await ReadCohort(*expiry));
  if (fields == 0 && change < 0) co_return Incomplete();
  WriteCohort(*expiry, fields + change);
  last_expiry_ = std::max(last_expiry_, expiry);
  expiring_count_.reset();
  co_return {};
}

Task<Result<>> Table::FindLastCohort() {
  if (!last_expiry_) co_return {};
  const Expiry last = *last_expiry_;
  NEAP_CO_LET(const std::uint64_t fields, co_await ReadCohort(last));
  if (fields > 0) co_return {};
  // If cohorts have been lost, the key would end before the fields that they counted.
  NEAP_CO_TRY(co_await CheckMended());
  last_expiry_.reset();
  const auto take = [this](Expiry expiry, std::uint64_t /*fields*/) {
    last_expiry_ = expiry;
    return false;
  };
  co_return co_await ForEachCohort(transaction_, id(), last, 1, take);
}

Task<Result<>> Table::ForEachWithExpiry(ExpiryVisitor visit) {
  constexpr std::uint64_t kFieldsAtOnce = 64;
  std::vector<std::string> keys;
  const auto keep = [&keys](const Item& item) {
    keys.emplace_back(item.key);
    return true;
  };
  std::uint64_t cursor = 0;
  do {
    NEAP_CO_LET(cursor, co_await ScanIndex(cursor, kFieldsAtOnce, engine::Contents::kKeys, keep));
    for (const std::string& key : std::exchange(keys, {})) {
      NEAP_CO_LET(const auto field, co_await FindWithExpiry(key));
      if (!field) co_return Incomplete();
      if (!visit({key, field->bytes.view()}, field->expiry)) co_return {};
    }
  } while (cursor != 0);
  co_return {};
}

Task<Result<>> Table::RecountCohorts() {
  constexpr std::size_t kCohortsAtOnce = 1024;
  std::uint64_t lasting = 0;
  std::map<Expiry, std::uint64_t> unwritten;
  NEAP_CO_TRY(co_await ForEachWithExpiry([&](const Item& /*item*/, std::optional<Expiry> expiry) {
    ++(expiry ? unwritten[*expiry] : lasting);
    return true;
  }));
  const auto last = unwritten.empty() ? std::nullopt : std::optional(unwritten.rbegin()->first);
  root_.changed = counter_ != lasting || last_expiry_ != last;
  counter_ = lasting;
  last_expiry_ = last;
  const auto compare = [&unwritten](Expiry expiry, std::uint64_t stored) {
    if (unwritten[expiry] == stored) unwritten.erase(expiry);
    return true;
  };
  NEAP_CO_TRY(co_await ForEachCohort(transaction_, id(), Expiry::max(), kCohortsAtOnce, compare));
  for (const auto& [expiry, fields] : unwritten) {
    WriteCohort(expiry, fields);
    root_.changed = true;
  }
  co_return {};
}

}  // namespace neap::collections
