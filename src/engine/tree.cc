#include "engine/tree.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"

namespace neap::engine {
namespace {

// A key's slice is found by comparing it with bounds, so no slice may reach into the next.
void CheckOrder(const std::vector<Stack>& stacks) {
  std::optional<std::string_view> last;
  for (const Stack& stack : stacks) {
    const std::optional<std::string_view> least = LeastKey(stack.runs);
    if (!least) continue;
    NEAP_CHECK(last < least);
    last = GreatestKey(stack.runs);
  }
}

// As far as their runs are open.
bool ReachesInto(RunSpan left, RunSpan right) {
  const std::optional<std::string_view> least = LeastKey(right);
  return least && LeastKey(left) && GreatestKey(left) >= *least;
}

Splice Describe(const Change& change, bool apart) {
  CheckOrder(change.after);
  Splice splice{.family = change.family};
  if (!change.before.empty()) splice.position = change.before.front()->position;
  for (const SliceRef& slice : change.before) {
    NEAP_CHECK(!slice->gone);
    std::vector<FileId>& ids = splice.before.emplace_back();
    for (const RunRef& run : slice->runs) ids.push_back(run->id());
  }
  for (const Stack& stack : change.after) {
    Slice slice{.state = stack.state,
                .ahead_index = stack.ahead_index,
                .top_index = stack.top_index,
                .apart = apart};
    for (const RunRef& run : stack.runs) {
      Run& record = slice.runs.emplace_back(run->record());
      if (record.gone_by) record.clean_from = run->clean_from;
      if (run != stack.runs.back())
        record.oldest_write = std::min(run->oldest_write, run->clean_from);
    }
    while (!slice.runs.empty() && slice.runs.back().counts.entries == 0) slice.runs.pop_back();
    slice.foreign_bytes = std::min(stack.foreign_bytes, SizeBytes(slice));
    if (!slice.runs.empty()) splice.after.push_back(std::move(slice));
  }
  return splice;
}

}  // namespace

std::vector<std::uint64_t> LiveSlice::FreeSizes(const Runs& stack) {
  std::vector<std::uint64_t> sizes;
  for (const RunRef& run : stack) {
    if (run->merging || run->reserved || run->unreadable() || run->damaged()) break;
    sizes.push_back(run->size_bytes());
  }
  return sizes;
}

Tree::Tree(const Context& context)
    : context_(context),
      families_(context.settings.all_families()),
      edits_(context.manifest.edits) {
  std::vector<SliceRef> ignored;
  for (FamilyIndex family = 0; family < context.manifest.families.size(); ++family) {
    const Family& stored = context.manifest.families[family];
    Apply({.family = family, .after = stored.slices}, ignored, ignored);
    Apply({.family = family, .after = stored.top});
  }
}

std::size_t Tree::slice_count() const {
  std::size_t count = 0;
  for (const LiveFamily& family : families_) count += family.slices.size();
  return count;
}

SliceRef Tree::Before(const LiveSlice& slice) const {
  return slice.position > 0 ? slices(slice.family)[slice.position - 1] : nullptr;
}

SliceRef Tree::After(const LiveSlice& slice) const {
  const std::vector<SliceRef>& all = slices(slice.family);
  return slice.position + 1 < all.size() ? all[slice.position + 1] : nullptr;
}

std::span<const LiveTopRun> Tree::Above(const LiveSlice& slice) const {
  const auto untaken = [&](const LiveTopRun& each) { return each.index > slice.top_index; };
  const Top& all = top(slice.family);
  return {all.begin(), std::ranges::partition_point(all, untaken)};
}

Runs Tree::Layers(const LiveSlice& slice) const {
  Runs runs;
  for (const LiveTopRun& each : Above(slice)) runs.push_back(each.run);
  runs.insert(runs.end(), slice.runs.begin(), slice.runs.end());
  return runs;
}

bool Tree::HasStrays(const LiveSlice& slice) const {
  const SliceRef next = After(slice);
  return next && ReachesInto(slice.runs, next->runs);
}

Task<Result<bool>> Tree::MustSettle(SliceRef slice) const {
  if (!Above(*slice).empty()) co_return true;
  NEAP_CO_TRY(co_await OpenAllReadable(slice->runs));
  if (MayHideStrays(*slice)) NEAP_CO_TRY(co_await OpenAll(slice->runs));
  co_return HasStrays(*slice);
}

// A key in two slices would outlive a delete, which reaches only one. An overlap that is there
// already does no harm while the bound stands.
Result<> Tree::CheckNeighbours(const Draft& draft) const {
  std::map<const LiveSlice*, const Change*> changed;
  for (const Change& change : draft.changes) {
    for (const SliceRef& slice : change.before) changed[slice.get()] = &change;
  }
  const auto next_runs = [&](const SliceRef& slice, bool last) -> RunSpan {
    const auto found = changed.find(slice.get());
    if (found == changed.end()) return slice->runs;
    const std::vector<Stack>& after = found->second->after;
    return after.empty() ? RunSpan() : (last ? after.back() : after.front()).runs;
  };
  const auto come_to_overlap = [&](const SliceRef& left, const SliceRef& right) {
    if (!left || !right) return false;
    const RunSpan left_runs = next_runs(left, true);
    const RunSpan right_runs = next_runs(right, false);
    if (!HasStrays(*left)) return ReachesInto(left_runs, right_runs);
    return ReachesInto(left_runs, right->runs) && !IsBlind(*right) &&
           LeastKey(right_runs) != LeastKey(right->runs);
  };
  for (const Change& change : draft.changes) {
    if (change.before.empty()) continue;
    const SliceRef& first = change.before.front();
    const SliceRef& last = change.before.back();
    if (come_to_overlap(Before(*first), first) || come_to_overlap(last, After(*last))) {
      return Fail(ErrorKind::kUnavailable, "an edit would have made two slices overlap");
    }
  }
  return {};
}

// No edit makes strays, so slices that were apart stay so.
bool Tree::LeavesApart(const Change& change) const {
  if (std::ranges::all_of(change.before, &LiveSlice::apart)) return true;
  const SliceRef next = After(*change.before.back());
  const RunSpan beyond = next ? RunSpan(next->runs) : RunSpan();
  const auto open = [](RunSpan runs) { return std::ranges::all_of(runs, &RunFile::is_open); };
  return open(beyond) && std::ranges::all_of(change.after, [&](const Stack& stack) {
           return open(stack.runs) && !ReachesInto(stack.runs, beyond);
         });
}

Task<Result<>> Tree::Commit(Draft draft) {
  NEAP_CO_TRY(CheckNeighbours(draft));
  NEAP_CHECK(!std::exchange(committing_, true));
  Edit edit{.flushed_index = draft.flushed_index, .schedule = std::move(draft.schedule)};
  if (!context_.manifest.slots && !context_.MissedSplit() &&
      context_.shared.runtime.format() >= Format::kV6) {
    edit.slots = context_.settings.first_slots;
  }
  if (draft.shared_through) edit.slots = *context_.slots();
  if (draft.cession) edit.slots = context_.slots()->Without(draft.cession->slots);
  edit.cession = std::move(draft.cession);
  edit.shared_through = draft.shared_through;
  for (const Change& change : draft.changes) {
    Splice splice = Describe(change, LeavesApart(change));
    if (splice.before.empty() && splice.after.empty()) continue;
    edit.splices.push_back(std::move(splice));
    for (const Stack& stack : change.after) {
      for (const RunRef& run : stack.runs) arriving_.emplace(run->id(), run);
    }
  }
  std::ranges::sort(edit.splices, {},
                    [](const Splice& splice) { return std::pair(splice.family, splice.position); });
  for (const auto& [family, top] : draft.tops) {
    TopChange& change = edit.tops.emplace_back(family, Ids(context_.manifest.families[family].top));
    for (const LiveTopRun& each : top) {
      NEAP_CHECK(each.run->record().counts.deleted_ranges == 0);
      change.after.push_back({each.run->record(), each.index, each.floor});
      arriving_.emplace(each.run->id(), each.run);
    }
  }

  const std::uint64_t edits = edits_;
  Result<> committed;
  if (edit != Edit{}) {
    // A database's first edit notes what its schedule is for.
    if (!edit.schedule && !context_.manifest.schedule.basis) {
      edit.schedule.emplace(context_.manifest.schedule).basis = BasisOf(context_);
    }
    if (context_.job_bytes_per_s != context_.manifest.schedule.job_bytes_per_s) {
      if (!edit.schedule) edit.schedule = context_.manifest.schedule;
      edit.schedule->job_bytes_per_s = context_.job_bytes_per_s;
    }
    committed = co_await context_.journal.Commit(std::move(edit));
    // It was drafted from this very manifest, so it must have fitted.
    NEAP_CHECK(edits_ == edits + (committed ? 1 : 0));
  }
  arriving_.clear();
  committing_ = false;
  co_return committed;
}

bool Tree::Apply(const Edit& edit, const Observer& observer) {
  if (std::exchange(edits_, context_.manifest.edits) == context_.manifest.edits) return false;
  std::vector<SliceRef> removed;
  std::vector<SliceRef> changed;
  for (const Splice& splice : std::views::reverse(edit.splices)) Apply(splice, removed, changed);
  for (const TopChange& change : edit.tops) Apply(change);
  if (edit.flushed_index) {
    for (const LiveFamily& family : families_) {
      for (const SliceRef& slice : family.slices) slice->ahead_index = 0;
    }
  }
  for (FamilyIndex family = 0; edit.cession && family < families(); ++family) {
    for (const SliceRef& slice : slices(family)) {
      SetForeignBytes(*slice,
                      context_.manifest.families[family].slices[slice->position].foreign_bytes);
    }
  }
  for (const SliceRef& slice : removed) observer(slice);
  for (const SliceRef& slice : changed) observer(slice);
  edited_.NotifyAll();
  return true;
}

void Tree::SetForeignBytes(LiveSlice& slice, std::uint64_t bytes) {
  foreign_bytes_ -= std::exchange(slice.foreign_bytes, bytes);
  foreign_bytes_ += bytes;
}

RunRef Tree::Adopt(const Run& record, RunsById& leaving) {
  size_bytes_ += record.file.size_bytes;
  if (auto staying = leaving.extract(record.file.id)) {
    staying.mapped()->left = false;
    return std::move(staying.mapped());
  }
  const auto arrived = arriving_.find(record.file.id);
  return arrived != arriving_.end() ? arrived->second : std::make_shared<RunFile>(context_, record);
}

void Tree::Release(RunRef run, RunsById& leaving) {
  size_bytes_ -= run->size_bytes();
  run->left = true;
  leaving.emplace(run->id(), std::move(run));
}

void Tree::Apply(const TopChange& change) {
  Top& top = families_[change.family].top;
  RunsById leaving;
  for (LiveTopRun& each : std::exchange(top, {})) Release(std::move(each.run), leaving);
  for (const TopRun& record : change.after) {
    top.push_back({Adopt(record.run, leaving), record.index, record.floor});
  }
}

void Tree::Apply(const Splice& splice, std::vector<SliceRef>& removed,
                 std::vector<SliceRef>& changed) {
  NEAP_CHECK(splice.family < families_.size());
  std::vector<SliceRef>& slices = families_[splice.family].slices;
  const auto first = slices.begin() + splice.position;
  const auto last = first + std::ssize(splice.before);

  std::map<std::uint32_t, SliceRef> leaving;
  RunsById leaving_runs;
  for (const SliceRef& slice : std::span(first, last)) {
    slice->bound.reset();
    SetForeignBytes(*slice, 0);
    for (RunRef& run : std::exchange(slice->runs, {})) Release(std::move(run), leaving_runs);
    leaving.emplace(slice->state.number, slice);
  }

  std::vector<SliceRef> after;
  for (const Slice& record : splice.after) {
    auto same = leaving.extract(record.state.number);
    const SliceRef& slice =
        after.emplace_back(same ? same.mapped() : std::make_shared<LiveSlice>());
    slice->family = splice.family;
    if (slice->state.purged_through != record.state.purged_through) {
      slice->wasteful = false;
      slice->readied.reset();
    }
    slice->state = record.state;
    slice->ahead_index = record.ahead_index;
    slice->top_index = record.top_index;
    slice->apart = record.apart;
    SetForeignBytes(*slice, record.foreign_bytes);
    for (const Run& run : record.runs) slice->runs.push_back(Adopt(run, leaving_runs));
    changed.push_back(slice);
  }
  if (!after.empty()) RewarmSoon(splice.family, leaving_runs);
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
