// The rule, and a model of Raft whose members stop, go back and start by it, in random orders.
#include "cli/serve/etcd_start_rule.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <random>
#include <string>
#include <utility>
#include <vector>

namespace neap::cli {
namespace {

using State = Standing::State;
using Rule = std::function<Turn(const std::vector<Standing>&, std::size_t)>;

constexpr std::uint64_t kId = 1;
constexpr Standing kSilent{State::kSilent};
constexpr Standing kRuns{State::kRuns};
constexpr Standing kEmpty{State::kEmpty};
constexpr Standing kForeign{State::kForeign};

Standing Waits(std::uint64_t index, std::uint64_t term = 2) {
  return {State::kWaits, term, index, term, 0, kId};
}

Turn TheRule(const std::vector<Standing>& members, std::size_t own) {
  return DecideTurn(members, own);
}
Turn TurnOfFirst(const std::vector<Standing>& members) { return DecideTurn(members, 0); }

TEST(EtcdStartRule, ThreeHearEachOtherAndTheTwoLongestStart) {
  EXPECT_EQ(TurnOfFirst({Waits(9), Waits(9), kSilent}), Turn::kHearMore);
  EXPECT_EQ(TurnOfFirst({Waits(9), kRuns, kSilent}), Turn::kHearMore);
  EXPECT_EQ(TurnOfFirst({Waits(8), Waits(9), Waits(7)}), Turn::kStart);
  EXPECT_EQ(TurnOfFirst({Waits(8), kRuns, Waits(9)}), Turn::kFollow);
  EXPECT_EQ(TurnOfFirst({Waits(9), Waits(7, 3), Waits(7, 3)}), Turn::kFollow);
  EXPECT_EQ(TheRule({Waits(9), Waits(9), Waits(9)}, 1), Turn::kStart);
  EXPECT_EQ(TheRule({Waits(9), Waits(9), Waits(9)}, 2), Turn::kFollow);
}

TEST(EtcdStartRule, FiveCanDoWithoutOne) {
  EXPECT_EQ(TurnOfFirst({Waits(9), Waits(9), Waits(9), kRuns, kSilent}), Turn::kStartWithoutSome);
  EXPECT_EQ(TurnOfFirst({Waits(9), Waits(9), Waits(9), kSilent, kSilent}), Turn::kHearMore);
}

TEST(EtcdStartRule, AVoteThatLeftNoEntryMustBeAmongThoseThatStart) {
  const auto voter = [](std::uint64_t index, std::uint64_t choice) {
    return Standing{State::kWaits, 2, index, 3, choice, kId + 1};
  };
  EXPECT_EQ(TurnOfFirst({Waits(9), kRuns, kRuns, voter(8, kId + 2), kSilent}), Turn::kHearMore);
  EXPECT_EQ(TurnOfFirst({Waits(9), kRuns, kRuns, voter(8, 0), kSilent}), Turn::kStartWithoutSome);
  // As when a leader that is stopping has passed its place on.
  EXPECT_EQ(TheRule({Waits(9), Waits(9), Waits(9), voter(9, kId + 1), kSilent}, 3),
            Turn::kStartWithoutSome);
  // It would vote again for the one that it chose, which has forgotten that.
  EXPECT_EQ(TurnOfFirst({voter(9, kId), Waits(9), kRuns, kRuns, kSilent}), Turn::kHearMore);
}

TEST(EtcdStartRule, MembersWithoutThisEtcdsDataCountOnlyOnceAllAreHeard) {
  EXPECT_EQ(TurnOfFirst({Waits(9), Waits(9), Waits(9), kEmpty, kSilent}), Turn::kHearMore);
  EXPECT_EQ(TurnOfFirst({Waits(9), Waits(9), Waits(9), kForeign, kSilent}), Turn::kHearMore);
  EXPECT_EQ(TurnOfFirst({Waits(9), kEmpty, kEmpty}), Turn::kStart);
  EXPECT_EQ(TurnOfFirst({Waits(9), Waits(9), kForeign}), Turn::kStart);
  EXPECT_EQ(TurnOfFirst({Waits(9), kForeign, kForeign}), Turn::kFollow);
}

constexpr const char* kLoss = "a committed entry was lost";

class Model {
 public:
  Model(std::size_t size, std::uint64_t seed, Rule rule)
      : rule_(std::move(rule)), random_(seed), members_(size) {}

