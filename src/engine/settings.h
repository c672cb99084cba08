// engine/settings.h: what an operator chooses for one database.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/slots.h"
#include "base/time.h"
#include "schedule/identity.h"
#include "table/entry.h"

namespace neap::engine {

// No family of a tenant's can have this name.
inline constexpr std::string_view kHiddenFamilyName = "(members)";

// How long a family's keys may live from when they are written. Zero means no limit.
struct Retention {
  static constexpr std::size_t kFieldsInV3 = 2;

  [[nodiscard]] bool has_ttl() const { return default_ttl > 0s || max_ttl > 0s; }
  // The expiry that is stored for a key that is written at `now` with this one.
  [[nodiscard]] std::optional<table::Expiry> Bound(std::optional<table::Expiry> expiry,
                                                   table::Expiry now) const {
    const auto after = [&](Duration ttl) {
      return now + std::chrono::ceil<std::chrono::milliseconds>(ttl);
    };
    if (!expiry && default_ttl > 0s) expiry = after(default_ttl);
    if (max_ttl > 0s && (!expiry || *expiry > after(max_ttl))) expiry = after(max_ttl);
    return expiry;
  }

  Duration default_ttl{};
  Duration max_ttl{};
  // An operator's word on whose the expiries are that do not say, in a family that may have some
  // from before format 3. Once it is kFamily, each new one that is the tenant's own says so.
  table::ExpiryOwner old_expiries = table::ExpiryOwner::kUnsaid;

  bool operator==(const Retention&) const = default;
};

// All of it may change while the database runs, but `families` only grows. An engine has the
// families that there were when it was made.
struct Settings {
  static constexpr std::size_t kFieldsInV1 = 8;
  static constexpr std::size_t kFieldsInV5 = 10;

  // After the families that the database began with comes one that a tenant can't select: see
  // engine/members.h. Those added later follow it, so their indexes are one more than SELECT's.
  [[nodiscard]] FamilyIndex hidden_family() const {
    return static_cast<FamilyIndex>(families.size() -
                                    std::min<std::size_t>(added_families, families.size()));
  }
  [[nodiscard]] std::size_t all_families() const { return families.size() + 1; }
  [[nodiscard]] std::string_view FamilyName(FamilyIndex family) const {
    if (family == hidden_family()) return kHiddenFamilyName;
    return families[family < hidden_family() ? family : family - 1];
  }
  [[nodiscard]] Retention RetentionOf(std::string_view family) const {
    const auto number =
        static_cast<std::size_t>(std::ranges::find(families, family) - families.begin());
    return number < retention.size() ? retention[number] : Retention{};
  }
  // Whether an expiry that is stored with this mark came from the family's TTL.
  [[nodiscard]] bool IsFamilys(FamilyIndex family, table::ExpiryOwner stored) const {
    if (stored == table::ExpiryOwner::kUnsaid && !retention.empty())
      stored = RetentionOf(FamilyName(family)).old_expiries;
    return stored == table::ExpiryOwner::kFamily;
  }

  std::vector<std::string> families;
  schedule::Identity identity;
  Duration interval = std::chrono::days(7);
  std::uint64_t slice_bytes = kGiB;
  Compression compression = Compression::kLz4;
  // An erasure request: slices last purged before this are due now.
  Instant purge_before{};
  // Zero means no limit.
  std::uint64_t max_bytes = 0;
  std::uint64_t max_operations_per_s = 0;
  std::uint32_t added_families = 0;
  std::vector<Retention> retention;  // In the order of `families`. It may be shorter.
  // The slots that a partition began with, less those that are safe in a child of its. It owns
  // those in its manifest, once that has any.
  std::optional<SlotSet> first_slots;

  bool operator==(const Settings&) const = default;
};

}  // namespace neap::engine
