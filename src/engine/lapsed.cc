#include "engine/lapsed.h"

#include <algorithm>
#include <utility>

#include "base/rare.h"
#include "engine/run_builder.h"
#include "engine/stacking.h"

namespace neap::engine {
namespace {

bool HasLapsed(const RunFile& run, Expiry now) {
  return !run.merging && !run.reserved && run.record().gone_by.value_or(Expiry::max()) <= now;
}

bool HidesNothing(const RunFile& run, RunSpan older) {
  if (older.empty()) return true;
  return run.is_open() && run.summary().deleted.empty() &&
         !Reach(older).Meets(run.summary().first_key, run.summary().last_key);
}

// The oldest stretch of such runs. Dropping it brings another look.
Task<Result<>> DropFrom(const Context& context, SliceRef slice, Expiry now, Editor& editor) {
  if (!slice->gone && !HasLapsed(*slice->runs.back(), now)) {
    NEAP_CO_TRY(co_await OpenAllReadable(slice->runs));
  }
  now = std::min(now, ToExpiry(context.Horizon()));  // The clock may have been set back.
  const RunSpan runs = slice->runs;
  for (std::size_t end = runs.size(); end > 0; --end) {
    std::size_t begin = end;
    while (begin > 0 && HasLapsed(*runs[begin - 1], now) &&
           HidesNothing(*runs[begin - 1], runs.subspan(end))) {
      --begin;
    }
    if (begin == end) continue;
    Rare<"engine: expired runs were dropped">();
    const RunSpan lapsed = runs.subspan(begin, end - begin);
    co_return co_await editor.Install(Merged{slice, {lapsed.begin(), lapsed.end()}});
  }
  co_return {};
}

}  // namespace

Instant PurgedByExpiry(const Context& context, const Tree& tree, const LiveSlice& slice) {
  const Instant purged = slice.state.purged_through;
  if (tree.size_bytes() < LeastBytesToSearch(context) ||
      slice.family == context.settings.hidden_family()) {
    return purged;
  }
  const Duration longest = context.settings.interval + LapseSlack(context);
  Instant reached = Instant::max();
  Instant clean = Instant::max();
  for (const RunRef& run : slice.runs) {
    // When a run comes to be the oldest, the slice is as clean as it and those above it are.
    clean = run == slice.runs.back() ? purged : std::max(std::min(clean, run->clean_from), purged);
    const Expiry latest = ToExpiry(context.HorizonAt(clean + longest));
    if (run->record().gone_by.value_or(Expiry::max()) > latest) reached = clean;
  }
  return reached;
}

Task<Expiry> DropLapsedRuns(const Context& context, const Tree& tree, Editor& editor) {
  const Expiry now = ToExpiry(context.Horizon());
  Expiry next = Expiry::max();
  std::vector<Task<Result<>>> drops;
  for (FamilyIndex family = 0; family < tree.families(); ++family) {
    for (const SliceRef& slice : tree.slices(family)) {
      bool any = false;
      for (const RunRef& run : slice->runs) {
        const Expiry gone_by = run->record().gone_by.value_or(Expiry::max());
        if (gone_by > now) next = std::min(next, gone_by);
        // Tombstones alone are there because they hide something.
        const table::Counts& counts = run->record().counts;
        any = any || (HasLapsed(*run, now) && (counts.first_expiry || run == slice->runs.back()));
      }
      if (any) drops.push_back(DropFrom(context, slice, now, editor));
    }
  }
  co_return co_await RunSideBySide(drops) ? next : now;
}

}  // namespace neap::engine