  // What went wrong, if anything did.
  std::string Run() {
    for (std::size_t step = 0; step < 130 * members_.size() && broken_.empty(); ++step) {
      // Faults come in bursts, so that there is time to commit something between them.
      if (step % (4 * members_.size()) == 0)
        turmoil_percent_ = std::array{0U, 0U, 15U, 60U}.at(Below(4));
      Step(Below(members_.size()));
    }
    Calm();
    return broken_;
  }

  [[nodiscard]] int starts_by_rule_on_old_folders() const { return starts_on_old_folders_; }

  bool says_that_it_starts = true;  // False is a mistake, for the model to find.

 private:
  enum class Phase : std::uint8_t { kDown, kWaits, kRuns };
  enum class Role : std::uint8_t { kFollower, kCandidate, kLeader };

  struct Entry {
    std::uint64_t term = 0;
    std::uint64_t serial = 0;  // When it was proposed.
    bool operator==(const Entry&) const = default;
  };

  struct Folder {
    std::uint64_t term = 0;
    std::optional<std::size_t> vote;
    std::vector<Entry> log;

    [[nodiscard]] std::pair<std::uint64_t, std::size_t> End() const {
      return {log.empty() ? 0 : log.back().term, log.size()};
    }
  };

  struct Member {
    Folder folder;
    Folder copy;
    bool empty = false;
    bool old = false;       // It counts as such until a later entry is committed.
    bool has_turn = false;  // By its last round.
    bool lingers = false;   // Over its round, so that its answers grow very stale.
    std::uint64_t stopped_at = 0;
    Phase phase = Phase::kRuns;
    Role role = Role::kFollower;
    std::optional<std::uint64_t> proposed_after;  // It has asked a quorum to commit an entry.
    std::vector<std::size_t> replies;             // By member: votes, or entries acknowledged.
    std::vector<std::optional<Standing>> heard;   // In this round.
  };

  std::size_t Below(std::size_t limit) { return random_() % limit; }
  bool Chance(unsigned percent) { return Below(100) < percent; }
  [[nodiscard]] std::size_t majority() const { return members_.size() / 2 + 1; }

  void Step(std::size_t who) {
    Member& member = members_[who];
    const unsigned reach_percent = Chance(50) ? 50 : 85;
    if (member.phase == Phase::kWaits && member.lingers && Chance(90)) return;
    if (member.phase == Phase::kDown) {
      if (Chance(50)) Spoil(member);
      if (Chance(60)) Wait(member);
    } else if (Chance(turmoil_percent_)) {
      Stop(member);
    } else if (member.phase == Phase::kWaits) {
      Ask(who, reach_percent);
    } else if (member.role != Role::kFollower || Chance(15)) {
      Act(who, reach_percent);
    }
    if (!member.empty && Chance(15)) member.copy = member.folder;
  }

  void Stop(Member& member) {
    if (member.phase == Phase::kRuns) member.stopped_at = serial_;
    member.phase = Phase::kDown;
    member.proposed_after.reset();
    member.has_turn = false;
    member.role = Role::kFollower;
  }

  void Wait(Member& member) {
    member.phase = Phase::kWaits;
    member.lingers = Chance(15);
    member.heard.assign(members_.size(), std::nullopt);
  }

  // A minority may be empty or old, and one of those may be old.
  void Spoil(Member& member) {
    const auto old = std::ranges::count(members_, true, &Member::old);
    const std::size_t spoilt = old + std::ranges::count(members_, true, &Member::empty);
    if (member.empty || (!member.old && spoilt + majority() >= members_.size())) return;
    if (Chance(5)) {
      member = {.empty = true, .stopped_at = serial_, .phase = Phase::kDown};
    } else if (old == 0 || member.old) {
      member.folder = member.copy;
      member.old = true;
    }
  }

