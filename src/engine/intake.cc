#include "engine/intake.h"

#include <algorithm>
#include <utility>

#include "base/rare.h"
#include "engine/merge_policy.h"
#include "engine/old_top.h"
#include "engine/pruning.h"
#include "engine/run_builder.h"
#include "engine/stacking.h"
#include "engine/writes.h"
#include "schedule/slowdown.h"

namespace neap::engine {
namespace {

// A flush smaller than this share of a slice is no sign of a load, and begins no slice.
constexpr std::uint64_t kFlushesToFillSlice = 64;
// While a disk is short of space, only as much is folded as would be in a slice of this size.
constexpr std::uint64_t kSliceBytesWhenShort = 128 * kKiB;

// The state of what succeeds the slice, if that holds no write from before `oldest_write`.
schedule::SliceState WrittenAfresh(const Context& context, const LiveSlice& slice,
                                   Instant oldest_write) {
  const Instant fresh = std::max(oldest_write, slice.state.purged_through);
  return SteeringOf(context, slice.family)
      .Rewritten({&slice.state, 1}, fresh, schedule::Cause::kWrites, {});
}

}  // namespace

// Outside the keys that it has, a write may have come to it from a neighbour since. If that is a
// delete, it hides nothing.
void ForgetTaken(Excerpt& excerpt, const LiveSlice& slice, Expiry now) {
  const std::optional<std::string_view> first = LeastKey(slice.runs);
  if (slice.ahead_index > 0) {
    excerpt.ForgetRanges(slice.ahead_index);
    if (first) excerpt.ForgetItems(slice.ahead_index, *first, GreatestKey(slice.runs));
  }
  const LogIndex taken = std::max(slice.ahead_index, slice.readied.value_or(Moment{}).index);
  if (taken == 0) return;
  std::erase_if(excerpt.items, [&](const Excerpt::Item& item) {
    return item.index <= taken && EntryOf(item.write).GoneAt(now);
  });
}

Task<Result<>> Intake::Add(SliceRef slice, Excerpt excerpt, LogIndex ahead_index) {
  if (!added_.insert(slice.get()).second) {
    co_return Fail(ErrorKind::kUnavailable, "a slice's bounds changed as its file was repaired");
  }
  NEAP_CO_LET(Place place, co_await tree_.Locate(slice));
  ForgetTaken(excerpt, *slice, ToExpiry(context_.Horizon()));
  tasks_.push_back(BeginsSlice(excerpt, *slice)
                       ? Begin(slice->family, slice, std::move(excerpt))
                       : Settle(std::move(place), std::move(excerpt), ahead_index));
  co_return {};
}

void Intake::AddFirst(FamilyIndex family, Excerpt excerpt) {
  tasks_.push_back(Begin(family, nullptr, std::move(excerpt)));
}

void Intake::AddTop(FamilyIndex family, Excerpt excerpt) {
  topped_.insert(family);
  tasks_.insert(tasks_.begin(), WriteTop(family, std::move(excerpt)));
}

void Intake::RetireTop(FamilyIndex family, std::size_t count) {
  const Top& top = tree_.top(family);
  draft_.tops[family].assign(top.begin(), top.end() - static_cast<std::ptrdiff_t>(count));
}

Task<Result<>> Intake::Commit() {
  while (!tasks_.empty()) {
    if (TopIsLate(context_.manifest, context_.settings.interval, context_.journal.Now()))
      context_.shared.store.errands().pace().OnLateJob();
    std::vector<Task<Result<>>> tasks = std::exchange(tasks_, {});
    NEAP_CO_TRY(co_await RunSideBySide(tasks));
    for (const SliceRef& heir : std::exchange(heirs_, {})) {
      if (!heir || added_.contains(heir.get())) continue;
      NEAP_CO_LET(const bool must, co_await tree_.MustSettle(heir));
      if (!must) continue;
      Rare<"engine: a slice took in the top for its neighbour">();
      NEAP_CO_LET(const Place place, co_await tree_.Locate(heir));
      NEAP_CO_TRY(co_await Add(heir, options_.part ? options_.part(place) : Excerpt{}));
    }
  }
  draft_.flushed_index = options_.flushed_index;
  co_return co_await tree_.Commit(std::move(draft_));
}

LogIndex Intake::TopIndex(FamilyIndex family) const {
  if (topped_.contains(family)) return options_.flushed_index.value_or(0);
  return tree_.top(family).empty() ? 0 : tree_.top(family).front().index;
}

// Keys that come in order would be merged in their slice and then split off it, so written three
// times. Once the slice is large enough never to be joined again, they begin the next one instead.
// In a flood they do so sooner.
bool Intake::BeginsSlice(const Excerpt& excerpt, const LiveSlice& slice) const {
  const std::uint64_t slice_bytes = context_.settings.slice_bytes;
  const std::uint64_t in_flood_bytes =
      std::max(context_.flood_cut_bytes, kLeastSplitInLoad / kLeastPartsToCut);
  if (!options_.flushed_index || excerpt.items.empty() || !excerpt.deleted.empty() ||
      slice.reserved() || IsBlind(slice) || !tree_.Above(slice).empty() ||
      SizeBytes(slice.runs) <= std::min(slice_bytes / 2, in_flood_bytes) ||
      EntryOf(excerpt.items.front().write).key <= GreatestKey(slice.runs)) {
    return false;
  }
  return excerpt.Holds(slice_bytes / kFlushesToFillSlice);
}

std::size_t Intake::CountFolded(const LiveSlice& slice, const Runs& runs) const {
  const std::uint64_t slice_bytes = context_.settings.slice_bytes;
  const std::vector<std::uint64_t> sizes = LiveSlice::FreeSizes(runs);
  // Folding old values into a few deletes would use up the room that reclaiming them needs.
  if (context_.journal.ShortOfSpace() && runs.size() <= kMostRuns + (kMostRuns / 2)) {
    return RunsToFold(sizes, std::min(slice_bytes, kSliceBytesWhenShort));
  }
  // A rewrite that is refused again and again must not add a run each time.
  const bool again = slice.readied && !slice.reserved() && !sizes.empty() &&
                     sizes.front() <= FoldLimit(slice_bytes);
  return std::max<std::size_t>(RunsToFold(sizes, slice_bytes), again ? 1 : 0);
}

Task<Result<>> Intake::Settle(Place place, Excerpt excerpt, LogIndex ahead_index) {
  const LiveSlice& slice = *place.slice;
  co_await PruneTombstones(context_, excerpt, tree_.Layers(slice));
  const bool has_news = !excerpt.empty();
  table::RangeSet deleted = co_await TakeDeleted(context_.shared.runtime, excerpt);
  Stack stack = static_cast<const Stack&>(slice);
  stack.ahead_index = std::max(stack.ahead_index, ahead_index);
  stack.top_index = TopIndex(slice.family);
  DropCovered(stack.runs, deleted, place.bounds);

  Newer newer{std::move(excerpt), {}, std::move(place.bounds), std::move(deleted)};
  if (has_news) {
    newer.oldest_write = options_.oldest_write;
    newer.through = options_.through;
  }
  for (const LiveTopRun& top : tree_.Above(slice)) {
    newer.oldest_write = std::min(newer.oldest_write, top.floor);
    newer.through = std::max(newer.through, top.floor);
  }
  // Its job has lost its inputs, and so might every retry. But this does that job's work.
  if (options_.flushed_index && slice.reserved() && stack.runs.empty()) {
    Rare<"engine: a flush purged a slice by covering a job's inputs">();
    stack.state = WrittenAfresh(context_, slice, newer.oldest_write);
  }
  const bool owed = !tree_.Above(slice).empty();
  // Nothing in the top is left to take in then, and so it need not be readable.
  if (!CoversAll(newer.deleted, newer.bounds)) {
    for (const LiveTopRun& top : tree_.Above(slice)) newer.runs.push_back(top.run);
  }
  newer.top_runs = newer.runs.size();
  // A burst stays apart from older writes, so that a rewrite can leave it out.
  const Duration allowance = schedule::Allowance(context_.settings.interval);
  const schedule::Slowdown slowdown{tree_.size_bytes(), context_.settings.interval};
  const bool burst = newer.excerpt.Holds(
      std::min(JobSizeOf(context_).BytesWithin(allowance / 2), slowdown.BytesWithin(allowance)));
  std::size_t folded =
      options_.fold && (owed || has_news) && !burst ? CountFolded(slice, stack.runs) : 0;
  // A fold leaves out what lies beyond the slice's bounds.
  if (tree_.HasStrays(slice) && std::ranges::none_of(stack.runs, &RunFile::damaged) &&
      !IsBlind(*tree_.After(slice))) {
    Rare<"engine: overlapping slices were pulled apart">();
    folded = stack.runs.size();
  }
  const auto end = stack.runs.begin() + static_cast<std::ptrdiff_t>(folded);
  newer.runs.insert(newer.runs.end(), stack.runs.begin(), end);
  stack.runs.erase(stack.runs.begin(), end);
  if (slice.forsaken) {
    stack.runs.clear();
  } else {
    NEAP_CO_LET(stack.runs, co_await StackRun(context_, std::move(newer), std::move(stack.runs),
                                              stack.state.purged_through));
  }
  if (stack.runs == slice.runs && !owed && !topped_.contains(slice.family)) co_return {};

  const std::optional<std::string_view> least = LeastKey(stack.runs);
  if (!least || least > LeastKey(slice.runs) || IsBlind(slice))
    heirs_.push_back(tree_.Before(slice));
  if (!least) heirs_.push_back(tree_.After(slice));
  draft_.changes.push_back({slice.family, {place.slice}, {std::move(stack)}});
  co_return {};
}

Task<Result<>> Intake::Begin(FamilyIndex family, SliceRef previous, Excerpt excerpt) {
  Stack stack{.state = schedule::FirstSlice(options_.oldest_write), .top_index = TopIndex(family)};
  // It is scheduled like the output of the split that it saves.
  if (previous) stack.state = WrittenAfresh(context_, *previous, options_.oldest_write);
  Newer newer{.excerpt = std::move(excerpt),
              .oldest_write = options_.oldest_write,
              .through = options_.through};
  NEAP_CO_LET(stack.runs,
              co_await StackRun(context_, std::move(newer), {}, stack.state.purged_through));
  if (!previous) {
    draft_.changes.push_back({family, {}, {std::move(stack)}});
    co_return {};
  }

  Rare<"engine: a flush began a slice">();
  std::vector<schedule::SliceState> taken;
  for (const SliceRef& slice : tree_.slices(family)) taken.push_back(slice->state);
  for (const Change& change : draft_.changes) {
    if (change.family == family) taken.push_back(change.after.back().state);
  }
  stack.state =
      schedule::SplitOff(stack.state, 1, taken, context_.settings.interval, GoneBy(stack.runs))
          .front();
  Stack unchanged = static_cast<const Stack&>(*previous);
  unchanged.top_index = stack.top_index;
  draft_.changes.push_back({family, {previous}, {std::move(unchanged), std::move(stack)}});
  co_return {};
}

Task<Result<>> Intake::WriteTop(FamilyIndex family, Excerpt excerpt) {
  Rare<"engine: a flush wrote to the top">();
  RunBuilder builder(context_, Reach::Everything(), options_.oldest_write);
  NEAP_CO_TRY(co_await builder.AddAll(excerpt));
  NEAP_CO_LET(RunRef run, co_await builder.Finish({}));
  Top& top = draft_.tops[family] = tree_.top(family);
  top.insert(top.begin(), {std::move(run), TopIndex(family), options_.oldest_write});
  co_return {};
}

}  // namespace neap::engine
