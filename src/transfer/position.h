// transfer/position.h: how far a live import has got in its source's stream of commands.
//
// It is a key of the hidden family, and changes in the same transaction as the data. So whatever
// happens to the database's replicas, each command applies once.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace neap::transfer {

inline constexpr std::string_view kPositionKey = "f";
// Of the source's numbered databases, each of which becomes a column family.
inline constexpr std::size_t kMostFamilies = 64;

struct Position {
  std::string history;       // The source's replication id.
  std::uint64_t offset = 0;  // The bytes of that history that have been applied.
  std::optional<std::uint32_t> selected;
  std::uint64_t changes = 0;  // Commands so far, but for those that only delete an expired key.
  bool direct = false;        // A primary has reached the source itself.
  bool sealed = false;        // Nothing more will be applied.

  bool operator==(const Position&) const = default;
};

}  // namespace neap::transfer
