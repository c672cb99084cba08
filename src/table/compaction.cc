#include "table/compaction.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <string_view>
#include <utility>

#include "table/compactor.h"
#include "table/styling.h"
#include "table/sweep.h"
#include "table/untouched.h"

namespace neap::table {
namespace {

// A worker holds three windows of each run, and these have all of their bytes.
constexpr std::size_t kWholeWindowBytes = 512 * kKiB;
// One window of each run has this many pieces in all, if only its keys travel.
constexpr double kSkimmedPieces = 1.5;
constexpr double kUsualSkeletonBytes = 24;  // Of an entry.
// Of large sections, over all of them.
constexpr std::size_t kLargeAheadBytes = 12 * kMiB;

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
  const auto [least, most] = std::minmax(plan.piece_bytes, plan.message_bytes);
  if (plan.format < kOldestLiveFormat || plan.format > kNewestFormat ||
      least < Plan::kLeastPieceBytes || most > Plan::kMostPieceBytes) {
    return Fail(ErrorKind::kInvalid, "a job has a format, or a size of piece, that is unknown");
  }
  if (plan.slots && (plan.kind != Plan::Kind::kRewrite || !plan.slots->Sound())) {
    return Fail(ErrorKind::kInvalid, "a job has slots that no rewrite could keep");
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

Task<Result<Style>> StyleFor(io::Runtime& runtime, const Plan& plan,
                             const std::vector<Sweeps>& slices) {
  Sweep* largest = nullptr;
  std::uint64_t largest_bytes = 0;
  for (const Sweeps& runs : slices) {
    for (const auto& run : runs) {
      if (run->source().size_bytes() <= largest_bytes) continue;
      largest = run.get();
      largest_bytes = run->source().size_bytes();
    }
  }
  if (largest == nullptr) co_return Style{plan.compression};
  const Style& present = largest->outline().style;
  if (present.compression == plan.compression &&
      largest_bytes < LeastRestyledBytes(plan.slice_bytes)) {
    co_return present;
  }
  NEAP_CO_LET(auto sample, co_await largest->TakeSample(kSampleBlocks));
  const std::uint64_t file_bytes = std::min(largest_bytes, plan.slice_bytes);
  co_return co_await io::Offload(runtime, [=, sample = std::move(sample)] {
    return ChooseStyle(sample, plan.compression, present, file_bytes);
  });
}

// A job stops whenever a window runs dry. For the memory, that is rarest if windows go by the
// square root of their runs' sizes. A window is never less than a section.
std::size_t WindowBytes(const Plan& plan, const Sweep& run, const Sweeps& runs, Depth depth) {
  const auto size = static_cast<double>(run.source().size_bytes());
  double roots = 0;
  for (const auto& other : runs) roots += std::sqrt(other->source().size_bytes());
  const double share = std::sqrt(size) / roots;
  if (depth == Depth::kAll) {
    return share * std::min({plan.piece_bytes, plan.message_bytes, kWholeWindowBytes});
  }
  const double skeletons = 1 + (kUsualSkeletonBytes * run.outline().summary.counts.entries);
  return std::min(std::min(kSkimmedPieces * share, 1.0) * plan.piece_bytes,
                  size / skeletons * plan.message_bytes);
}

Result<> StartSweeps(const Plan& plan, const Style& style, const Sweeps& runs,
                     std::size_t& spare_bytes) {
  for (const auto& run : runs) {
    const bool lends = !plan.whole_files && style.Takes(run->outline().style);
    const Depth touched = lends && style.loose() ? Depth::kKeys : Depth::kAll;
    std::vector<Depth> depths(run->sections().size(), touched);
    if (lends && !plan.Converts(run->outline().small_blocks)) {
      std::ranges::transform(UntouchedSections(plan, *run, runs), depths.begin(),
                             [&](bool untouched) { return untouched ? Depth::kIndex : touched; });
    }
    NEAP_TRY(run->Start(WindowBytes(plan, *run, runs, touched), depths, spare_bytes));
  }
  return {};
}

Task<Result<>> CompactSlice(io::Runtime& runtime, const std::shared_ptr<Compactor>& compactor,
                            const Sweeps& runs, Outlet& outlet) {
  Cursor& merge = compactor->merge();
  do {
    if (merge.blocked()) NEAP_CO_TRY(co_await merge.Load());
    const Uptime began = runtime.Now();
    auto pieces = co_await io::Offload(runtime, [compactor] { return compactor->Step(); });
    outlet.OnComputed(runtime.Now() - began);
    for (Piece& piece : pieces) NEAP_CO_TRY(co_await outlet.Write(std::move(piece)));
    if (compactor->awaits_symbols()) {
      NEAP_CO_LET(const SymbolSet used, co_await outlet.TakeFoundSymbols());
      NEAP_CO_TRY(co_await outlet.Write(compactor->EndOutput(used)));
    }
  } while (!merge.done());
  for (const auto& run : runs) NEAP_CO_TRY(co_await run->Finish());
  co_return {};
}

}  // namespace

Task<Result<>> Compact(io::Runtime& runtime, Plan plan, std::vector<std::vector<Input>> slices,
                       Outlet& outlet, std::size_t full_root_bytes) {
  NEAP_CO_TRY(CheckPlan(plan, slices.size()));
  const auto pace = [&outlet](std::size_t bytes) { return outlet.Pace(bytes); };
  std::deque<Skimmer> skimmers;
  std::vector<Sweeps> sweeps;
  std::vector<Task<Result<>>> opening;
  std::uint64_t input_bytes = 0;
  for (const std::vector<Input>& inputs : slices) {
    Sweeps& runs = sweeps.emplace_back();
    for (const Input& input : inputs) {
      Skim skim = input.skim;
      if (!skim) {
        skim = std::bind_front(&Skimmer::Next,
                               &skimmers.emplace_back(runtime, input.source, input.checksum));
      }
      runs.push_back(std::make_unique<Sweep>(input.source, std::move(skim), pace));
      opening.push_back(runs.back()->Open());
    }
    input_bytes += SizeBytes(runs);
  }
  NEAP_CO_TRY(co_await AllSucceed(std::move(opening)));
  NEAP_CO_TRY(CheckOrder(sweeps));

  NEAP_CO_LET(Style style, co_await StyleFor(runtime, plan, sweeps));
  for (const Sweeps& runs : sweeps) {
    for (const auto& run : runs) style.Adopt(run->outline().style);
  }
  const auto compactor = std::make_shared<Compactor>(plan, style, input_bytes, full_root_bytes);
  std::size_t spare_bytes = kLargeAheadBytes;
  for (const Sweeps& runs : sweeps) {
    compactor->Begin(runs, &runs == &sweeps.back());
    NEAP_CO_TRY(StartSweeps(plan, style, runs, spare_bytes));
    NEAP_CO_TRY(co_await CompactSlice(runtime, compactor, runs, outlet));
  }
  co_return {};
}

}  // namespace neap::table
