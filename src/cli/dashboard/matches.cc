#include "cli/dashboard/matches.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "insight/health.h"

namespace neap::cli::dashboard {
namespace {

using admin::DatabaseView;
using admin::WholeView;

// The worst first.
enum class State : std::uint8_t {
  kUnavailable,
  kDamaged,
  kSlowed,
  kLate,
  kAtQuota,
  kDegraded,
  kCatchingUp,
  kDropped,
  kServing
};
constexpr std::array kStateNames = {"unavailable", "damaged",     "slowed",  "late",   "at quota",
                                    "degraded",    "catching up", "dropped", "serving"};

const char* NameOf(State state) { return kStateNames.at(static_cast<std::size_t>(state)); }

// All that it is in, as the tiles count them. The first is the one to show.
std::vector<State> StatesOf(const WholeView& whole) {
  std::vector<State> states;
  const auto add = [&](State state, bool is_so) {
    if (is_so) states.push_back(state);
  };
  const bool serving = whole.serving();
  add(State::kUnavailable, !serving && !whole.dropped());
  for (const DatabaseView* view : whole.partitions) {
    const insight::Purge purge = insight::PurgeOf(*view);
    add(State::kDamaged, view->Damaged());
    add(State::kSlowed, view->engine() != nullptr && !view->engine()->why_slowed.empty());
    add(State::kLate, purge == insight::Purge::kLate);
    add(State::kAtQuota, view->QuotaState() == DatabaseView::Quota::kRefusing);
    add(State::kDegraded, serving && view->LiveCopies() < view->record.wanted.size());
    add(State::kCatchingUp, purge == insight::Purge::kCatchingUp);
  }
  add(State::kDropped, whole.dropped());
  add(State::kServing, states.empty());
  std::ranges::sort(states);
  return states;
}

}  // namespace

std::vector<Match> Search(std::span<const DatabaseView> views, const Filter& filter) {
  const std::string part = absl::AsciiStrToLower(filter.name);
  const auto on_host = [&](const DatabaseView* view) {
    return filter.host.empty() || Holds(view->record, filter.host);
  };
  const auto in_state = [&wanted = filter.state](State state) {
    return wanted.empty() || wanted == NameOf(state) ||
           (wanted == "in trouble" && state != State::kServing);
  };
  std::vector<WholeView> wholes = Wholes(views);
  std::vector<std::tuple<bool, State, std::int64_t, WholeView*>> found;
  for (WholeView& whole : wholes) {
    const std::string name = absl::AsciiStrToLower(whole.name());
    if (name.find(part) == std::string::npos) continue;
    if (std::ranges::none_of(whole.partitions, on_host)) continue;
    const std::vector<State> states = StatesOf(whole);
    if (std::ranges::none_of(states, in_state)) continue;
    std::uint64_t bytes = 0;
    for (const DatabaseView* view : whole.partitions)
      bytes += view->TotalBytes().value_or(view->Bytes());
    found.emplace_back(name != part, states.front(), -static_cast<std::int64_t>(bytes), &whole);
  }
  std::ranges::sort(found);
  std::vector<Match> matches;
  matches.reserve(found.size());
  for (const auto& [inexact, state, order, whole] : found)
    matches.push_back({std::move(*whole), NameOf(state)});
  return matches;
}

std::string_view WorstState(const WholeView& whole) { return NameOf(StatesOf(whole).front()); }

Json RowJson(const Match& match) {
  const WholeView& whole = match.whole;
  const auto age = [&](Instant time) {
    return time == purge::kUnknown ? Json() : Json(ToSeconds(whole.front().asked - time));
  };
  const catalog::PurgeProof last_proved = whole.LastProved().value_or(catalog::PurgeProof{});
  const std::optional<std::uint64_t> bytes = whole.TotalBytes();
  return {{"name", whole.name()},
          {"state", match.state},
          {"primary", whole.partitioned() ? Count(whole.partitions.size(), "partition")
                                          : whole.front().record.config.primary},
          {"bytes", bytes ? Json(*bytes) : Json()},
          {"purge_age_s", age(whole.PurgedThrough())},
          {"last_proved_age_s", age(last_proved.purged_through)}};
}

}  // namespace neap::cli::dashboard
