#include "engine/trace_weight.h"

#include <algorithm>

#include "engine/traces.h"

namespace neap::engine {
namespace {

// After a split the older runs count only in part, and so do the traces in them.
struct Part {
  RunRef run;
  double own = 1;
};

void AddParts(const Context& context, const LiveSlice& slice, std::vector<Part>& parts) {
  const auto is_shared = [&](const RunRef& run) {
    return slice.foreign_bytes > 0 && context.MayHoldForeignKeys(run->clean_from);
  };
  double shared_bytes = 0;
  for (const RunRef& run : slice.runs) {
    if (is_shared(run)) shared_bytes += static_cast<double>(run->size_bytes());
  }
  const auto foreign_bytes = static_cast<double>(slice.foreign_bytes);
  for (const RunRef& run : slice.runs)
    parts.push_back({run, is_shared(run) ? std::max(1 - (foreign_bytes / shared_bytes), 0.0) : 1});
}

}  // namespace

std::uint64_t TraceWeight::bytes() const {
  std::uint64_t sum = 0;
  for (const Share& share : shares_) {
    if (const RunRef run = share.run.lock(); run && !run->left) sum += share.bytes;
  }
  return sum;
}

Task<> TraceWeight::Update() {
  const FamilyIndex hidden = context_.settings.hidden_family();
  const std::string first_trace{kTraceMark};
  while (hidden < tree_.families() && edits_ != context_.manifest.edits) {
    const std::uint64_t edits = context_.manifest.edits;
    std::vector<Part> runs;
    for (const LiveTopRun& each : tree_.top(hidden)) runs.push_back({each.run});
    for (const SliceRef& slice : tree_.slices(hidden)) AddParts(context_, *slice, runs);

    std::vector<Share> shares;
    for (const auto& [run, own] : runs) {
      if (!run->record().counts.first_expiry || run->damaged()) continue;
      if (!co_await run->Open()) continue;
      const auto offset = co_await run->reader().OffsetOf(first_trace);
      if (const std::optional<std::uint64_t> start = offset.value_or(std::nullopt))
        shares.push_back({run, static_cast<std::uint64_t>(
                                   own * static_cast<double>(run->size_bytes() - *start))});
    }
    shares_ = std::move(shares);
    edits_ = edits;
  }
}

}  // namespace neap::engine
