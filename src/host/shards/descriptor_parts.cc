#include "host/shards/descriptor_parts.h"

#include <algorithm>

namespace neap::host {
namespace {

// Each loop keeps this much of an equal part, so that no other's tenants can shut out all of its.
constexpr std::size_t kKeptShare = 8;

}  // namespace

std::size_t DescriptorParts::RoomOf(std::size_t loop) const {
  const std::size_t kept = std::max<std::size_t>(equal_part() / kKeptShare, 1);
  std::uint64_t taken = 0;
  for (const Counts& other : counts_) {
    if (&other != &counts_[loop]) taken += std::max<std::uint64_t>(other.given - other.gone, kept);
  }
  return std::max<std::size_t>(total_ - std::min<std::uint64_t>(total_, taken), kept);
}

}  // namespace neap::host