  [[nodiscard]] Standing StandingOf(std::size_t who, std::size_t asker) const {
    const Member& member = members_[who];
    if (member.phase != Phase::kWaits) return member.phase == Phase::kRuns ? kRuns : kSilent;
    if (member.empty) return kEmpty;
    if (says_that_it_starts && who != asker && (member.proposed_after || member.has_turn))
      return kRuns;
    const auto [last_term, last_index] = member.folder.End();
    return {State::kWaits,
            last_term,
            last_index,
            member.folder.term,
            member.folder.vote ? *member.folder.vote + 1 : 0,
            who + 1};
  }

  [[nodiscard]] bool CommittedAfter(std::uint64_t serial) const {
    return !committed_.empty() && committed_.back().serial > serial;
  }

  // A round's answers come one by one, and anything may happen between them.
  void Ask(std::size_t who, unsigned reach_percent) {
    Member& member = members_[who];
    if (member.proposed_after && Chance(50)) {
      if (CommittedAfter(*std::exchange(member.proposed_after, std::nullopt))) return Start(who);
    } else if (!member.proposed_after && CommittedAfter(member.stopped_at) && Chance(50)) {
      member.proposed_after = serial_;
    }
    if (member.empty) return;
    std::vector<Standing> answers;
    for (std::size_t other = 0; other < members_.size(); ++other) {
      std::optional<Standing>& answer = member.heard[other];
      if (!answer && Chance(reach_percent))
        answer =
            other == who || Chance((100 + reach_percent) / 2) ? StandingOf(other, who) : kSilent;
      if (answer) answers.push_back(*answer);
    }
    if (answers.size() < members_.size()) return;
    Wait(member);
    const bool had_turn = member.has_turn;
    member.has_turn = rule_(answers, who) >= Turn::kStartWithoutSome;
    if (!had_turn || !member.has_turn) return;
    starts_on_old_folders_ += member.old ? 1 : 0;
    Start(who);
  }

  void Start(std::size_t who) {
    members_[who].phase = Phase::kRuns;
    if (!std::exchange(members_[who].empty, false)) return;
    for (Member& other : members_) {  // It has a new id.
      if (!other.replies.empty()) other.replies[who] = 0;
    }
  }

  void Act(std::size_t who, unsigned reach_percent) {
    Member& member = members_[who];
    if (member.role == Role::kFollower || (member.role == Role::kCandidate && Chance(50))) {
      member.folder.term++;
      member.folder.vote = who;
      member.role = Role::kCandidate;
      member.replies.assign(members_.size(), 0);
      member.replies[who] = 1;
    }
    if (member.role == Role::kCandidate) {
      ForEachReached(who, reach_percent, [&](std::size_t voter) { AskForVote(who, voter); });
      if (member.role != Role::kCandidate || Count(member, 1) < majority()) return;
      member.role = Role::kLeader;
      member.replies.assign(members_.size(), 0);
    }
    member.folder.log.push_back({member.folder.term, ++serial_});
    member.replies[who] = member.folder.log.size();
    ForEachReached(who, reach_percent, [&](std::size_t follower) { Replicate(who, follower); });
    if (member.role == Role::kLeader) Commit(member);
  }

  // Those that hear it, and are not in a later term.
  void ForEachReached(std::size_t who, unsigned reach_percent,
                      const std::function<void(std::size_t)>& receive) {
    for (std::size_t other = 0; other < members_.size(); ++other) {
      if (other == who || members_[other].phase != Phase::kRuns || !Chance(reach_percent)) continue;
      if (Learn(members_[who], members_[other].folder.term)) return;
      Learn(members_[other], members_[who].folder.term);
      receive(other);
    }
  }

  static bool Learn(Member& member, std::uint64_t term) {
    if (term <= member.folder.term) return false;
    member.folder.term = term;
    member.folder.vote.reset();
    member.role = Role::kFollower;
    return true;
  }

  static std::size_t Count(const Member& member, std::size_t least) {
    return std::ranges::count_if(member.replies, [&](std::size_t reply) { return reply >= least; });
  }

  void AskForVote(std::size_t candidate, std::size_t voter) {
    Folder& folder = members_[voter].folder;
    // etcd would repeat a vote for the same candidate. The journal has the one case that leaves.
    if (folder.vote || members_[candidate].folder.End() < folder.End()) return;
    folder.vote = candidate;
    members_[candidate].replies[voter] = 1;
  }

