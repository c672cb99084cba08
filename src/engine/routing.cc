// The half of Tree that finds a key's slice and reads its runs.
#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "base/rare.h"
#include "engine/stacking.h"
#include "engine/tree.h"

namespace neap::engine {
namespace {

// A search by key opens a few slices in turn. This many are opened side by side in that time.
constexpr std::size_t kOpenedForEachFound = 256;
constexpr std::size_t kFewFound = 16;

// Whether all its runs are open, in which case it has its bound.
bool IsOpen(LiveSlice& slice) {
  if (!slice.bound && std::ranges::all_of(slice.runs, &RunFile::is_open)) {
    slice.bound = LeastKey(slice.runs);
  }
  return slice.bound.has_value();
}

bool IsTried(LiveSlice& slice) { return IsOpen(slice) || IsBlind(slice); }

}  // namespace

bool IsBlind(const LiveSlice& slice) {
  const auto tried = [](const RunRef& run) { return run->is_open() || run->unreadable(); };
  return !slice.bound && std::ranges::any_of(slice.runs, &RunFile::unreadable) &&
         std::ranges::all_of(slice.runs, tried);
}

Tree::Route Tree::Search(FamilyIndex family, std::string_view key) const {
  const std::vector<SliceRef>& slices = families_[family].slices;
  std::size_t low = 0;
  for (std::size_t high = slices.size(); high - low > 1;) {
    const std::size_t middle = low + (high - low) / 2;
    LiveSlice& slice = *slices[middle];
    if (IsOpen(slice)) {
      (*slice.bound <= key ? low : high) = middle;
    } else if (const SliceRef& anchor = Anchor(slice); IsTried(*anchor)) {
      (StartOf(slice) <= key ? low : high) = middle;
    } else {
      return {anchor, false};
    }
  }
  return {slices[low], IsTried(*slices[low])};
}

const SliceRef& Tree::Anchor(const LiveSlice& slice) const {
  const std::vector<SliceRef>& slices = families_[slice.family].slices;
  std::size_t at = slice.position;
  while (at > 0 && IsBlind(*slices[at])) --at;
  return slices[at];
}

std::string Tree::StartOf(const LiveSlice& slice) const {
  LiveSlice& anchor = *Anchor(slice);
  if (slice.position == 0 || !IsOpen(anchor)) return "";
  if (&anchor == &slice) return std::string(*slice.bound);
  Rare<"engine: guessed a blind slice's bound">();
  const std::string guess = std::string(GreatestKey(anchor.runs)) + '\0';
  return std::string(std::min<std::string_view>(guess, LeastKey(slice.runs).value_or(guess)));
}

Place Tree::PlaceOf(const SliceRef& slice) const {
  Place place{slice, {StartOf(*slice)}};
  if (const SliceRef next = After(*slice)) place.bounds.end = StartOf(*next);
  return place;
}

bool Tree::OwesTopAtStart(const LiveSlice& slice) const {
  const SliceRef before = Before(slice);
  return before && !(Above(*before).empty() && Above(slice).empty());
}

bool Tree::MustNotGuess(const LiveSlice& blind) const {
  const auto is_blind = [](const SliceRef& slice) { return slice && IsBlind(*slice); };
  return is_blind(Before(blind)) || is_blind(After(blind)) || OwesTopAtStart(blind) ||
         MayHideStrays(blind);
}

bool Tree::MayHideStrays(const LiveSlice& slice) const {
  if (!IsBlind(slice) || slice.condemned) return false;
  const SliceRef before = Before(slice);
  return (before && !before->apart) || (After(slice) && !slice.apart);
}

SliceRef Tree::InTheWayOf(const SliceRef& slice) const {
  if (IsBlind(*slice) && MustNotGuess(*slice)) return slice;
  if (slice->apart) return nullptr;
  const SliceRef next = After(*slice);
  return next && MayHideStrays(*next) ? next : nullptr;
}

std::optional<table::Found> Tree::AskLayers(const LiveSlice& slice, auto ask) const {
  if (!slice.bound) return std::nullopt;
  for (const LiveTopRun& top : Above(slice)) {
    if (!top.run->is_open()) return std::nullopt;
    std::optional<table::Found> found = ask(top.run->reader());
    if (!found || found->kind != table::Found::Kind::kNothing) return found;
  }
  for (const RunRef& run : slice.runs) {
    std::optional<table::Found> found = ask(run->reader());
    if (!found || found->kind != table::Found::Kind::kNothing) return found;
  }
  return table::Found{};
}

std::optional<table::Found> Tree::GetCached(FamilyIndex family, const table::Probe& probe) {
  if (slices(family).empty()) return table::Found{};
  const Route route = Search(family, probe.key);
  if (!route.arrived || (!route.slice->apart && InTheWayOf(route.slice))) return std::nullopt;
  return AskLayers(*route.slice, [&](table::Run& run) { return run.GetCached(probe); });
}

// Search would note the bounds that it works out. This makes do with those that are known.
std::optional<table::Found> Tree::Glance(FamilyIndex family, const table::Probe& probe,
                                         table::GlanceDepth depth) const {
  const std::vector<SliceRef>& all = slices(family);
  if (all.empty()) return table::Found{};
  std::size_t low = 0;
  for (std::size_t high = all.size(); high - low > 1;) {
    const std::size_t middle = low + (high - low) / 2;
    const std::optional<std::string_view>& bound = all[middle]->bound;
    if (!bound) return std::nullopt;
    (*bound <= probe.key ? low : high) = middle;
  }
  return AskLayers(*all[low], [&](const table::Run& run) { return run.Glance(probe, depth); });
}

Task<Result<table::Found>> Tree::Get(FamilyIndex family, table::Probe probe) {
  NEAP_CO_LET(const Place place, co_await Locate(family, probe.key));
  if (!place.slice) co_return table::Found{};
  const Runs runs = Layers(*place.slice);
  Result<table::Found> found = co_await GetFrom(runs, probe);
  if (found || found.error().kind != ErrorKind::kDamaged) co_return found;
  NEAP_CO_TRY(co_await AwaitRepairs(runs));
  co_return co_await GetFrom(runs, probe);
}

Task<Result<Place>> Tree::Locate(FamilyIndex family, std::string_view key, Guess guess) {
  // An edit may come during each wait, so the search starts again after it.
  while (!slices(family).empty()) {
    const Route route = Search(family, key);
    if (!route.arrived) {
      NEAP_CO_TRY(co_await OpenAllReadable(route.slice->runs));
    } else if (const SliceRef blind = InTheWayOf(route.slice); blind && guess == Guess::kIfSafe) {
      NEAP_CO_TRY(co_await OpenAll(blind->runs));
    } else {
      // A search that arrives has passed the next slice too.
      co_return PlaceOf(route.slice);
    }
  }
  co_return Place{};
}

Task<Result<Place>> Tree::Locate(SliceRef slice) {
  for (const SliceRef& each : {slice, After(*slice)}) {
    while (each && !IsOpen(*each)) {
      if (const SliceRef anchor = Anchor(*each); !IsTried(*anchor)) {
        NEAP_CO_TRY(co_await OpenAllReadable(anchor->runs));
      } else if (MustNotGuess(*each) && !each->forsaken) {
        NEAP_CO_TRY(co_await OpenAll(each->runs));
      } else {
        break;
      }
    }
  }
  co_return PlaceOf(slice);
}

Task<> Tree::OpenAhead(std::vector<SliceRef> slices) {
  std::set<const LiveSlice*> seen;
  std::vector<Task<Result<>>> opens;
  for (const SliceRef& slice : slices) {
    if (slice->gone) continue;
    for (const SliceRef& each : {slice, After(*slice)}) {
      if (!each || IsTried(*each) || !seen.insert(each.get()).second) continue;
      if (std::ranges::none_of(each->runs, &RunFile::damaged))
        opens.push_back(OpenAllReadable(each->runs));
    }
  }
  if (!opens.empty()) std::ignore = co_await RunSideBySide(opens);
}

Task<> Tree::OpenAheadAfter(FamilyIndex family, std::size_t found) {
  const std::size_t enough =
      context_.Pressed() ? 1 : std::max(kFewFound, slices(family).size() / kOpenedForEachFound);
  if (found == enough) co_await OpenAhead(slices(family));
}

}  // namespace neap::engine
