// base/stretch.h: which of a host's shards owns a database.
//
// Ids are random, and each shard has an equal stretch of them. So hosts with n and m shards have at
// most n + m - 1 pairs of shards that share a database, and n if they are alike.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace neap {

inline constexpr std::uint32_t kMostShards = 256;

[[nodiscard]] constexpr std::uint32_t ShardOf(DbId id, std::uint32_t count) {
  return static_cast<std::uint32_t>(((static_cast<std::uint64_t>(id) >> 32) * count) >> 32);
}

struct Stretch {
  // The last index is for a loop that owns no database.
  [[nodiscard]] constexpr bool empty() const { return index == count; }
  [[nodiscard]] constexpr bool Owns(DbId id) const { return ShardOf(id, count) == index; }
  // The least id that it owns, unless it is empty.
  [[nodiscard]] constexpr DbId first() const {
    return DbId{(((std::uint64_t{index} << 32) + count - 1) / count) << 32};
  }

  std::uint32_t index = 0;
  std::uint32_t count = 1;
};

}  // namespace neap
