#include "cli/serve/etcd_start_rule.h"

#include <algorithm>
#include <tuple>

namespace neap::cli {
namespace {

using State = Standing::State;

// The last term in which it can't help to elect another: it has voted, or has that term's entries.
std::uint64_t ClosedTerm(const Standing& member) {
  const bool open = member.vote == 0 && member.term > member.last_term;
  return open ? member.term - 1 : std::max(member.term, member.last_term);
}

// A candidate stores its term before it asks for votes.
bool HasForgottenItsCampaign(const Standing& member, std::span<const Standing> members) {
  return std::ranges::any_of(members, [&](const Standing& voter) {
    return voter.vote == member.id && voter.term > member.term;
  });
}

}  // namespace

Turn DecideTurn(std::span<const Standing> members, std::size_t own) {
  const auto count = [&](State state) {
    return static_cast<std::size_t>(std::ranges::count(members, state, &Standing::state));
  };
  const auto rank = [&](std::size_t index) {
    const Standing& member = members[index];
    return std::tuple(member.last_term, member.last_index, ClosedTerm(member),
                      members.size() - index);
  };
  const std::size_t majority = members.size() / 2 + 1;

  std::size_t ahead = count(State::kRuns);
  // A silent member may have entries of a term that could be won a second time: without the one
  // member that remembers voting in it, or by a winner that has forgotten it.
  bool term_may_recur = false;
  for (std::size_t other = 0; other < members.size(); ++other) {
    if (members[other].state != State::kWaits) continue;
    if (rank(other) > rank(own)) {
      ++ahead;
    } else if (ClosedTerm(members[other]) > ClosedTerm(members[own])) {
      term_may_recur = true;
    }
    term_may_recur |= HasForgottenItsCampaign(members[other], members);
  }
  if (ahead >= majority || count(State::kForeign) >= majority) return Turn::kFollow;
  if (count(State::kSilent) == 0) return Turn::kStart;

  // Every majority must have two members among those with data, since one of them may be old.
  const std::size_t without_data = members.size() - count(State::kRuns) - count(State::kWaits);
  if (without_data + 2 > majority || term_may_recur) return Turn::kHearMore;
  return Turn::kStartWithoutSome;
}

}  // namespace neap::cli
