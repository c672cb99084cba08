#include "engine/tree.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/check.h"

namespace neap::engine {
namespace {

// Whether all its runs are open, in which case it has its bound.
bool IsOpen(LiveSlice& slice) {
  if (slice.bound) return true;
  if (!std::all_of(slice.runs.begin(), slice.runs.end(),
                   [](const auto& run) { return run->is_open(); })) {
    return false;
  }
  slice.bound = slice.runs.back()->summary().first_key;
  for (const auto& run : slice.runs) {
    if (run->record().counts.entries == 0) continue;
    slice.bound = std::min<std::string_view>(*slice.bound, run->summary().first_key);
  }
  return true;
}

Splice Describe(const Change& change) {
  Splice splice{.family = change.family};
  if (!change.before.empty()) splice.position = change.before.front()->position;
  for (const SliceRef& slice : change.before) {
    std::vector<FileId>& ids = splice.before.emplace_back();
    for (const auto& run : slice->runs) ids.push_back(run->id());
  }
  for (const Stack& stack : change.after) {
    Slice slice{.state = stack.state, .ahead_index = stack.ahead_index};
    for (const auto& run : stack.runs) slice.runs.push_back(run->record());
    while (!slice.runs.empty() && slice.runs.back().counts.entries == 0) slice.runs.pop_back();
    if (!slice.runs.empty()) splice.after.push_back(std::move(slice));
  }
  return splice;
}

}  // namespace

std::vector<std::uint64_t> LiveSlice::FreeSizes(const Runs& stack) const {
  std::vector<std::uint64_t> sizes;
  for (const auto& run : stack) {
    if (run->merging || Reserves(*run)) break;
    sizes.push_back(run->size_bytes());
  }
  return sizes;
}

Tree::Tree(const Context& context)
    : context_(context),
      families_(context.settings.families.size()),
      edits_(context.manifest.edits) {
  std::vector<SliceRef> ignored;
  for (FamilyIndex family = 0; family < context.manifest.families.size(); ++family) {
    Apply({.family = family, .after = context.manifest.families[family].slices}, ignored, ignored);
  }
}

std::size_t Tree::slice_count() const {
  std::size_t count = 0;
  for (const auto& slices : families_) count += slices.size();
  return count;
}

Tree::Route Tree::Search(FamilyIndex family, std::string_view key) const {
  const std::vector<SliceRef>& slices = families_[family];
  std::size_t low = 0;
  for (std::size_t high = slices.size(); high - low > 1;) {
    const std::size_t middle = low + (high - low) / 2;
    if (!IsOpen(*slices[middle])) return {slices[middle], false};
    (*slices[middle]->bound <= key ? low : high) = middle;
  }
  return {slices[low], IsOpen(*slices[low])};
}

SliceRef Tree::After(const LiveSlice& slice) const {
  const std::vector<SliceRef>& slices = families_[slice.family];
  return slice.position + 1 < slices.size() ? slices[slice.position + 1] : nullptr;
}

std::optional<table::Found> Tree::GetCached(FamilyIndex family, const table::Probe& probe) {
  if (families_[family].empty()) return table::Found{};
  const Route route = Search(family, probe.key);
  if (!route.arrived) return std::nullopt;
  for (const auto& run : route.slice->runs) {
    std::optional<table::Found> found = run->reader().GetCached(probe);
    if (!found || found->kind != table::Found::Kind::kNothing) return found;
  }
  return table::Found{};
}

Task<Result<table::Found>> Tree::Get(FamilyIndex family, table::Probe probe) {
  NEAP_CO_LET(const Place place, co_await Locate(family, probe.key));
  if (!place.slice) co_return table::Found{};
  const Runs runs = place.slice->runs;
  Result<table::Found> found = co_await GetFrom(runs, probe);
  if (found || found.error().kind != ErrorKind::kDamaged) co_return found;
  NEAP_CO_TRY(co_await AwaitRepairs(runs));
  co_return co_await GetFrom(runs, probe);
}

Task<Result<Place>> Tree::Locate(FamilyIndex family, std::string_view key) {
  // An edit may come during each wait, so the search starts again after it.
  while (!families_[family].empty()) {
    const Route route = Search(family, key);
    // A search that arrives has opened both the slice and the next, so this does not wait.
    if (route.arrived) co_return co_await Locate(route.slice);
    NEAP_CO_TRY(co_await OpenAll(route.slice->runs));
  }
  co_return Place{};
}

Task<Result<Place>> Tree::Locate(SliceRef slice) {
  const SliceRef next = After(*slice);
  for (const SliceRef& each : {slice, next}) {
    while (each && !IsOpen(*each)) NEAP_CO_TRY(co_await OpenAll(each->runs));
  }
  Place place{.slice = slice};
  if (slice->position > 0) place.bounds.start = *slice->bound;
  if (next) place.bounds.end = *next->bound;
  co_return place;
}

Task<Result<>> Tree::Commit(std::vector<Change> changes, Edit edit) {
  for (const Change& change : changes) {
    Splice splice = Describe(change);
    if (splice.before.empty() && splice.after.empty()) continue;
    edit.splices.push_back(std::move(splice));
    for (const Stack& stack : change.after) {
      for (const auto& run : stack.runs) committing_.emplace(run->id(), run);
    }
  }
  std::sort(edit.splices.begin(), edit.splices.end(), [](const Splice& left, const Splice& right) {
    return std::tie(left.family, left.position) < std::tie(right.family, right.position);
  });
  const std::uint64_t edits = edits_;
  Result<> committed = co_await context_.journal.Commit(std::move(edit));
  NEAP_CHECK(edits_ == edits + (committed ? 1 : 0));
  committing_.clear();
  co_return committed;
}

bool Tree::Apply(const Edit& edit, const Observer& observer) {
  if (std::exchange(edits_, context_.manifest.edits) == context_.manifest.edits) return false;
  std::vector<SliceRef> removed;
  std::vector<SliceRef> changed;
  for (const Splice& splice : std::views::reverse(edit.splices)) {
    Apply(splice, removed, changed);
  }
  if (edit.flushed_index) {
    for (const auto& slices : families_) {
      for (const SliceRef& slice : slices) slice->ahead_index = 0;
    }
  }
  for (const SliceRef& slice : removed) observer(slice);
  for (const SliceRef& slice : changed) observer(slice);
  return true;
}

void Tree::Apply(const Splice& splice, std::vector<SliceRef>& removed,
                 std::vector<SliceRef>& changed) {
  NEAP_CHECK(splice.family < families_.size());
  std::vector<SliceRef>& slices = families_[splice.family];
  const auto first = slices.begin() + splice.position;
  const auto last = first + std::ssize(splice.before);

  std::map<std::uint32_t, SliceRef> leaving;
  RunsById known;
  for (const SliceRef& slice : std::span(first, last)) {
    size_bytes_ -= SizeBytes(slice->runs);
    slice->bound.reset();
    for (const auto& run : std::exchange(slice->runs, {})) known.emplace(run->id(), run);
    leaving.emplace(slice->state.number, slice);
  }

  std::vector<SliceRef> after;
  for (const Slice& record : splice.after) {
    auto same = leaving.extract(record.state.number);
    const SliceRef& slice =
        after.emplace_back(same ? same.mapped() : std::make_shared<LiveSlice>());
    slice->family = splice.family;
    if (slice->state.purged_through != record.state.purged_through) slice->wasteful = false;
    slice->state = record.state;
    slice->ahead_index = record.ahead_index;
    for (const Run& run : record.runs) {
      const RunsById& holder = known.contains(run.file.id) ? known : committing_;
      const auto held = holder.find(run.file.id);
      slice->runs.push_back(held != holder.end() ? held->second
                                                 : std::make_shared<RunFile>(context_, run));
    }
    size_bytes_ += SizeBytes(slice->runs);
    changed.push_back(slice);
  }
  for (const auto& [number, slice] : leaving) {
    slice->gone = true;
    removed.push_back(slice);
  }

  std::size_t moved_end = splice.position + after.size();
  if (after.size() == splice.before.size()) {
    std::copy(after.begin(), after.end(), first);
  } else {
    slices.insert(slices.erase(first, last), after.begin(), after.end());
    moved_end = slices.size();
  }
  for (std::uint32_t at = splice.position; at < moved_end; ++at) slices[at]->position = at;
}

}  // namespace neap::engine
