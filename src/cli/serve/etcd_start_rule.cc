#include "cli/serve/etcd_start_rule.h"

#include <algorithm>
#include <tuple>
#include <vector>

namespace neap::cli {
namespace {

using State = Standing::State;
using Seats = std::vector<os::EtcdSeat>;
using Group = std::vector<const Standing*>;

bool Sits(const Standing& member, const os::EtcdSeat& seat) {
  const std::uint64_t id = member.folder.log.identity.member;
  return seat.peer == member.peer && (seat.id == id || seat.id == 0 || id == 0);
}

bool Lists(const Seats& seats, const Standing& member) {
  return std::ranges::any_of(seats, [&](const os::EtcdSeat& seat) { return Sits(member, seat); });
}

const Standing& At(std::span<const Standing> members, const Address& peer) {
  static const Standing kUnasked{.configured = false};
  const auto found = std::ranges::find(members, peer, &Standing::peer);
  return found == members.end() ? kUnasked : *found;
}

// The higher starts first. Members of every version must agree on it, so the later vote breaks a
// tie, and then the earlier place.
auto Rank(const Standing& member, std::span<const Standing> members) {
  const os::EtcdLog& log = member.folder.log;
  const bool open = log.vote == 0 && log.term > log.last_term;
  return std::tuple(log.last_term, log.last_index,
                    open ? log.term - 1 : std::max(log.term, log.last_term),
                    members.data() - &member);
}

// Those that run or start before `own`, and itself. Nobody, if it is no longer a member.
Group FirstTo(const Standing& own, std::span<const Standing> members) {
  Group first;
  const Standing* longest = &own;
  for (const Standing& member : members) {
    if (member.state == State::kRuns) first.push_back(&member);
    if (member.state == State::kWaits && Rank(member, members) > Rank(*longest, members))
      longest = &member;
  }
  Group witnesses = first;
  witnesses.push_back(longest);
  const auto belongs = [&](const Standing& member) {
    return std::ranges::any_of(witnesses, [&](const Standing* witness) {
      return Lists(witness->folder.members, member) || Lists(witness->folder.next_members, member);
    });
  };
  if (!belongs(own)) return {};
  for (const Standing& member : members) {
    if (member.state == State::kWaits && Rank(member, members) >= Rank(own, members) &&
        belongs(member)) {
      first.push_back(&member);
    }
  }
  return first;
}

// Whether all of the others have applied one admission that it has not. If the newcomer is heard to
// be behind them, whatever was committed since is on all but one of them.
bool LagsByOneAdmission(const Standing& candidate, const Group& first,
                        std::span<const Standing> members) {
  const os::EtcdFolder& folder = candidate.folder;
  if (folder.members.size() == 1) return false;  // It needs no vote.
  return std::ranges::all_of(first, [&](const Standing* other) {
    if (other == &candidate) return true;
    Seats added = other->folder.members;
    std::erase_if(added, [&](auto& seat) { return std::ranges::count(folder.members, seat) > 0; });
    if (added.size() != 1 || other->folder.members.size() != folder.members.size() + 1)
      return false;
    const Standing& newcomer = At(members, added.front().peer);
    // Otherwise the others may be the ones that lag, by a removal.
    const bool admission = std::ranges::count(folder.next_members, added.front()) > 0 ||
                           std::ranges::count(other->unserved, newcomer.peer) > 0;
    return admission && newcomer.state != State::kSilent &&
           std::ranges::count(first, &newcomer) == 0;
  });
}

// Whether none of them could be elected without all of the others.
bool NeedEachOther(const Group& first, std::span<const Standing> members) {
  return std::ranges::all_of(first, [&](const Standing* candidate) {
    // One that is joining does not stand until its log has come to its own admission.
    const os::EtcdFolder& folder = candidate->folder;
    const bool joins = !Lists(folder.members, *candidate);
    const Seats& seats = joins ? folder.next_members : folder.members;
    const bool lags = !joins && LagsByOneAdmission(*candidate, first, members);
    return !Lists(seats, *candidate) || first.size() <= (seats.size() + (lags ? 1 : 0)) / 2 + 1;
  });
}

// An etcd that runs does not tell of an admission that it has yet to apply. It would be of one that
// the config has, unless the config is so old that it names another in place of a listed member.
Seats WithSilentNewcomer(Seats seats, std::span<const Standing> members) {
  auto unknown = std::ranges::count_if(
      seats, [&](const os::EtcdSeat& seat) { return !At(members, seat.peer).configured; });
  for (const Standing& member : members) {
    if (member.configured && member.state == State::kSilent && !member.given_up &&
        !Lists(seats, member) && unknown-- == 0) {
      seats.push_back({0, member.peer});
    }
  }
  return seats;
}

// Every majority must have two members among those with data, since one of them may be old.
Turn JudgeHearing(const Seats& seats, std::span<const Standing> members) {
  bool silence = false;
  std::size_t unproven = 0;
  for (const os::EtcdSeat& seat : seats) {
    const Standing& member = At(members, seat.peer);
    if (member.state == State::kSilent && !member.given_up) silence = true;
    const bool tells = member.state == State::kWaits ||
                       (member.state == State::kRuns && member.folder.log.term > 0);
    if (!tells || !Sits(member, seat)) ++unproven;
  }
  if (!silence) return Turn::kStart;
  return unproven + 2 > seats.size() / 2 + 1 ? Turn::kHearMore : Turn::kStartWithoutSome;
}

}  // namespace

Turn DecideTurn(std::span<const Standing> members, std::size_t own) {
  Seats configured;
  for (const Standing& member : members) {
    if (member.configured) configured.push_back({0, member.peer});
  }
  const std::size_t foreign = std::ranges::count(members, State::kForeign, &Standing::state);
  const Group first = FirstTo(members[own], members);
  if (first.empty() || !NeedEachOther(first, members) || 2 * foreign > configured.size())
    return Turn::kFollow;

  Turn turn = Turn::kStart;
  for (const Standing* member : first) {
    const os::EtcdFolder& folder = member->folder;
    const bool tells = !folder.next_members.empty();
    for (const Seats& seats :
         {folder.members,
          tells ? folder.next_members : WithSilentNewcomer(folder.members, members)}) {
      if (!Lists(seats, *member)) continue;
      // Whatever followed a list, some other member of it knows. A list of one has no other.
      turn = std::min(turn, JudgeHearing(seats.size() > 1 ? seats : configured, members));
    }
  }
  return turn;
}

std::uint64_t NextTerm(std::span<const Standing> members) {
  std::uint64_t term = 0;
  for (const Standing& member : members) term = std::max(term, member.folder.log.term);
  return term + 1;
}

std::optional<std::string> FindFlaw(const os::EtcdFolder& folder, const os::EtcdRoster& roster,
                                    const os::EtcdPosition& acknowledged) {
  const os::EtcdLog& log = folder.log;
  const auto own =
      std::ranges::find(roster.members, log.identity.member, &os::EtcdRoster::Member::id);
  if (own == roster.members.end()) return "etcd does not list its member";
  // A leader never sends again what a member has acknowledged to it, and tells it to apply that.
  if (acknowledged.index > 0 &&
      (log.last_term != acknowledged.term || log.last_index < acknowledged.index)) {
    return "it lacks entries that it has acknowledged, so it has gone back";
  }
  // One that has never served was only admitted, and would be given the same id again.
  const Seats seats = roster.Seats();
  if (own->started() && (!std::ranges::is_permutation(folder.members, seats) ||
                         !std::ranges::is_permutation(folder.next_members, seats))) {
    return "it has other members than etcd has now";
  }
  return std::nullopt;
}

}  // namespace neap::cli
