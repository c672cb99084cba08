#include "load/fleet.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

#include "base/random.h"

namespace neap::load {

std::vector<Stripe> Stripes(const Shape& shape) {
  std::vector<double> sizes(shape.tenants);
  for (std::size_t i = 0; i < sizes.size(); ++i) sizes[i] = std::pow(i + 1, -shape.skew);
  const double total = std::accumulate(sizes.begin(), sizes.end(), 0.0);
  const std::size_t least = shape.tenants * shape.families;
  const std::size_t extra = std::max(shape.connections, least) - least;
  const std::uint64_t all_keys = shape.bytes / shape.value_bytes;

  std::vector<Stripe> stripes;
  std::uint64_t next_key = 0;
  double shares_so_far = 0;
  for (std::size_t tenant = 0; tenant < shape.tenants; ++tenant) {
    shares_so_far += sizes[tenant] / total;
    // Rounding the running total makes the counts add up.
    const std::size_t count =
        ((tenant + 1) * shape.families) + std::llround(shares_so_far * extra) - stripes.size();
    const double share = sizes[tenant] / total / count;
    const std::uint64_t keys = std::max(std::llround(share * all_keys), 1LL);
    for (std::size_t i = 0; i < count; ++i, next_key += keys) {
      stripes.push_back({shape.first_tenant + tenant, i % shape.families, next_key, keys, share,
                         tenant >= (shape.tenants + 1) / 2});
      if (!shape.interleave) continue;
      stripes.back().first_key = next_key - (i * keys) + i;
      stripes.back().step = count;
    }
  }
  return stripes;
}

std::string TenantName(std::size_t tenant) { return fmt::format("tenant-{}", tenant); }

std::string KeyName(std::uint64_t key) { return fmt::format("key:{:012}", key); }

std::string Value(const Shape& shape, std::uint64_t key, Version version) {
  std::string value(shape.value_bytes, '\0');
  std::memcpy(value.data(), &version, sizeof(version));
  Random random(Random(Random(shape.seed).Next() + key).Next() + version);
  const std::size_t half = (value.size() + 1) / 2;
  for (std::size_t at = sizeof(version); at < half; at += sizeof(std::uint64_t)) {
    const std::uint64_t word = random.Next();
    std::memcpy(&value[at], &word, sizeof(word));
  }
  std::memcpy(&value[half], value.data(), value.size() - half);
  return value;
}

std::optional<Version> VersionOf(const Shape& shape, std::uint64_t key, std::string_view value) {
  if (value.size() != shape.value_bytes) return std::nullopt;
  Version version = 0;
  std::memcpy(&version, value.data(), sizeof(version));
  if (version == 0 || value != Value(shape, key, version)) return std::nullopt;
  return version;
}

Marker MarkerOf(std::string_view value) {
  // Away from the version, where a match with some other value could run on into it.
  Marker marker = 0;
  std::memcpy(&marker, &value[(value.size() / 2) - sizeof(marker)], sizeof(marker));
  return marker;
}

}  // namespace neap::load
