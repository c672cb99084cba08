// host/shards/memory_parts.h: divides one of a host's budgets among its shards, by demand. No I/O.
//
// Equal parts would leave a large tenant a fraction of the memory on a host that is otherwise idle.
#pragma once

#include <cstddef>
#include <vector>

namespace neap::host {

// They begin equal, and never add up to more than the total.
class MemoryParts {
 public:
  MemoryParts(std::size_t total_bytes, std::size_t shards)
      : total_bytes_(total_bytes), parts_(shards, total_bytes / shards) {}

  // One step towards a division in which those that want more than they get all get the same. None
  // gives up much at once, since freeing memory holds up its loop.
  void Review(const std::vector<std::size_t>& wanted_bytes);
  [[nodiscard]] std::size_t of(std::size_t shard) const { return parts_[shard]; }

 private:
  [[nodiscard]] std::vector<std::size_t> Aim(std::vector<std::size_t> wanted_bytes) const;

  std::size_t total_bytes_;
  std::vector<std::size_t> parts_;
};

}  // namespace neap::host
