#include "cli/serve/etcd_start_rule.h"

#include <algorithm>
#include <tuple>

namespace neap::cli {
Turn DecideTurn(std::span<const Standing> members, std::size_t own) {
  using State = Standing::State;
  const auto count = [&](State state) {
    return static_cast<std::size_t>(std::ranges::count(members, state, &Standing::state));
  };
  const auto rank = [&](std::size_t member) {
    return std::tuple(members[member].last_term, members[member].last_index,
                      members.size() - member);
  };
  const std::size_t majority = members.size() / 2 + 1;

  std::size_t ahead = count(State::kRuns);
  std::uint64_t latest_seen = 0;  // Of terms.
  std::uint64_t latest_logged = 0;
  for (std::size_t member = 0; member < members.size(); ++member) {
    if (members[member].state != State::kWaits) continue;
    if (rank(member) > rank(own)) ++ahead;
    latest_seen = std::max(latest_seen, members[member].term);
    latest_logged = std::max(latest_logged, members[member].last_term);
  }
  if (ahead >= majority || count(State::kForeign) >= majority) return Turn::kFollow;
  if (count(State::kSilent) == 0) return Turn::kStart;

  // Every majority must have two members among those with data, since one of them may be old.
  const std::size_t without_data = members.size() - count(State::kRuns) - count(State::kWaits);
  if (without_data + 2 > majority) return Turn::kHearMore;
  // An election was under way. A silent member may have its winner's entries, and with a vote that
  // an old folder has forgotten, the term could be won again.
  if (latest_seen > latest_logged) return Turn::kHearMore;
  return Turn::kStartWithoutSome;
}

}  // namespace neap::cli
