#include "redis/cursors.h"

#include <algorithm>

namespace neap::redis {

std::size_t Cursors::Entry::bytes() const {
  constexpr std::size_t kIndexBytes = 64;
  return sizeof(Entry) + kIndexBytes + bookmark.next_key.size();
}

std::uint64_t Cursors::Draw() {
  // Some JavaScript clients keep a cursor in a double.
  constexpr std::uint64_t kLargestExact = (1ULL << 53) - 1;
  return 1 + runtime_.random().Below(kLargestExact);
}

void Cursors::Save(const std::string& name, Bookmark bookmark, DbId db) {
  const Uptime now = runtime_.Now();
  while (!entries_.empty() && entries_.front().saved + kLifetime < now) Forget(entries_.front());

  Entry entry{db, std::move(bookmark), now};
  const std::size_t bytes = entry.bytes();
  for (auto held = claims_.find(db); held != claims_.end(); held = claims_.find(db)) {
    const std::size_t share = tenancy::FairShare(kMaxBytes, bytes_, held->second.bytes());
    if (held->second.bytes() + bytes <= std::min(kMaxTenantBytes, share)) break;
    Forget(*entries_.get<kByWorth>().lower_bound(std::tie(db)));
  }
  if (!entries_.push_back(std::move(entry)).second) return;
  // The client has been given the cursor, so it is kept even if the account is full.
  tenancy::Claim& claim =
      claims_.try_emplace(db, tenancy::Use::kRequests, shares_.Of(name, db)->account).first->second;
  claim.Resize(claim.bytes() + bytes);
  bytes_ += bytes;
}

std::optional<std::string> Cursors::Use(DbId db, FamilyIndex family, std::uint64_t cursor) {
  auto& by_cursor = entries_.get<kByCursor>();
  const auto found = by_cursor.find(cursor);
  if (found == by_cursor.end() || found->db != db || found->bookmark.family != family) {
    return std::nullopt;
  }
  by_cursor.modify(found, [](Entry& entry) { entry.unused = false; });
  return found->bookmark.next_key;
}

void Cursors::Forget(const Entry& entry) {
  bytes_ -= entry.bytes();
  tenancy::Claim& claim = claims_.at(entry.db);
  claim.Resize(claim.bytes() - entry.bytes());
  if (claim.bytes() == 0) claims_.erase(entry.db);
  entries_.erase(entries_.iterator_to(entry));
}

}  // namespace neap::redis
