#include "engine/installer.h"

#include <algorithm>
#include <iterator>
#include <span>
#include <utility>

#include "base/check.h"
#include "base/rare.h"
#include "engine/stacking.h"
#include "io/crunch.h"

namespace neap::engine {
namespace {

Result<Change> PlanMerge(const Context& context, const Merged& merged) {
  Stack stack = static_cast<const Stack&>(*merged.slice);
  Runs& runs = stack.runs;
  const auto found = std::ranges::search(runs, merged.inputs);
  if (found.empty() || (merged.inputs.back()->reserved && !merged.purged_through)) {
    Rare<"engine: merge overtaken">();
    return Fail(ErrorKind::kUnavailable, "a rewrite or a range delete took the merge's inputs");
  }
  const bool oldest_lapsed = merged.outputs.empty() && found.end() == runs.end();
  runs.insert(runs.erase(found.begin(), found.end()), merged.outputs.begin(), merged.outputs.end());
  // The slice is as clean as what is left, since what it has yet to take in is newer still. But a
  // member may be written to, or reaped, long after its collection was deleted.
  if (oldest_lapsed && !runs.empty() && merged.slice->family != context.settings.hidden_family() &&
      CleanFrom(runs) > stack.state.purged_through) {
    Rare<"engine: a slice was purged by its runs expiring">();
    stack.state.purged_through = CleanFrom(runs);
  }
  stack.state.purged_through =
      std::max(stack.state.purged_through, merged.purged_through.value_or(Instant{}));
  if (!context.MayHoldForeignKeys(stack.state.purged_through)) stack.foreign_bytes = 0;
  return Change{merged.slice->family, {merged.slice}, {std::move(stack)}};
}

// When the slices that a rewrite splits off will probably be empty, if they ever will. One lasting
// key among its inputs hides that, so it then goes by the entries at which they were cut.
Task<std::optional<Expiry>> LikelyGoneBy(const Rewritten& rewritten) {
  const std::optional<Expiry> known = GoneBy(rewritten.outputs);
  if (known || rewritten.outputs.size() < 2) co_return known;
  std::vector<Expiry> expiries;
  for (const RunRef& run : std::span(rewritten.outputs).subspan(1)) {
    expiries.push_back(Expiry::max());
    if (!run->record().counts.first_expiry || !run->is_open()) continue;
    const std::unique_ptr<table::Cursor> cursor = run->reader().Scan({}, table::Contents::kKeys);
    if (cursor->blocked() && !co_await cursor->Load()) continue;
    if (cursor->ready()) expiries.back() = cursor->entry().expiry.value_or(Expiry::max());
  }
  std::ranges::sort(expiries);
  const Expiry median = expiries[expiries.size() / 2];
  const Expiry now = ToExpiry(rewritten.state.purged_through);
  if (median - now > std::chrono::years(1)) co_return std::nullopt;
  // Such runs can't leave by themselves, and stay until dead space is reclaimed.
  co_return median + ((median - now) * 2 / 3);
}

Task<Result<>> Restack(const Context& context, Runs& stack, Instant floor, Runs newer,
                       table::KeyRange bounds) {
  table::RangeSet deleted = co_await JoinDeleted(context.shared.runtime, {}, newer);
  DropCovered(stack, deleted, bounds);
  const std::size_t bytes = deleted.memory_bytes();
  io::Discard(context.shared.runtime, bytes, std::move(deleted));
  Newer late{.bounds = std::move(bounds), .through = newer.front()->clean_from};
  late.runs = std::move(newer);
  NEAP_CO_LET(stack, co_await StackRun(context, std::move(late), std::move(stack), floor));
  co_return {};
}

}  // namespace

Runs Latecomers(const Rewritten& rewritten) {
  Runs runs;
  for (const SliceRef& slice : rewritten.slices) {
    std::copy_if(slice->runs.begin(), slice->runs.end(), std::back_inserter(runs),
                 [](const RunRef& run) { return !run->reserved; });
  }
  return runs;
}

bool MustBeCut(const Runs& late, const Rewritten& rewritten) {
  return !late.empty() && (rewritten.stacks.size() > 1 || DeleteRanges(late));
}

Task<Result<std::vector<Runs>>> CutOnto(const Context& context, Runs late,
                                        const Rewritten& rewritten) {
  NEAP_CO_TRY(co_await OpenAll(late));
  std::vector<Runs> stacks = rewritten.stacks;
  // As for the rewrite's outputs, nothing but a commit shows that these are any cleaner.
  Instant floor = Instant::max();
  for (const SliceRef& slice : rewritten.slices)
    floor = std::min(floor, slice->state.purged_through);
  std::vector<Task<Result<>>> tasks;
  for (std::size_t i = 0; i < stacks.size(); ++i) {
    table::KeyRange bounds;
    if (i > 0) bounds.start = rewritten.outputs[i]->summary().first_key;
    if (i + 1 < stacks.size()) bounds.end = rewritten.outputs[i + 1]->summary().first_key;
    tasks.push_back(Restack(context, stacks[i], floor, late, std::move(bounds)));
  }
  NEAP_CO_TRY(co_await RunSideBySide(tasks));
  co_return stacks;
}

std::span<const SliceRef> SlicesOf(const Finished& result) {
  if (const auto* merged = std::get_if<Merged>(&result)) return {&merged->slice, 1};
  return std::get<Rewritten>(result).slices;
}

std::vector<SliceRef> SlicesThatTradeKeys(const Tree& tree, const Finished& result) {
  const std::span<const SliceRef> own = SlicesOf(result);
  const auto* merged = std::get_if<Merged>(&result);
  const std::optional<std::string_view> least =
      LeastKey(merged != nullptr ? merged->outputs : std::get<Rewritten>(result).outputs);
  // Cutting later runs at a rewrite's new bounds may drop some of them, or all of an output.
  const bool plain = merged != nullptr || (own.size() == 1 && !DeleteRanges(own.front()->runs));
  if (plain && least && least <= LeastKey(merged != nullptr ? merged->inputs : own.front()->runs)) {
    return {};
  }
  std::vector<SliceRef> slices;
  for (const SliceRef& slice : own) {
    if (!slice->gone) slices.insert(slices.end(), {tree.Before(*slice), slice, tree.After(*slice)});
  }
  std::erase(slices, nullptr);
  return slices;
}

Task<Result<Change>> Installer::Plan(const Finished& result) {
  if (const auto* merged = std::get_if<Merged>(&result)) co_return PlanMerge(context_, *merged);
  co_return co_await PlanRewrite(std::get<Rewritten>(result));
}

Task<Result<Change>> Installer::PlanRewrite(const Rewritten& rewritten) {
  const std::optional<Expiry> gone_by = co_await LikelyGoneBy(rewritten);
  if (std::ranges::any_of(rewritten.inputs, &RunFile::left)) {
    co_return Fail(ErrorKind::kUnavailable, "a range delete took the rewrite's inputs");
  }
  if (rewritten.slices.size() > 1) Rare<"engine: slices joined">();
  const Runs late = Latecomers(rewritten);
  if (rewritten.slices.size() > 1 && DeleteRanges(late)) {
    // A range tombstone may be open-ended, so it means nothing outside its own slice.
    Rare<"engine: range delete during a join">();
    co_return Fail(ErrorKind::kUnavailable, "a range was deleted from slices being joined");
  }
  std::vector<Runs> stacks = rewritten.stacks;
  if (MustBeCut(late, rewritten)) {
    Rare<"engine: cut runs again after a rewrite">();
    NEAP_CO_LET(stacks, co_await CutOnto(context_, late, rewritten));
  } else {
    stacks[0].insert(stacks[0].begin(), late.begin(), late.end());
  }
  co_return Change{rewritten.slices.front()->family, rewritten.slices,
                   NewStacks(rewritten, std::move(stacks), gone_by)};
}

std::vector<Stack> Installer::NewStacks(const Rewritten& rewritten, std::vector<Runs> runs,
                                        std::optional<Expiry> gone_by) {
  std::vector<Stack> stacks{{.state = rewritten.state}};
  if (rewritten.outputs.size() > 1) {
    const FamilyIndex family = rewritten.slices.front()->family;
    std::vector<schedule::SliceState>& taken = states_[family];
    if (taken.empty()) {
      for (const SliceRef& slice : tree_.slices(family)) taken.push_back(slice->state);
    }
    for (const schedule::SliceState& state :
         schedule::SplitOff(rewritten.state, rewritten.outputs.size() - 1, taken,
                            context_.settings.interval, gone_by)) {
      stacks.push_back({.state = state});
      taken.push_back(state);
    }
  }
  for (std::size_t i = 0; i < stacks.size(); ++i) {
    stacks[i].runs = std::move(runs[i]);
    if (context_.slots() != nullptr) {
      const std::size_t ceded_since = rewritten.kept_slots - context_.SlotCount();
      stacks[i].foreign_bytes = SizeBytes(stacks[i].runs) * ceded_since / rewritten.kept_slots;
    }
    if (rewritten.ahead_index > context_.manifest.flushed_index) {
      stacks[i].ahead_index = rewritten.ahead_index;
    }
    for (const SliceRef& slice : rewritten.slices) {
      NEAP_CHECK(rewritten.slices.size() == 1 || tree_.Above(*slice).empty());
      stacks[i].top_index = std::max(stacks[i].top_index, slice->top_index);
    }
  }
  return stacks;
}

}  // namespace neap::engine
