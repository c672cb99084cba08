#include "cli/serve/etcd_start_rule.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

#include "tests/cli/etcd_model.h"

namespace neap::cli {
namespace {

using State = Standing::State;
using Seats = std::vector<os::EtcdSeat>;

// The members on these machines, whose ids are one more.
Seats On(std::initializer_list<std::size_t> machines) {
  Seats seats;
  for (const std::size_t machine : machines)
    seats.push_back({machine + 1, std::to_string(machine)});
  return seats;
}

Standing Silent() { return {State::kSilent}; }
Standing Empty() { return {State::kEmpty}; }
Standing Foreign() { return {State::kForeign}; }
Standing Runs(Seats seats = {}, std::uint64_t term = 2) {
  return {State::kRuns, {{.term = term}, std::move(seats)}};
}
Standing Waits(std::uint64_t index, std::uint64_t term = 2) {
  return {State::kWaits, {{.last_term = term, .last_index = index, .term = term}}};
}
Standing Waits(std::uint64_t index, const Seats& seats, const Seats& next = {}) {
  Standing member = Waits(index);
  member.folder.members = seats;
  member.folder.next_members = next.empty() ? seats : next;
  return member;
}
Standing NotInConfig(Standing member) {
  member.configured = false;
  return member;
}

// Each is on the machine of its place, and lists them all unless it has a list.
Turn TurnOf(std::vector<Standing> members, std::size_t own = 0) {
  Seats all;
  for (Standing& member : members) {
    all.push_back(On({all.size()}).front());
    member.folder.log.identity.member = all.back().id;
    member.peer = all.back().peer;
  }
  for (Standing& member : members) {
    if (member.folder.members.empty()) member.folder.members = member.folder.next_members = all;
  }
  return DecideTurn(members, own);
}

TEST(EtcdStartRule, ThreeHearEachOtherAndTheTwoLongestStart) {
  EXPECT_EQ(TurnOf({Waits(9), Waits(9), Silent()}), Turn::kHearMore);
  EXPECT_EQ(TurnOf({Waits(9), Runs(), Silent()}), Turn::kHearMore);
  EXPECT_EQ(TurnOf({Waits(8), Waits(9), Waits(7)}), Turn::kStart);
  EXPECT_EQ(TurnOf({Waits(8), Runs(), Waits(9)}), Turn::kFollow);
  EXPECT_EQ(TurnOf({Waits(9), Waits(7, 3), Waits(7, 3)}), Turn::kFollow);
  EXPECT_EQ(TurnOf({Waits(9), Waits(9), Waits(9)}, 1), Turn::kStart);
  EXPECT_EQ(TurnOf({Waits(9), Waits(9), Waits(9)}, 2), Turn::kFollow);
}

TEST(EtcdStartRule, FiveCanDoWithoutOne) {
  EXPECT_EQ(TurnOf({Waits(9), Waits(9), Waits(9), Runs(), Silent()}), Turn::kStartWithoutSome);
  EXPECT_EQ(TurnOf({Waits(9), Waits(9), Waits(9), Silent(), Silent()}), Turn::kHearMore);
}

TEST(EtcdStartRule, ItStartsPastEveryTermThatItHears) {
  Standing voter = Waits(8);
  voter.folder.log.term = 3;
  voter.folder.log.vote = 1;
  EXPECT_EQ(NextTerm(std::vector{Waits(9), Runs(), voter, Silent()}), 4);
  EXPECT_EQ(NextTerm(std::vector{Waits(9), Runs({}, 7), voter, Silent()}), 8);
  EXPECT_EQ(TurnOf({Waits(9), Runs(), Runs(), voter, Silent()}), Turn::kStartWithoutSome);
  EXPECT_EQ(TurnOf({Waits(9), Runs(), Runs({}, 0), voter, Silent()}), Turn::kHearMore);
  EXPECT_EQ(TurnOf({Waits(9), Runs(), Runs({}, 0), voter, voter}), Turn::kStart);
  // As when a leader that is stopping has passed its place on.
  voter.folder.log.last_index = 9;
  EXPECT_EQ(TurnOf({Waits(9), Waits(9), Waits(9), voter, Silent()}, 3), Turn::kStartWithoutSome);
}

TEST(EtcdStartRule, EmptyMembersMayNotBeMembersYet) {
  const Seats three = On({0, 1, 2});
  const Seats four = On({0, 1, 2, 3});
  const auto with_two_empty = [](Standing own, Standing second, Standing third) {
    return TurnOf({std::move(own), std::move(second), std::move(third), Empty(), Empty()});
  };
  EXPECT_EQ(with_two_empty(Waits(8, three), Waits(9, three), Waits(7, three)), Turn::kStart);
  EXPECT_EQ(with_two_empty(Waits(7, three), Waits(9, three), Waits(8, three)), Turn::kFollow);
  EXPECT_EQ(with_two_empty(Waits(7), Runs(three), Runs(three)), Turn::kFollow);
  EXPECT_EQ(with_two_empty(Waits(7), Runs(three), Runs()), Turn::kFollow);
  EXPECT_EQ(with_two_empty(Waits(7), Runs(), Runs()), Turn::kStart);
  EXPECT_EQ(with_two_empty(Waits(7, three, four), Runs(four), Runs(four)), Turn::kStart);
  EXPECT_EQ(with_two_empty(Waits(7, three, four), Runs(three), Runs(four)), Turn::kFollow);
  // The fourth may have been removed instead, unless it has yet to serve.
  Standing admitted = Runs(four);
  EXPECT_EQ(with_two_empty(Waits(7, three), admitted, admitted), Turn::kFollow);
  admitted.unserved = {"3"};
  EXPECT_EQ(with_two_empty(Waits(7, three), admitted, admitted), Turn::kStart);
}

TEST(EtcdStartRule, MembersWithoutThisEtcdsDataCountOnlyOnceAllAreHeard) {
  EXPECT_EQ(TurnOf({Waits(9), Waits(9), Waits(9), Empty(), Silent()}), Turn::kHearMore);
  EXPECT_EQ(TurnOf({Waits(9), Waits(9), Waits(9), Foreign(), Silent()}), Turn::kHearMore);
  EXPECT_EQ(TurnOf({Waits(9), Empty(), Empty()}), Turn::kStart);
  EXPECT_EQ(TurnOf({Waits(9), Waits(9), Foreign()}), Turn::kStart);
  EXPECT_EQ(TurnOf({Waits(9), Foreign(), Foreign()}), Turn::kFollow);
}

TEST(EtcdStartRule, AFolderFromWhenItWasAloneDoesNotStart) {
  const Standing alone = Waits(5, On({0}));
  EXPECT_EQ(TurnOf({alone, Waits(9), Empty()}), Turn::kFollow);
  EXPECT_EQ(TurnOf({alone, Silent(), Silent()}), Turn::kHearMore);
  EXPECT_EQ(TurnOf({alone, Empty(), Empty()}), Turn::kStart);

  os::EtcdFolder folder = alone.folder;
  folder.log.identity.member = 1;
  os::EtcdRoster roster{.members = {{1, "a", "0", "client"}}};
  EXPECT_EQ(FindFlaw(folder, roster, {}), std::nullopt);
  roster.members.push_back({2, "b", "1", "client"});
  EXPECT_NE(FindFlaw(folder, roster, {}), std::nullopt);
}

// The config names machine 2, whose member has moved to machine 3.
TEST(EtcdStartRule, TheMembersToHearAreThoseThatEtcdLists) {
  const Seats before = On({0, 1, 2});
  const Seats after = On({0, 1, 3});
  for (const Standing& left : {Waits(4, before), Empty(), Silent()}) {
    for (const Standing& own : {Waits(8, after), Waits(5, before)})
      EXPECT_EQ(TurnOf({own, Waits(7, after), left, NotInConfig(Silent())}), Turn::kHearMore);
    EXPECT_EQ(TurnOf({Waits(8, after), Waits(7, after), left, NotInConfig(Waits(9, after))}),
              Turn::kStart);
  }
  Standing given_up = NotInConfig(Silent());
  given_up.given_up = true;
  EXPECT_EQ(TurnOf({Waits(8, after), Waits(7, after), Empty(), given_up}), Turn::kStart);
}

constexpr std::uint64_t kSeeds = 5'000;

struct Case {
  std::size_t first_members = 0;
  std::size_t members = 0;
  bool moves = false;
  // The model's changes take long, and are full of faults. See journal/etcd-terms-and-lists.md.
  std::uint64_t most_stuck_in_a_change = 0;
};

class EtcdStartModel : public testing::TestWithParam<Case> {};

TEST_P(EtcdStartModel, NothingCommittedIsLostAndAllComeToRun) {
  const Case& given = GetParam();
  std::uint64_t risky_starts = 0;
  std::uint64_t changes = 0;
  std::uint64_t stuck = 0;
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    const EtcdOutcome outcome =
        RunEtcdModel({given.first_members, given.members, given.moves}, seed);
    risky_starts += outcome.starts_on_old_folders;
    changes += outcome.changes_of_members;
    stuck += outcome.broken == kStuckInAChange ? 1 : 0;
    if (outcome.broken != kStuckInAChange) ASSERT_EQ(outcome.broken, "") << "seed " << seed;
  }
  EXPECT_GT(risky_starts, given.first_members > 1 ? kSeeds / 10 : kSeeds / 20);
  EXPECT_GT(changes, kSeeds / 10);
  EXPECT_LE(stuck, given.most_stuck_in_a_change);
}

INSTANTIATE_TEST_SUITE_P(Members, EtcdStartModel,
                         testing::Values(Case{3, 3, false, 5}, Case{4, 4, false, 25},
                                         Case{5, 5, false, 5}, Case{7, 7, false, 5},
                                         Case{3, 3, true, 15}, Case{5, 5, true, 15},
                                         Case{1, 3, false, 50}, Case{1, 5, false, 350},
                                         Case{3, 5, false, 600}),
                         [](const testing::TestParamInfo<Case>& one) {
                           return fmt::format("From{}To{}{}", one.param.first_members,
                                              one.param.members, one.param.moves ? "Moving" : "");
                         });

// The rest show that the model can tell, by leaving out a part of the rule.
bool Finds(const EtcdScenario& scenario, std::string_view broken = kLoss) {
  for (std::uint64_t seed = 0; seed < 20 * kSeeds; ++seed) {
    if (RunEtcdModel(scenario, seed).broken == broken) return true;
  }
  return false;
}

Turn ByTheConfig(std::vector<Standing> members, std::size_t own) {
  Seats seats;
  for (const Standing& member : members) {
    if (member.configured) seats.push_back({0, member.peer});
  }
  for (Standing& member : members) {
    if (!member.configured) member.state = State::kSilent;
    member.folder.members = member.folder.next_members = seats;
  }
  return DecideTurn(members, own);
}

TEST(EtcdStartModelFindsALoss, IfMembersStartAtOnce) {
  EXPECT_TRUE(Finds({.decide_turn = [](const auto&, std::size_t) { return Turn::kStart; }}));
}

TEST(EtcdStartModelFindsALoss, IfAllStartOnceAllAreHeard) {
  EXPECT_TRUE(Finds({.decide_turn = [](const std::vector<Standing>& members, std::size_t) {
    const bool all = std::ranges::count(members, State::kSilent, &Standing::state) == 0;
    return all ? Turn::kStart : Turn::kHearMore;
  }}));
}

TEST(EtcdStartModelFindsALoss, IfAnEmptyMemberCountsAsOneWithData) {
  const auto rule = [](std::vector<Standing> members, std::size_t own) {
    for (Standing& member : members) {
      if (member.state == State::kEmpty) member.state = State::kWaits;
    }
    return DecideTurn(members, own);
  };
  EXPECT_TRUE(Finds({.first_members = 5, .members = 5, .decide_turn = rule}));
}

TEST(EtcdStartModelFindsALoss, IfAMemberStartsOnAnswersFromWhileItSaidThatItWaits) {
  EXPECT_TRUE(Finds({.says_that_it_starts = false}));
}

// Bug 30.100.
TEST(EtcdStartModelFindsALoss, IfAFoldersListIsNotCompared) {
  const auto by_its_log = [](const os::EtcdFolder& folder, const os::EtcdRoster& roster,
                             const os::EtcdPosition& acknowledged) {
    return FindFlaw({folder.log, roster.Seats(), roster.Seats()}, roster, acknowledged);
  };
  EXPECT_TRUE(Finds({.first_members = 1, .find_flaw = by_its_log}));
  EXPECT_TRUE(Finds({.first_members = 1, .decide_turn = ByTheConfig}));
}

// Bugs 26.93 and 26.94.
TEST(EtcdStartModelFindsALoss, AndAnOutageIfMembersMoveAndTheConfigIsTakenForTheList) {
  EXPECT_TRUE(Finds({.moves = true, .decide_turn = ByTheConfig}));
  EXPECT_TRUE(Finds({.moves = true, .decide_turn = ByTheConfig}, kStuck));
}

// Bug 30.130.
TEST(EtcdStartModelFindsALoss, IfAMemberKeepsItsTermWithNoQuorum) {
  const EtcdScenario five{.first_members = 5, .members = 5, .raises_term_with_no_quorum = false};
  EXPECT_TRUE(Finds(five, kTwoLeaders));
  EXPECT_TRUE(Finds(five, kWrongApply));
}

// Bug 30.131.
TEST(EtcdStartModelFindsALoss, IfAMemberKeepsItsTermBesideAQuorum) {
  EXPECT_TRUE(
      Finds({.first_members = 5, .members = 5, .raises_term_beside_quorum = false}, kWrongApply));
}

}  // namespace
}  // namespace neap::cli
