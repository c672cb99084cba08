#include "engine/trace_weight.h"

#include "engine/traces.h"

namespace neap::engine {

std::uint64_t TraceWeight::bytes() const {
  std::uint64_t sum = 0;
  for (const Share& share : shares_) {
    if (const RunRef run = share.run.lock(); run && !run->left) sum += share.bytes;
  }
  // After a split the files count only in part, and so do the traces in them.
  if (tree_.own_bytes() == tree_.size_bytes()) return sum;
  return static_cast<std::uint64_t>(static_cast<double>(sum) *
                                    static_cast<double>(tree_.own_bytes()) /
                                    static_cast<double>(tree_.size_bytes()));
}

Task<> TraceWeight::Update() {
  const FamilyIndex hidden = context_.settings.hidden_family();
  const std::string first_trace{kTraceMark};
  while (hidden < tree_.families() && edits_ != context_.manifest.edits) {
    const std::uint64_t edits = context_.manifest.edits;
    Runs runs;
    for (const LiveTopRun& each : tree_.top(hidden)) runs.push_back(each.run);
    for (const SliceRef& slice : tree_.slices(hidden))
      runs.insert(runs.end(), slice->runs.begin(), slice->runs.end());

    std::vector<Share> shares;
    for (const RunRef& run : runs) {
      if (!run->record().counts.first_expiry || run->damaged()) continue;
      if (!co_await run->Open()) continue;
      const auto offset = co_await run->reader().OffsetOf(first_trace);
      if (const std::optional<std::uint64_t> start = offset.value_or(std::nullopt))
        shares.push_back({run, run->size_bytes() - *start});
    }
    shares_ = std::move(shares);
    edits_ = edits;
  }
}

}  // namespace neap::engine
