#include "engine/stacking.h"

#include <algorithm>
#include <utility>

#include "base/gradual.h"
#include "base/sync.h"
#include "engine/run_builder.h"
#include "io/crunch.h"
#include "table/merging_cursor.h"

namespace neap::engine {
namespace {

// A merge loads its layers one after another. Under a tall top on a slow disk, that would be most
// of each round of the editor, for which every rewrite waits.
Task<Result<>> LoadTogether(std::span<const table::MergingCursor::Layer> layers) {
  constexpr std::size_t kAtOnce = 16;
  const auto load = [layers](std::size_t i) -> Task<Result<>> {
    if (layers[i].cursor->blocked()) co_return co_await layers[i].cursor->Load();
    co_return {};
  };
  co_return co_await ForEach(layers.size(), kAtOnce, load);
}

// Runs can only be read on the loop, so it copies their entries.
Task<Result<>> AddMerged(const Context& context, RunBuilder& builder, const Newer& newer) {
  NEAP_CO_TRY(co_await OpenAll(newer.runs));
  std::vector<table::MergingCursor::Layer> layers;
  layers.push_back({newer.excerpt.Scan(), &newer.deleted});
  AddLayers(layers, newer.runs, newer.bounds.start, table::Contents::kKeysAndValues,
            context.chores);
  if (context.Pressed()) NEAP_CO_TRY(co_await LoadTogether(layers));
  for (table::MergingCursor cursor(std::move(layers));; cursor.Next()) {
    if (cursor.blocked()) NEAP_CO_TRY(co_await cursor.Load());
    if (cursor.done() || !newer.bounds.EndsAfter(cursor.entry().key)) break;
    const table::Entry& entry = cursor.entry();
    if (entry.value.size() < kGradualBytes) {
      builder.Add(entry);
    } else {
      co_await builder.AddGradually(entry);
    }
    if (builder.full()) NEAP_CO_TRY(co_await builder.Spill());
  }
  co_return {};
}

// Whether the run at `at` neither has a key left nor hides one.
bool IsCovered(const Runs& runs, std::size_t at, const table::RangeSet& deleted) {
  if (!runs[at]->is_open()) return false;
  const table::Summary& summary = runs[at]->summary();
  if (!summary.deleted.empty() && at + 1 < runs.size()) return false;
  return summary.counts.entries == 0 || deleted.Covers(summary.first_key, summary.last_key);
}

// Of the newest `count`.
Runs Uncovered(Runs runs, std::size_t count, const table::RangeSet& deleted) {
  for (std::size_t at = count; at-- > 0;) {
    if (IsCovered(runs, at, deleted)) runs.erase(runs.begin() + static_cast<std::ptrdiff_t>(at));
  }
  return runs;
}

}  // namespace

Task<table::RangeSet> TakeDeleted(io::Runtime& runtime, Excerpt& excerpt) {
  const std::size_t bytes = excerpt.deleted.size() * kRangeCost;
  co_return co_await io::Crunch(
      runtime, bytes, [taken = Excerpt{.deleted = std::exchange(excerpt.deleted, {})}]() mutable {
        return std::exchange(taken, {}).DeletedRanges();
      });
}

Task<table::RangeSet> JoinDeleted(io::Runtime& runtime, table::RangeSet deleted, Runs runs) {
  constexpr std::size_t kRangesPerTurn = io::kMostOnLoopBytes / kRangeCost;
  for (const RunRef& run : runs) {
    std::span more(run->summary().deleted.ranges());
    if (more.empty()) continue;
    std::span own(deleted.ranges());
    table::RangeSet joined;
    joined.Reserve(own.size() + more.size());
    for (std::size_t done = 1; !own.empty() || !more.empty(); ++done) {
      auto& first = more.empty() || (!own.empty() && own[0].start < more[0].start) ? own : more;
      joined.Add(first[0]);
      first = first.subspan(1);
      if (done % kRangesPerTurn == 0) co_await io::Yield(runtime);
    }
    const std::size_t bytes = deleted.memory_bytes();
    io::Discard(runtime, bytes, std::exchange(deleted, std::move(joined)));
  }
  co_return deleted;
}

Task<Result<Runs>> StackRun(const Context& context, Newer newer, Runs older, Instant floor) {
  io::Runtime& runtime = context.shared.runtime;
  RunBuilder builder(context, Reach(older), floor);
  co_await builder.ChooseSymbols(newer.excerpt, older);
  if (!newer.excerpt.deleted.empty()) newer.deleted = co_await TakeDeleted(runtime, newer.excerpt);
  NEAP_CO_TRY(co_await (newer.runs.empty() ? builder.AddAll(newer.excerpt)
                                           : AddMerged(context, builder, newer)));
  table::RangeSet deleted = co_await JoinDeleted(runtime, std::move(newer.deleted), newer.runs);
  NEAP_CO_LET(RunRef run, co_await builder.Finish(std::move(deleted)));
  if (!run) co_return older;
  // It has only the latest value of each key. So but for deletes, all of it was alive at the end.
  const RunSpan folded = RunSpan(newer.runs).subspan(newer.top_runs);
  run->oldest_write = std::min(newer.oldest_write, OldestWrite(folded));
  run->clean_from = std::min(newer.oldest_write, CleanFrom(folded));
  if (!NamesDeletedKeys(*run) && !context.MayHoldForeignKeys(run->clean_from))
    run->clean_from = std::max(run->clean_from, newer.through);
  older.insert(older.begin(), std::move(run));
  co_return older;
}

bool CoversAll(const table::RangeSet& deleted, const table::KeyRange& bounds) {
  const table::KeyRange* range = deleted.From(bounds.start);
  return range != nullptr && range->start <= bounds.start &&
         (!range->end || (bounds.end && *bounds.end <= *range->end));
}

void DropCovered(Runs& runs, const table::RangeSet& deleted, const table::KeyRange& bounds) {
  if (deleted.From(bounds.start) == nullptr) return;
  if (CoversAll(deleted, bounds)) return runs.clear();
  Runs left = Uncovered(runs, runs.size(), deleted);
  if (std::ranges::any_of(left, &RunFile::reserved)) {
    left = Uncovered(runs, std::ranges::count(runs, false, &RunFile::reserved), deleted);
  }
  runs = std::move(left);
}

Task<Result<>> RunSideBySide(std::span<Task<Result<>>> tasks) {
  constexpr std::size_t kAtOnce = 64;
  return ForEach(tasks.size(), kAtOnce, [tasks](std::size_t i) { return std::move(tasks[i]); });
}

}  // namespace neap::engine
