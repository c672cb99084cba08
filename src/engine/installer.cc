#include "engine/installer.h"

#include <algorithm>
#include <iterator>
#include <span>
#include <unordered_set>
#include <utility>

#include "base/rare.h"
#include "engine/stacking.h"

namespace neap::engine {
namespace {

std::span<const SliceRef> SlicesOf(const std::variant<Merged, Rewritten>& result) {
  if (const auto* merged = std::get_if<Merged>(&result)) return {&merged->slice, 1};
  return std::get<Rewritten>(result).slices;
}

// The runs that were flushed onto a rewrite's slices while it ran.
Runs Latecomers(const Rewritten& rewritten) {
  Runs runs;
  for (const SliceRef& slice : rewritten.slices) {
    std::copy_if(slice->runs.begin(), slice->runs.end(), std::back_inserter(runs),
                 [&](const auto& run) { return !slice->Reserves(*run); });
  }
  return runs;
}

bool DeleteRanges(const Runs& runs) {
  return std::any_of(runs.begin(), runs.end(),
                     [](const auto& run) { return run->record().counts.deleted_ranges > 0; });
}

}  // namespace

Task<Result<>> Installer::Install(std::variant<Merged, Rewritten> result) {
  if (scope_.empty()) scope_.Spawn(InstallWaiting());
  waiting_.push_back({std::move(result)});
  return waiting_.back().done.Get();
}

Task<> Installer::InstallWaiting() {
  while (!waiting_.empty()) {
    const Semaphore::Permit lock = co_await context_.journal.LockManifest();
    const std::vector<Waiting> batch = TakeBatch();
    std::vector<Change> changes;
    Numbers numbers;
    for (const Waiting& each : batch) {
      Result<Change> change = co_await std::visit(
          [&](const auto& result) { return Plan(result, numbers); }, each.result);
      if (change) {
        changes.push_back(std::move(*change));
      } else {
        each.done.Set(Failure(std::move(change.error())));
      }
    }
    if (changes.empty()) continue;
    const Result<> committed = co_await tree_.Commit(std::move(changes), {});
    // Before the lock is released, so that rewrites end their reservations ahead of its next
    // holder.
    for (const Waiting& each : batch) each.done.Set(committed);
  }
}

std::vector<Installer::Waiting> Installer::TakeBatch() {
  std::vector<Waiting> batch;
  std::unordered_set<SliceRef> taken;
  for (Waiting& each : std::exchange(waiting_, {})) {
    const std::span<const SliceRef> slices = SlicesOf(each.result);
    const bool clashes = std::any_of(slices.begin(), slices.end(),
                                     [&](const SliceRef& slice) { return taken.contains(slice); });
    taken.insert(slices.begin(), slices.end());
    (clashes ? waiting_ : batch).push_back(std::move(each));
  }
  return batch;
}

Task<Result<Change>> Installer::Plan(const Merged& merged, Numbers& /*numbers*/) {
  const LiveSlice& slice = *merged.slice;
  Stack stack = static_cast<const Stack&>(slice);
  Runs& runs = stack.runs;
  const auto first =
      std::search(runs.begin(), runs.end(), merged.inputs.begin(), merged.inputs.end());
  if (first == runs.end() || slice.Reserves(*merged.inputs.back())) {
    Rare<"engine: merge overtaken">();
    co_return Fail(ErrorKind::kUnavailable, "a rewrite or a range delete took the merge's inputs");
  }
  runs.insert(runs.erase(first, first + std::ssize(merged.inputs)), merged.outputs.begin(),
              merged.outputs.end());
  co_return Change{slice.family, {merged.slice}, {std::move(stack)}};
}

Task<Result<Change>> Installer::Plan(const Rewritten& rewritten, Numbers& numbers) {
  Change change{rewritten.slices.front()->family, rewritten.slices, NewStacks(rewritten, numbers)};
  std::vector<Stack>& stacks = change.after;
  if (rewritten.slices.size() > 1) Rare<"engine: slices joined">();
  const Runs late = Latecomers(rewritten);
  if (late.empty()) co_return change;
  if (stacks.size() == 1 && !DeleteRanges(late)) {
    stacks[0].runs.insert(stacks[0].runs.begin(), late.begin(), late.end());
    co_return change;
  }
  if (rewritten.slices.size() > 1 && DeleteRanges(late)) {
    // A range tombstone may be open-ended, so it means nothing outside its own slice.
    Rare<"engine: range delete during a join">();
    co_return Fail(ErrorKind::kUnavailable, "a range was deleted from slices being joined");
  }

  Rare<"engine: cut runs again after a rewrite">();
  NEAP_CO_TRY(co_await OpenAll(late));
  std::vector<Task<Result<>>> tasks;
  for (std::size_t i = 0; i < stacks.size(); ++i) {
    table::KeyRange bounds;
    if (i > 0) bounds.start = rewritten.outputs[i]->summary().first_key;
    if (i + 1 < stacks.size()) bounds.end = rewritten.outputs[i + 1]->summary().first_key;
    tasks.push_back(Restack(stacks[i], late, std::move(bounds)));
  }
  NEAP_CO_TRY(co_await RunSideBySide(tasks));
  co_return change;
}

// There is always one, if only for the latecomers.
std::vector<Stack> Installer::NewStacks(const Rewritten& rewritten, Numbers& numbers) const {
  std::vector<Stack> stacks{{.state = rewritten.state}};
  if (rewritten.outputs.size() > 1) {
    const FamilyIndex family = rewritten.slices.front()->family;
    std::vector<std::uint32_t>& taken = numbers[family];
    if (taken.empty()) {
      for (const SliceRef& slice : tree_.slices(family)) taken.push_back(slice->state.number);
    }
    for (const schedule::SliceState& state :
         schedule::SplitOff(rewritten.state, rewritten.outputs.size() - 1, taken)) {
      stacks.push_back({.state = state});
      taken.push_back(state.number);
    }
  }
  for (std::size_t i = 0; i < rewritten.outputs.size(); ++i) {
    stacks[i].runs = {rewritten.outputs[i]};
    if (rewritten.ahead_index > context_.manifest.flushed_index) {
      stacks[i].ahead_index = rewritten.ahead_index;
    }
  }
  return stacks;
}

Task<Result<>> Installer::Restack(Stack& stack, Runs newer, table::KeyRange bounds) {
  table::RangeSet deleted;
  for (const auto& run : newer) deleted.Add(run->summary().deleted);
  DropCovered(stack.runs, deleted, 0);
  NEAP_CO_LET(stack.runs,
              co_await StackRun(context_, {.runs = std::move(newer), .bounds = std::move(bounds)},
                                std::move(stack.runs), stack.state.purged_through));
  co_return {};
}

}  // namespace neap::engine
