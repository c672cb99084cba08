#include "host/reports/slot_samples.h"

namespace neap::host {
namespace {

// A script counts as one command, and a partition may be hot from a few dozen a second.
constexpr Duration kSampleTime = 1s;

}  // namespace

void SlotSamples::Serve(rpc::Handlers& handlers) {
  handlers.On<SampleSlots>([this](rpc::Channel&, SampleSlots request) { return Take(request.id); });
}

Task<Result<SlotSample>> SlotSamples::Take(DbId id) {
  std::erase_if(counts_, [](const auto& each) { return each.second.expired(); });
  std::shared_ptr<redis::SlotCounts> counts = Find(id);
  // With make_shared, the weak pointer would keep the memory.
  if (!counts) counts_[id] = counts = std::make_unique<redis::SlotCounts>();
  co_await io::Sleep(runtime_, kSampleTime);

  SlotSample sample;
  for (HashSlot slot = 0; slot != kHashSlots; ++slot) {
    sample.commands += counts->Of(slot);
    if (counts->Of(slot) > counts->Of(sample.busiest)) sample.busiest = slot;
  }
  sample.commands_of_busiest = counts->Of(sample.busiest);
  co_return sample;
}

}  // namespace neap::host
