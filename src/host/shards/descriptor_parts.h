// host/shards/descriptor_parts.h: divides the descriptors that a host has for tenants among its
// loops. No I/O.
//
// All of a tenant's connections are on one shard, so equal parts would leave it a fraction of them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace neap::host {

// A connection counts from when a loop is given it until word comes that it has gone. So while
// each keeps within its room, they never pass the total.
class DescriptorParts {
 public:
  DescriptorParts(std::size_t total, std::size_t loops) : total_(total), counts_(loops) {}

  // How many the loop may have in all: what the others neither hold nor keep in reserve.
  [[nodiscard]] std::size_t RoomOf(std::size_t loop) const;
  [[nodiscard]] std::size_t equal_part() const { return total_ / counts_.size(); }
  void OnGiven(std::size_t loop) { ++counts_[loop].given; }
  // Of all that it has ever been given.
  void SetGone(std::size_t loop, std::uint64_t gone) { counts_[loop].gone = gone; }
  void SetHeld(std::size_t loop, std::size_t held) { counts_[loop] = {.given = held}; }

 private:
  struct Counts {
    std::uint64_t given = 0;
    std::uint64_t gone = 0;
  };

  std::size_t total_;
  std::vector<Counts> counts_;
};

}  // namespace neap::host
