// load/fleet.h: a made-up fleet of tenants, and their keys and values. All follow from its shape.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace neap::load {

struct Shape {
  std::size_t tenants = 200;
  std::size_t first_tenant = 0;  // Lets two fleets share a cluster.
  std::size_t families = 1;
  std::uint64_t bytes = 60 * kMiB;  // Of all the values.
  std::size_t value_bytes = 200;    // At least kLeastValueBytes.
  // The n-th tenant's size and traffic go as 1 / n^skew.
  double skew = 1;
  // Each family of each tenant has one. Any beyond those go to the tenants by size.
  std::size_t connections = 0;
  std::uint64_t seed = 1;
  // A tenant's connections take its keys in turn, so that together they fill it in order.
  bool interleave = false;
};

inline constexpr std::size_t kLeastValueBytes = 32;

// The keys that one connection has to itself, so that it knows what each read must return.
struct Stripe {
  std::size_t tenant = 0;
  std::size_t family = 0;
  std::uint64_t first_key = 0;
  std::uint64_t keys = 0;
  double share = 0;        // Of the fleet's traffic.
  bool quiet = false;      // Its tenant is in the smaller half.
  std::uint64_t step = 1;  // From each of its keys to the next.

  [[nodiscard]] std::uint64_t Key(std::uint64_t index) const { return first_key + (index * step); }
};

[[nodiscard]] std::vector<Stripe> Stripes(const Shape& shape);
[[nodiscard]] std::string TenantName(std::size_t tenant);

// Counts the writes to a key. Zero stands for no value.
using Version = std::uint32_t;

// Keys are numbered across the fleet, so that tenants can also share a server that has no tenants.
[[nodiscard]] std::string KeyName(std::uint64_t key);

// The version, some random bytes, and those again: it compresses about 2:1.
[[nodiscard]] std::string Value(const Shape& shape, std::uint64_t key, Version version);
// Absent unless every byte is right for some version of the key.
[[nodiscard]] std::optional<Version> VersionOf(const Shape& shape, std::uint64_t key,
                                               std::string_view value);

// Eight bytes of one value, and of no other. LZ4 stores them as they are.
using Marker = std::uint64_t;
[[nodiscard]] Marker MarkerOf(std::string_view value);

}  // namespace neap::load
