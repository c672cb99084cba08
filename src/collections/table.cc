#include "collections/table.h"

#include <algorithm>
#include <charconv>
#include <set>

#include "base/random.h"

namespace neap::collections {
namespace {

// Each write to a small table logs all of it.
constexpr std::size_t kSmallBytes = 3 * kKiB;

// A random cursor favours the members that follow long gaps. Choosing among more evens that out.
constexpr std::uint64_t kSpareSamples = 15;
// Each member of a sample has a cursor of its own, up to this many. Beyond that they share them.
constexpr std::uint64_t kMostCursors = 2048;

// A small set of whole numbers is listed in their order, as programs have come to expect of Redis.
std::int64_t PlaceInSet(const Item& item) {
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(item.key.begin(), item.key.end(), number);
  return error == std::errc() && end == item.key.end() ? number : INT64_MAX;
}

}  // namespace

Task<Result<std::optional<Bytes>>> Table::Find(std::string_view key) {
  if (large()) co_return co_await LookUp(key);
  NEAP_CO_TRY(co_await Pace(root_.items.size()));
  const auto found = std::ranges::find(root_.items, key, &Item::key);
  co_return found == root_.items.end() ? std::nullopt : std::optional(Bytes(nullptr, found->value));
}

Task<Result<bool>> Table::PutLasting(Item item) {
  NEAP_CO_TRY(CheckSizes(item));
  NEAP_CO_TRY(co_await Pace(root_.items.size()));
  Touch();
  ScratchVector<Item>& items = root_.items;
  if (!large()) {
    const auto found = std::ranges::find(items, item.key, &Item::key);
    const bool added = found == items.end();
    if (!added && type() == Type::kSet) co_return false;
    if (root_.size_bytes() + item.size_bytes() - (added ? 0 : found->size_bytes()) <= kSmallBytes) {
      root_.changed = true;
      if (!added) {
        found->value = arena_.Keep(item.value);
      } else if (type() == Type::kSet) {
        items.insert(std::ranges::upper_bound(items, PlaceInSet(item), {}, PlaceInSet), Keep(item));
      } else {
        items.push_back(Keep(item));
      }
      co_return added;
    }
    NEAP_CO_TRY(co_await Spill());
  }
  NEAP_CO_LET(const auto old, co_await LookUp(item.key));
  if (old && type() == Type::kSet) co_return false;
  Index(item);
  counter_ += old ? 0 : 1;
  root_.changed = true;
  co_return !old;
}

Task<Result<>> Table::Add(Item item) {
  if (!large()) {
    NEAP_CO_TRY(co_await Put(item));
    co_return {};
  }
  NEAP_CO_TRY(CheckSizes(item));
  NEAP_CO_TRY(co_await Pace());
  Index(item);
  ++counter_;
  root_.changed = true;
  co_return {};
}

Task<Result<>> Table::Spill() {
  NEAP_CO_TRY(co_await Enlarge());
  counter_ = root_.items.size();
  for (const Item& item : std::exchange(root_.items, {})) Index(item);
  co_return {};
}

Task<Result<bool>> Table::EraseLasting(std::string_view key) {
  NEAP_CO_LET(const auto old, co_await Find(key));
  if (!old) co_return false;
  root_.changed = true;
  if (large()) {
    Unindex(key);
    --counter_;
  } else {
    root_.items.erase(std::ranges::find(root_.items, key, &Item::key));
  }
  co_return true;
}

Task<Result<>> Table::ForEach(engine::Contents contents, Visitor visit) {
  if (!large()) {
    std::ignore = std::ranges::all_of(root_.items, visit);
    co_return {};
  }
  if (!counted()) NEAP_CO_TRY(co_await Count());
  std::uint64_t left = size();
  bool wanted = true;
  const auto visit_counted = [&](const Item& item) { return (wanted = visit(item)) && --left > 0; };
  if (left > 0) NEAP_CO_TRY(co_await ScanIndex(0, left, contents, visit_counted));
  if (wanted && left > 0) co_return Incomplete();
  co_return {};
}

Task<Result<>> Table::Recount() {
  if (last_expiry_) co_return co_await RecountCohorts();
  std::uint64_t members = 0;
  NEAP_CO_TRY(co_await ScanIndex(0, UINT64_MAX, engine::Contents::kKeys,
                                 [&](const Item&) { return ++members > 0; }));
  root_.changed = std::exchange(counter_, members) != members;
  co_return {};
}

Task<Result<std::uint64_t>> Table::Scan(std::uint64_t cursor, std::uint64_t count, Visitor visit) {
  constexpr auto kContents = engine::Contents::kKeysAndValues;
  if (large()) co_return co_await ScanIndex(cursor, count, kContents, visit);
  NEAP_CO_TRY(co_await ForEach(kContents, visit));
  co_return 0;
}

Task<Result<std::vector<Item>>> Table::SampleFromAll(std::uint64_t count) {
  Random random(transaction_.Draw());
  std::vector<Item> items;
  std::uint64_t left = size();
  NEAP_CO_TRY(co_await ForEach(engine::Contents::kKeys, [&](const Item& item) {
    if (random.Below(left--) >= count - items.size()) return true;
    items.push_back({arena_.Keep(item.key)});
    return arena_.Pay(2 * sizeof(Item)) && items.size() < count;
  }));
  NEAP_CO_TRY(co_await Pace());
  if (items.size() < count) co_return Incomplete();
  co_return items;
}

// At least half of the members are left over, so few draws are in vain.
Task<Result<std::vector<Item>>> Table::SampleByCursors(std::uint64_t count) {
  constexpr std::size_t kBytesEach = 128;
  const std::uint64_t each = (count + kMostCursors - 1) / kMostCursors;
  Random random(transaction_.Draw());
  std::vector<Item> items;
  std::set<std::string_view> chosen;
  for (std::uint64_t tries = 0; items.size() < count; ++tries) {
    if (tries == 8 * kMostCursors) co_return Incomplete();
    std::vector<std::string> near;
    const auto add = [&](const Item& item) {
      near.emplace_back(item.key);
      return near.size() < each + kSpareSamples;
    };
    for (const std::uint64_t cursor : {RandomCursor(), std::uint64_t{0}}) {
      if (near.size() == each + kSpareSamples) break;
      NEAP_CO_TRY(co_await ScanIndex(cursor, each + kSpareSamples, engine::Contents::kKeys, add));
    }
    if (near.size() < each + kSpareSamples) co_return Incomplete();
    for (std::size_t at = 0; at < each && items.size() < count; ++at) {
      std::swap(near[at], near[at + random.Below(near.size() - at)]);
      if (chosen.contains(near[at])) continue;
      chosen.insert(items.emplace_back(arena_.Keep(near[at])).key);
      arena_.Pay(kBytesEach);
    }
    NEAP_CO_TRY(co_await Pace());
  }
  co_return items;
}

Task<Result<std::vector<Item>>> Table::Sample(std::uint64_t count, engine::Contents contents) {
  if (!counted()) NEAP_CO_TRY(co_await Count());
  count = std::min(count, size());
  std::vector<Item> items(root_.items.begin(), root_.items.end());
  if (large() && count > 0) {
    const bool most = size() <= (2 * count) + (kSpareSamples * std::min(count, kMostCursors)) + 1;
    NEAP_CO_LET(items, co_await (most ? SampleFromAll(count) : SampleByCursors(count)));
  }
  Random random(transaction_.Draw());
  for (std::size_t at = 0; at < count; ++at) {
    std::swap(items[at], items[at + random.Below(items.size() - at)]);
    if (!large() || contents == engine::Contents::kKeys) continue;
    NEAP_CO_LET(auto value, co_await LookUp(items[at].key));
    if (!value) co_return Incomplete();
    items[at].value = value->view();
    arena_.Keep(*std::move(value));
  }
  items.resize(count);
  co_return items;
}

}  // namespace neap::collections