  void Replicate(std::size_t leader, std::size_t follower) {
    const std::vector<Entry>& sent = members_[leader].folder.log;
    std::vector<Entry>& log = members_[follower].folder.log;
    const auto [own, theirs] = std::ranges::mismatch(log, sent);
    if (own != log.end() && theirs != sent.end() && own->term == theirs->term)
      broken_ = "a term had two leaders, and their logs differ";
    members_[follower].role = Role::kFollower;
    log = sent;
    members_[leader].replies[follower] = sent.size();
  }

  void Commit(const Member& leader) {
    std::vector<Entry> log = leader.folder.log;
    while (!log.empty() && Count(leader, log.size()) < majority()) log.pop_back();
    if (log.empty() || log.back().term != leader.folder.term) return;
    const auto [known, added] = std::ranges::mismatch(committed_, log);
    if (added == log.end()) return;
    if (known != committed_.end()) broken_ = kLoss;
    committed_ = log;
    for (Member& member : members_) member.old &= !CommittedAfter(member.stopped_at);
  }

  // With no more faults, every member must come to run, and more must be committed.
  void Calm() {
    const std::uint64_t began = serial_;
    for (int step = 0; step < 2000 && broken_.empty(); ++step) {
      const std::size_t who = Below(members_.size());
      const Phase phase = members_[who].phase;
      if (phase == Phase::kDown) Wait(members_[who]);
      phase == Phase::kRuns ? Act(who, 100) : Ask(who, 100);
      const auto runs = [](const Member& member) { return member.phase == Phase::kRuns; };
      if (std::ranges::all_of(members_, runs) && CommittedAfter(began)) {
        return;
      }
    }
    if (broken_.empty()) broken_ = "it never recovered";
  }

  const Rule rule_;
  std::mt19937_64 random_;
  std::vector<Member> members_;
  std::vector<Entry> committed_;
  std::uint64_t serial_ = 0;
  unsigned turmoil_percent_ = 0;
  int starts_on_old_folders_ = 0;
  std::string broken_;
};

constexpr std::uint64_t kSeeds = 5'000;

class EtcdStartModel : public testing::TestWithParam<std::size_t> {};

TEST_P(EtcdStartModel, NothingCommittedIsLostAndAllComeToRun) {
  std::uint64_t risky_starts = 0;
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Model model(GetParam(), seed, TheRule);
    ASSERT_EQ(model.Run(), "") << "seed " << seed;
    risky_starts += model.starts_by_rule_on_old_folders();
  }
  EXPECT_GT(risky_starts, kSeeds / 10);
}

INSTANTIATE_TEST_SUITE_P(Members, EtcdStartModel, testing::Values(3, 4, 5, 7));

// The rest show that the model can tell, by leaving out a part of the rule.
bool FindsLoss(std::size_t size, const Rule& rule, bool says_that_it_starts = true) {
  for (std::uint64_t seed = 0; seed < 20 * kSeeds; ++seed) {
    Model model(size, seed, rule);
    model.says_that_it_starts = says_that_it_starts;
    if (model.Run() == kLoss) return true;
  }
  return false;
}

TEST(EtcdStartModelFindsALoss, IfMembersStartAtOnce) {
  EXPECT_TRUE(FindsLoss(3, [](const auto&, std::size_t) { return Turn::kStart; }));
}

TEST(EtcdStartModelFindsALoss, IfAllStartOnceAllAreHeard) {
  EXPECT_TRUE(FindsLoss(3, [](const std::vector<Standing>& members, std::size_t) {
    const bool all = std::ranges::count(members, State::kSilent, &Standing::state) == 0;
    return all ? Turn::kStart : Turn::kHearMore;
  }));
}

TEST(EtcdStartModelFindsALoss, IfAnEmptyMemberCountsAsOneWithData) {
  EXPECT_TRUE(FindsLoss(5, [](std::vector<Standing> members, std::size_t own) {
    for (Standing& member : members) {
      if (member.state == State::kEmpty) member.state = State::kWaits;
    }
    return DecideTurn(members, own);
  }));
}

TEST(EtcdStartModelFindsALoss, IfAMemberStartsOnAnswersFromWhileItSaidThatItWaits) {
  EXPECT_TRUE(FindsLoss(3, TheRule, /*says_that_it_starts=*/false));
}

}  // namespace
}  // namespace neap::cli
