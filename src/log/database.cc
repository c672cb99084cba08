#include "log/database.h"

#include "base/check.h"
#include "files/common.h"

namespace neap::log {

using files::Earlier;

void Database::Place(const Placed& placed, std::optional<Instant> data_from) {
  const std::uint64_t segment = placed.segment;
  if (stretches_.empty() || stretches_.back().segment < segment) stretches_.push_back({segment});
  Stretch& stretch = stretches_.back();
  NEAP_CHECK(stretch.segment == segment);
  stretch.data_from = Earlier(stretch.data_from, data_from);
  in_segments_ = Earlier(in_segments_, data_from);
  if (!placed.extent) return;
  const std::uint64_t gap =
      stretch.extents.empty() ? kNearBytes : placed.extent->offset - stretch.extents.back().end();
  stretch.wiping_bytes += std::min(gap, kNearBytes) + placed.extent->size_bytes;
  stretch.extents.push_back(*placed.extent);
}

void Database::ForgetBefore(std::uint64_t segment) {
  std::erase_if(stretches_, [=](const Stretch& stretch) { return stretch.segment < segment; });
  in_segments_.reset();
  for (const Stretch& stretch : stretches_) in_segments_ = Earlier(in_segments_, stretch.data_from);
}

std::optional<Instant> Database::OldestData() const {
  return Earlier(in_segments_, Earlier(in_checkpoint_, in_replaced_));
}

void Database::OnSummarized(std::optional<Instant> data_from) {
  summarized_ = version_;
  in_replaced_ = Earlier(in_replaced_, std::exchange(in_checkpoint_, data_from));
}

void Database::OnSaved() {
  NEAP_CHECK(checkpointed && saved_ <= summarized_);
  saved_ = summarized_;
  in_replaced_.reset();
}

void Database::OnCheckpointRemoved() { in_checkpoint_ = in_replaced_ = std::nullopt; }

}  // namespace neap::log
