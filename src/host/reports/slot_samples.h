// host/reports/slot_samples.h: finds a partition's busiest slot, by counting its commands for a
// moment.
//
// Nothing is counted while nobody asks. See journal/info.md.
#pragma once

#include <map>
#include <memory>

#include "base/ids.h"
#include "redis/slot_counts.h"
#include "rpc/channel.h"

namespace neap::host {

struct SlotSample {
  std::uint64_t commands = 0;  // That named a key. Zero if this host does not lead the partition.
  HashSlot busiest = 0;
  std::uint64_t commands_of_busiest = 0;
};

// From format 6.
struct SampleSlots {
  static constexpr rpc::Type kType = 95;
  using Reply = SlotSample;
  DbId id{};
};

class SlotSamples {
 public:
  explicit SlotSamples(io::Runtime& runtime) : runtime_(runtime) {}

  void Serve(rpc::Handlers& handlers);
  // Null unless that partition is being sampled. A visiting desk may call it.
  [[nodiscard]] std::shared_ptr<redis::SlotCounts> Find(DbId id) const {
    const auto found = counts_.find(id);
    return found == counts_.end() ? nullptr : found->second.lock();
  }

 private:
  Task<Result<SlotSample>> Take(DbId id);

  io::Runtime& runtime_;
  std::map<DbId, std::weak_ptr<redis::SlotCounts>> counts_;
};

}  // namespace neap::host
