#include "table/compaction.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "table/compactor.h"
#include "table/sweep.h"
#include "table/untouched.h"

namespace neap::table {
namespace {

// A slice's runs share this in proportion to their sizes, so that they run dry about as often.
// A window is never less than a section.
constexpr std::size_t kWindowBytes = 512 * kKiB;

using Sweeps = std::vector<std::unique_ptr<Sweep>>;

std::uint64_t SizeBytes(const Sweeps& runs) {
  std::uint64_t bytes = 0;
  for (const auto& run : runs) bytes += run->source().size_bytes();
  return bytes;
}

Result<> CheckPlan(const Plan& plan, std::size_t slices) {
  if (plan.kind > Plan::Kind::kRewrite || plan.compression > Compression::kZstd) {
    return Fail(ErrorKind::kInvalid, "a job is of a kind, or has a compression, that is unknown");
  }
  if (plan.slice_bytes == 0) return Fail(ErrorKind::kInvalid, "a job has a slice size of zero");
  if (slices == 0 || (plan.kind == Plan::Kind::kMerge && slices > 1)) {
    return Fail(ErrorKind::kInvalid, "a job cannot have {} slices", slices);
  }
  return {};
}

Result<> CheckOrder(const std::vector<Sweeps>& slices) {
  std::optional<std::string_view> earlier;  // The greatest key of the slices before.
  for (const Sweeps& runs : slices) {
    std::optional<std::string_view> greatest = earlier;
    for (const auto& run : runs) {
      if (!run->outline().has_entries()) continue;
      const Summary& summary = run->outline().summary;
      if (earlier && summary.first_key <= *earlier) {
        return Fail(ErrorKind::kInvalid, "a job's slices overlap, or are out of order");
      }
      greatest = std::max<std::string_view>(greatest.value_or(""), summary.last_key);
    }
    earlier = greatest;
  }
  return {};
}

Task<Result<>> CompactSlice(io::Runtime& runtime, const Plan& plan,
                            const std::shared_ptr<Compactor>& compactor, const Sweeps& runs,
                            Outlet& outlet) {
  const std::uint64_t windows = 1 + (SizeBytes(runs) / kWindowBytes);
  for (const auto& run : runs) {
    run->Start(1 + (run->source().size_bytes() / windows), UntouchedSections(plan, *run, runs));
  }
  Cursor& merge = compactor->merge();
  do {
    if (merge.blocked()) NEAP_CO_TRY(co_await merge.Load());
    const Uptime began = runtime.Now();
    auto pieces = co_await io::Offload(runtime, [compactor] { return compactor->Step(); });
    outlet.OnComputed(runtime.Now() - began);
    for (Piece& piece : pieces) NEAP_CO_TRY(co_await outlet.Write(std::move(piece)));
  } while (!merge.done());
  for (const auto& run : runs) NEAP_CO_TRY(co_await run->Finish());
  co_return {};
}

}  // namespace

Task<Result<>> Compact(io::Runtime& runtime, Plan plan, std::vector<std::vector<Input>> slices,
                       Outlet& outlet) {
  NEAP_CO_TRY(CheckPlan(plan, slices.size()));
  const auto pace = [&outlet](std::size_t bytes) { return outlet.Pace(bytes); };
  std::vector<Sweeps> sweeps;
  std::vector<Task<Result<>>> opening;
  std::uint64_t input_bytes = 0;
  for (const std::vector<Input>& inputs : slices) {
    Sweeps& runs = sweeps.emplace_back();
    for (const Input& input : inputs) {
      runs.push_back(std::make_unique<Sweep>(input.source, input.checksum, input.skimmer, pace));
      opening.push_back(runs.back()->Open());
    }
    input_bytes += SizeBytes(runs);
  }
  NEAP_CO_TRY(co_await AllSucceed(std::move(opening)));
  NEAP_CO_TRY(CheckOrder(sweeps));

  const auto compactor = std::make_shared<Compactor>(plan, input_bytes, outlet.takes_patches());
  for (const Sweeps& runs : sweeps) {
    compactor->Begin(runs, &runs == &sweeps.back());
    NEAP_CO_TRY(co_await CompactSlice(runtime, plan, compactor, runs, outlet));
  }
  co_return {};
}

}  // namespace neap::table
