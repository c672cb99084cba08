// host/reports/usage_api.h: what hosts tell of their tenants' traffic and usage. It is from format
// 6, but for HandOverSheets.
#pragma once

#include <compare>
#include <string>
#include <vector>

#include "rpc/channel.h"
#include "tenancy/traffic.h"

namespace neap::host {

// A partition's name is its database's, a colon, and its number.
[[nodiscard]] inline std::string_view TenantName(std::string_view name) {
  return name.substr(0, name.find(':'));
}

struct NamedTraffic {
  std::string name;
  std::uint64_t connections = 0;
  tenancy::Traffic traffic;
};

struct TrafficReport {
  Duration elapsed{};
  NamedTraffic all;
  std::vector<NamedTraffic> busiest;
};

// The host answers once it has watched for that long.
struct WatchTraffic {
  static constexpr rpc::Type kType = 130;
  static constexpr Duration kLongest = 1min;
  using Reply = TrafficReport;
  Duration time{};
  std::uint32_t most_tenants = 0;
};

// In UTC, since 1970.
using Day = std::uint64_t;

[[nodiscard]] inline Day DayOf(Instant time) {
  return std::max(time, Instant{}).time_since_epoch() / 24h;
}

// A *sheet* has what one process of one host has counted on one day. Each version has all that the
// one before had, so copies need never be added to each other. See docs/formats/usage.md.
struct SheetId {
  [[nodiscard]] SheetId Unversioned() const { return {day, author, number}; }

  Day day = 0;
  std::uint64_t author = 0;  // The checksum of the host's name.
  std::uint64_t number = 0;  // Random.
  std::uint64_t version = 0;

  auto operator<=>(const SheetId&) const = default;
};

struct UsageRow {
  DbId id{};
  std::string name;
  tenancy::BilledUsage usage;
};

struct Sheet {
  [[nodiscard]] static Sheet Of(SheetId id, Bytes rows);
  [[nodiscard]] bool sound() const { return Of(id, rows).checksum == checksum; }

  SheetId id;
  Bytes rows;  // End to end.
  std::uint64_t checksum = 0;
};

// How many hosts keep each sheet.
inline constexpr std::size_t kSheetCopies = 3;

struct ListSheets {
  static constexpr rpc::Type kType = 131;
  using Reply = std::vector<SheetId>;
  // For an operator, the host first brings its own up to date, and also lists damaged ones.
  // Otherwise it lists only what is on its disk.
  bool for_operator = false;
};

// The host's version of it, whichever that is.
struct ReadSheet {
  static constexpr rpc::Type kType = 132;
  using Reply = Sheet;
  SheetId id;
};

struct KeepSheet {
  static constexpr rpc::Type kType = 133;
  using Reply = rpc::Done;
  Sheet sheet;
};

// To a host that is draining. It answers once all of its sheets are on the disks of those that
// stay.
struct HandOverSheets {
  static constexpr rpc::Type kType = 134;
  using Reply = rpc::Done;
};

}  // namespace neap::host
