#include "engine/changes.h"

#include <algorithm>
#include <utility>

namespace neap::engine {
namespace {

constexpr std::size_t kNodeBytes = 128;
constexpr std::size_t kEntryCost = 32;

}  // namespace

void Changes::OnWrites(const Bytes& writes, const Memtable& memtable) {
  logged_.push_back(writes);
  any_ = true;
  const FamilyKeys* const keys = memtable.keys(family_);
  if (keys == nullptr || keys->buffer_bytes() == 0) return;
  for (std::string_view rest = writes.view(); !rest.empty();) {
    const Write write = TakeWrite(rest);
    if (!write.patches || write.family != family_ || !query_.range.Contains(write.entry.key)) {
      continue;
    }
    // Only a key's latest is kept, or each small patch would keep a copy of a large value.
    const auto [place, fresh] = patched_.try_emplace(write.entry.key, logged_.size());
    if (!fresh) logged_[std::exchange(place->second, logged_.size())] = {};
    logged_.push_back(memtable.Patched(family_, write.entry.key));
  }
}

Task<Result<>> Changes::Absorb(std::optional<std::string> reached) {
  if (!reached) reached = query_.range.end;
  const table::KeyRange listed{query_.range.start, std::move(reached)};
  const std::vector<Bytes> logged = std::exchange(logged_, {});
  patched_.clear();
  for (const Bytes& writes : logged) {
    for (std::string_view rest = writes.view(); !rest.empty();) {
      if (meter_.ShouldRest()) co_await meter_.Rest();
      const std::size_t bytes = Note(TakeWrite(rest), listed);
      meter_.Spend(kEntryCost + bytes);
      if (!meter_.Take(bytes)) co_return Meter::Starved();
    }
  }
  co_return {};
}

std::size_t Changes::Note(const Write& write, const table::KeyRange& listed) {
  const table::Entry& entry = write.entry;
  if (write.family != family_ || write.patches) return 0;
  if (write.deletes_range) {
    table::KeyRange range{std::string(entry.key), listed.end};
    if (write.end && listed.EndsAfter(*write.end)) range.end = *write.end;
    if (range.empty()) return 0;
    keys_.erase(keys_.lower_bound(range.start),
                range.end ? keys_.lower_bound(*range.end) : keys_.end());
    const std::size_t bytes = kNodeBytes + range.start.size() + (range.end ? range.end->size() : 0);
    deleted_.Add(std::move(range));
    return bytes;
  }
  if (!listed.Contains(entry.key) || (query_.wants && !query_.wants(entry.key))) return 0;
  const std::string_view value = query_.contents == table::Contents::kKeys ? "" : entry.value;
  const auto [change, fresh] = keys_.try_emplace(std::string(entry.key));
  const std::size_t held = change->second.value.size();
  change->second = {std::string(value), entry.expiry, entry.tombstone || !query_.Lists(entry)};
  return (fresh ? kNodeBytes + entry.key.size() : 0) + value.size() - std::min(held, value.size());
}

Task<Result<Listing>> Changes::Apply(Listing listing, Alive alive) {
  Listing applied;
  Listing::Piece piece;
  const auto add = [&](const table::Entry& entry) {
    if (entry.tombstone || applied.size + piece.size() == query_.limit) return;
    if (alive(entry.expiry)) piece.Add(entry);
  };
  auto next = keys_.begin();
  const auto add_change = [&] {
    const auto& [key, change] = *next++;
    add({key, change.value, change.expiry, change.tombstone});
  };

  listing.pieces.emplace_back();  // For the changes that come after every key that was listed.
  for (Listing::Piece& old : listing.pieces) {
    if (meter_.ShouldRest()) co_await meter_.Rest();
    old.ForEach([&](const table::Entry& entry) {
      while (next != keys_.end() && next->first < entry.key) add_change();
      const bool changed = next != keys_.end() && next->first == entry.key;
      if (!changed && !deleted_.Covers(entry.key)) add(entry);
    });
    while (old.size() == 0 && next != keys_.end()) add_change();
    meter_.Spend(piece.size_bytes() + old.size() * kEntryCost);
    if (old.size() > 0) meter_.Give(std::exchange(old, {}).memory_bytes());
    if (!meter_.Take(piece.memory_bytes())) co_return Meter::Starved();
    applied.Add(std::exchange(piece, {}));
  }
  co_return applied;
}

}  // namespace neap::engine
