#include "redis/cursors.h"

#include <algorithm>

#include "base/checksum.h"

namespace neap::redis {
namespace {

constexpr std::uint64_t kHostTags = 1024;

std::uint64_t TagOf(std::string_view host) { return Checksum(host) % kHostTags; }

}  // namespace

Cursors::Cursors(io::Runtime& runtime, tenancy::Shares& shares, std::string_view host)
    : runtime_(runtime), shares_(shares), host_tag_(TagOf(host)) {}

bool Cursors::MayHaveDrawn(std::string_view host, std::uint64_t cursor) {
  return cursor % kHostTags == TagOf(host);
}

std::size_t Cursors::Entry::bytes() const {
  constexpr std::size_t kIndexBytes = 64;
  return sizeof(Entry) + kIndexBytes + bookmark.next_key.size() +
         (bookmark.slots ? bookmark.slots->ranges.size() * sizeof(SlotRange) : 0);
}

std::uint64_t Cursors::Draw() {
  // Some JavaScript clients keep a cursor in a double.
  constexpr std::uint64_t kLargestExact = (1ULL << 53) - 1;
  return ((1 + runtime_.random().Below(kLargestExact / kHostTags)) * kHostTags) + host_tag_;
}

void Cursors::Save(DbId tenant, Bookmark bookmark) {
  const std::shared_ptr<tenancy::Share> owner = shares_.Find(tenant);
  if (!owner || entries_.get<kByCursor>().contains(bookmark.cursor)) return;
  if (bookmark.previous != 0) std::ignore = Use(tenant, bookmark.family, bookmark.previous);
  const Uptime now = runtime_.Now();
  while (!entries_.empty() && entries_.front().saved + kLifetime < now) Forget(entries_.front());

  Entry entry{tenant, std::move(bookmark), now};
  const std::size_t bytes = entry.bytes();
  for (auto held = claims_.find(tenant); held != claims_.end(); held = claims_.find(tenant)) {
    const std::size_t share = tenancy::FairShare(kMaxBytes, bytes_, held->second.bytes());
    if (held->second.bytes() + bytes <= std::min(kMaxTenantBytes, share)) break;
    Forget(*entries_.get<kByWorth>().lower_bound(std::tie(tenant)));
  }
  entries_.push_back(std::move(entry));
  // The client has been given the cursor, so it is kept even if the account is full.
  tenancy::Claim& claim =
      claims_.try_emplace(tenant, tenancy::Use::kRequests, owner->account).first->second;
  claim.Resize(claim.bytes() + bytes);
  bytes_ += bytes;
}

std::optional<Bookmark> Cursors::Use(DbId tenant, FamilyIndex family, std::uint64_t cursor) {
  auto& by_cursor = entries_.get<kByCursor>();
  const auto found = by_cursor.find(cursor);
  if (found == by_cursor.end() || found->tenant != tenant || found->bookmark.family != family) {
    return std::nullopt;
  }
  by_cursor.modify(found, [](Entry& entry) { entry.unused = false; });
  return found->bookmark;
}

void Cursors::Forget(const Entry& entry) {
  bytes_ -= entry.bytes();
  tenancy::Claim& claim = claims_.at(entry.tenant);
  claim.Resize(claim.bytes() - entry.bytes());
  if (claim.bytes() == 0) claims_.erase(entry.tenant);
  entries_.erase(entries_.iterator_to(entry));
}

}  // namespace neap::redis
