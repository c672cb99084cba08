// engine/settings.h: what an operator chooses for one database.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "schedule/identity.h"

namespace neap::engine {

// No family of a tenant's can have this name.
inline constexpr std::string_view kHiddenFamilyName = "(members)";

// Only `families` is fixed. The rest may change while the database runs.
struct Settings {
  // After the tenant's own families comes one that it can't select. See engine/members.h.
  [[nodiscard]] FamilyIndex hidden_family() const {
    return static_cast<FamilyIndex>(families.size());
  }
  [[nodiscard]] std::size_t all_families() const { return families.size() + 1; }
  [[nodiscard]] std::string_view FamilyName(FamilyIndex family) const {
    return family < families.size() ? families[family] : kHiddenFamilyName;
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

  bool operator==(const Settings&) const = default;
};

}  // namespace neap::engine
