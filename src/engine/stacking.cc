#include "engine/stacking.h"

#include <algorithm>
#include <utility>

#include "base/sync.h"
#include "engine/run_builder.h"
#include "table/merging_cursor.h"

namespace neap::engine {
namespace {

// Runs can only be read on the loop, so it copies their entries.
Task<Result<>> AddMerged(RunBuilder& builder, const Newer& newer, table::RangeSet& deleted) {
  NEAP_CO_TRY(co_await OpenAll(newer.runs));
  std::vector<table::MergingCursor::Layer> layers;
  layers.push_back({newer.excerpt.Scan(), &deleted});
  AddLayers(layers, newer.runs, newer.bounds.start, table::Contents::kKeysAndValues);
  for (table::MergingCursor cursor(std::move(layers));; cursor.Next()) {
    if (cursor.blocked()) NEAP_CO_TRY(co_await cursor.Load());
    if (cursor.done() || !newer.bounds.EndsAfter(cursor.entry().key)) break;
    builder.Add(cursor.entry());
    if (builder.full()) NEAP_CO_TRY(co_await builder.Spill());
  }
  for (const RunRef& run : newer.runs) deleted.Add(run->summary().deleted);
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

Task<Result<Runs>> StackRun(const Context& context, Newer newer, Runs older, Instant floor) {
  RunBuilder builder(context, Reach(older), floor);
  co_await builder.ChooseSymbols(newer.excerpt, older);
  table::RangeSet deleted = newer.excerpt.DeletedRanges();
  NEAP_CO_TRY(co_await (newer.runs.empty() ? builder.AddAll(newer.excerpt)
                                           : AddMerged(builder, newer, deleted)));
  NEAP_CO_LET(RunRef run, co_await builder.Finish(std::move(deleted)));
  if (run) older.insert(older.begin(), std::move(run));
  co_return older;
}

void DropCovered(Runs& runs, const table::RangeSet& deleted, const table::KeyRange& bounds) {
  const table::KeyRange* range = deleted.From(bounds.start);
  if (range == nullptr) return;
  if (range->start <= bounds.start && (!range->end || (bounds.end && *bounds.end <= *range->end))) {
    return runs.clear();
  }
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
