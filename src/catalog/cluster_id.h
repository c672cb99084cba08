// catalog/cluster_id.h: what tells one cluster from another.
//
// It follows from the credentials, so a node knows it with the catalog down or lost. Replacing them
// gives the cluster a new id, and the catalog remembers each that it has had.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>

namespace neap::catalog {

enum class ClusterId : std::uint64_t {};

[[nodiscard]] inline std::string ToString(ClusterId id) {
  return fmt::format("{:016x}", static_cast<std::uint64_t>(id));
}

}  // namespace neap::catalog
