#include "tests/cli/etcd_model.h"

#include <algorithm>
#include <array>
#include <optional>
#include <random>
#include <utility>

namespace neap::cli {
namespace {

using State = Standing::State;
// The id of the member on each machine, or zero. The last machines are spares.
constexpr std::size_t kMachines = 9;
using List = std::array<std::uint8_t, kMachines>;

std::size_t SizeOf(const List& list) { return list.size() - std::ranges::count(list, 0); }
Address PeerOf(std::size_t machine) { return std::to_string(machine); }

std::vector<os::EtcdSeat> SeatsOf(const List& list) {
  std::vector<os::EtcdSeat> seats;
  for (std::size_t machine = 0; machine < kMachines; ++machine) {
    if (list.at(machine) != 0) seats.push_back({list.at(machine), PeerOf(machine)});
  }
  return seats;
}

struct Entry {
  std::uint64_t term = 0;
  std::uint64_t serial = 0;  // When it was proposed.
  List list{};               // The members, once it is committed.
  bool operator==(const Entry&) const = default;
};

struct Folder {
  std::uint8_t id = 0;  // Zero if it is empty.
  std::uint64_t term = 0;
  std::uint8_t vote = 0;
  std::vector<Entry> log;
  std::size_t commit = 0;

  [[nodiscard]] std::pair<std::uint64_t, std::size_t> End() const {
    return {log.empty() ? 0 : log.back().term, log.size()};
  }
  [[nodiscard]] List Members() const { return commit == 0 ? List{} : log[commit - 1].list; }
  [[nodiscard]] List NextMembers() const { return log.empty() ? List{} : log.back().list; }
  [[nodiscard]] os::EtcdFolder AsRead() const {
    return {{{1, id}, End().first, End().second, term, vote},
            SeatsOf(Members()),
            SeatsOf(NextMembers())};
  }
};

enum class Phase : std::uint8_t { kDown, kWaits, kRuns };
enum class Role : std::uint8_t { kFollower, kCandidate, kLeader };

struct Member {
  Folder folder;
  Folder copy;
  std::size_t stored_commit = 0;    // It is synced only with an entry.
  std::vector<std::size_t> config;  // The machine of each name.
  std::vector<std::size_t> left;    // As in etcd_left.h.
  bool old = false;                 // It counts as such until it can do no harm.
  bool frozen = false;              // It runs, but neither hears nor acts.
  bool has_turn = false;            // By its last round.
  bool lingers = false;             // Over its round, so that its answers grow very stale.
  bool stays_down = false;
  std::uint64_t stopped_at = 0;
  Phase phase = Phase::kDown;
  Role role = Role::kFollower;
  std::optional<std::uint64_t> proposed_after;   // It has asked a quorum to commit an entry.
  std::array<std::size_t, 256> replies{};        // By id: votes, or entries acknowledged.
  std::vector<std::optional<Standing>> heard;    // In this round.
  std::array<std::uint64_t, kMachines> terms{};  // As first heard since it stopped.
};

class Model {
 public:
  Model(const EtcdScenario& scenario, std::uint64_t seed)
      : scenario_(scenario), random_(seed), members_(scenario.members + (scenario.moves ? 2 : 0)) {
    List first{};
    for (std::size_t machine = 0; machine < scenario.members; ++machine) {
      config_.push_back(machine);
      if (machine < scenario.first_members) first.at(machine) = ++last_id_;
    }
    committed_ = {{1, 0, first}};
    for (std::size_t machine = 0; machine < members_.size(); ++machine) {
      Member& member = members_[machine];
      member.config = config_;
      if (first.at(machine) == 0) continue;
      member.copy = member.folder = {first.at(machine), 1, 0, committed_, 1};
      member.stored_commit = 1;
      member.phase = Phase::kRuns;
    }
  }

  EtcdOutcome Run() {
    // In some runs the folders go back a long way.
    const unsigned copy_percent = std::array{0U, 3U, 15U, 15U, 50U}.at(Below(5));
    asks_first_ = Chance(60);
    spite_percent_ = std::array{0U, 10U, 30U}.at(Below(3));
    for (std::size_t step = 0; step < 130 * members_.size() && sound(); ++step) {
      // Faults come in bursts, so that there is time to commit something between them.
      if (step % (4 * members_.size()) == 0) {
        turmoil_percent_ = std::array{0U, 0U, 15U, 60U}.at(Below(4));
        if (scenario_.moves && Chance(15)) Move();
      }
      const std::size_t who = Below(members_.size());
      Step(who);
      Member& member = members_[who];
      if (member.folder.id != 0 && Chance(copy_percent)) {
        member.copy = member.folder;
        member.copy.commit = member.stored_commit;
      }
    }
    Calm();
    return outcome_;
  }

 private:
  std::size_t Below(std::size_t limit) { return random_() % limit; }
  bool Chance(unsigned percent) { return Below(100) < percent; }
  [[nodiscard]] bool sound() const { return outcome_.broken.empty(); }
  [[nodiscard]] const List& truth() const { return committed_.back().list; }
  [[nodiscard]] bool InUse(std::size_t machine) const {
    return std::ranges::count(config_, machine) > 0;
  }
  [[nodiscard]] bool Hears(std::size_t who) const {
    return members_[who].phase == Phase::kRuns && !members_[who].frozen;
  }
  [[nodiscard]] bool CommittedAfter(std::uint64_t serial) const {
    return committed_.back().serial > serial;
  }
  [[nodiscard]] bool MostRun(const List& list) const {
    std::size_t running = 0;
    for (std::size_t who = 0; who < members_.size(); ++who)
      running += Hears(who) && members_[who].folder.id == list.at(who) ? 1 : 0;
    return 2 * running > SizeOf(list);
  }

  // One that has a quorum now.
  Member* Leader() {
    Member* leader = nullptr;
    for (std::size_t who = 0; who < members_.size(); ++who) {
      Member& member = members_[who];
      if (Hears(who) && member.role == Role::kLeader &&
          member.folder.term == committed_.back().term)
        leader = &member;
    }
    return MostRun(truth()) ? leader : nullptr;
  }

  // ---- Faults

  void Step(std::size_t who) {
    Member& member = members_[who];
    const unsigned reach_percent = Chance(50) ? 50 : 85;
    // A machine that a member has left may start again too.
    if (!InUse(who) && member.folder.id == 0 && member.copy.id == 0) return;
    if (member.phase == Phase::kWaits && member.lingers && Chance(90)) return;
    if (member.frozen) {
      member.frozen = Chance(90 + spite_percent_ / 4);
    } else if (member.phase == Phase::kDown) {
      if (Chance(50)) Spoil(who);
      if (Chance(member.stays_down ? 5 : 60)) Wait(member);
    } else if (Chance(turmoil_percent_)) {
      member.frozen = member.phase == Phase::kRuns && Chance(20);
      if (!member.frozen) Stop(member);
    } else if (member.phase == Phase::kWaits) {
      Ask(who, reach_percent);
    } else if (member.role == Role::kLeader || Stands(member)) {
      const Folder before = member.folder;
      const bool led = member.role == Role::kLeader;
      Act(who, reach_percent);
      if (member.role != Role::kLeader || !Chance(spite_percent_)) return;
      member.frozen = led;
      if (!led) member.copy = before;
      // Either a leader freezes, or a winner stops. So may those that have its last entry.
      const Entry last = member.folder.log.back();
      for (Member& other : members_) {
        if (other.frozen || other.folder.log.empty() || other.folder.log.back() != last) continue;
        if (led && !Chance(30)) continue;
        Stop(other);
        other.stays_down = !led && &other != &member;
      }
    }
  }

  // In some runs it first asks whether it could win, as etcd does. Terms then last longer.
  bool Stands(const Member& member) {
    if (!asks_first_) return member.role == Role::kCandidate || Chance(15);
    return Leader() == nullptr && MostRun(member.folder.Members()) && Chance(40);
  }

  void Stop(Member& member) {
    if (member.phase == Phase::kRuns) member.stopped_at = serial_;
    member.folder.commit = member.stored_commit;
    member.phase = Phase::kDown;
    member.proposed_after.reset();
    member.has_turn = member.frozen = false;
    member.role = Role::kFollower;
    member.terms = {};
  }

  void Wait(Member& member) {
    member.phase = Phase::kWaits;
    member.stays_down = false;
    member.lingers = Chance(15);
    member.heard.assign(members_.size(), std::nullopt);
  }

  // A minority may be empty or old, and one of those may be old.
  [[nodiscard]] bool CanSpare(std::size_t machine) const {
    std::size_t spoilt = 1;
    for (std::size_t other = 0; other < members_.size(); ++other) {
      const Member& member = members_[other];
      const bool lost = member.folder.id != truth().at(other) || member.folder.log.empty();
      spoilt += other != machine && (member.old || (truth().at(other) != 0 && lost)) ? 1 : 0;
    }
    return 2 * spoilt < SizeOf(truth());
  }

  void Spoil(std::size_t who) {
    Member& member = members_[who];
    if (member.folder.id == 0 || !CanSpare(who)) return;
    if (Chance(5)) {
      Empty(member);
    } else if (member.copy.id != 0 &&
               (member.old || std::ranges::count(members_, true, &Member::old) == 0)) {
      member.folder = member.copy;
      member.stored_commit = member.copy.commit;
      member.old = true;
    }
  }

  void Empty(Member& member) {
    member.folder = {};
    member.stored_commit = 0;
    member.old = member.has_turn = false;
    member.stopped_at = serial_;
  }

  // ---- Changes of members

  bool Propose(Member& leader, const List& list) {
    Folder& folder = leader.folder;
    if (folder.NextMembers() != folder.Members() || folder.Members() != truth()) return false;
    if (SizeOf(list) > 2 && !MostRun(list)) return false;
    folder.log.push_back({folder.term, ++serial_, list});
    leader.stored_commit = folder.commit;
    ++outcome_.changes_of_members;
    return true;
  }

  // As `neap etcd replace` does. It rewrites the files once etcd has let the member go.
  void Move() {
    Member* const leader = Leader();
    const std::size_t from = config_[Below(config_.size())];
    if (leader == nullptr || leader == &members_[from] || !CanSpare(from) ||
        scenario_.members + moved_ == members_.size()) {
      return;
    }
    Stop(members_[from]);
    List list = truth();
    list.at(from) = 0;
    if (list == truth() || !MostRun(list) || !Propose(*leader, list)) return;
    Act(leader - members_.data(), 100);
    if (truth() != list) return;
    const std::size_t to = scenario_.members + moved_++;
    std::ranges::replace(config_, from, to);
    left_.push_back(from);
    for (std::size_t machine = 0; machine < members_.size(); ++machine) {
      if (machine != to && !(InUse(machine) && Chance(50))) continue;
      members_[machine].config = config_;
      members_[machine].left = left_;
    }
  }

  // As in etcd_entry.cc.
  void Join(std::size_t who) {
    Member& member = members_[who];
    Member* const leader = Leader();
    List list = truth();
    const std::uint8_t id = list.at(who);
    if (!InUse(who)) return;
    if (id != 0 && !begun_.at(id)) {
      if (leader == nullptr && SizeOf(list) != 2) return;
      begun_.at(id) = true;
      member.folder = {.id = id};
      member.phase = Phase::kRuns;
    } else if (leader != nullptr && (id == 0 || SizeOf(list) > 2) && last_id_ < UINT8_MAX) {
      list.at(who) = id == 0 ? last_id_ + 1 : 0;
      if (Propose(*leader, list) && id == 0) begun_.at(++last_id_) = false;
    }
  }

  // ---- Starting, as in etcd_return.cc

  Standing StandingOf(std::size_t who, std::size_t asker, unsigned reach_percent) {
    const Member& member = members_[who];
    if (member.phase == Phase::kDown || member.frozen) return {};
    if (member.folder.id == 0) return {State::kEmpty};
    std::uint64_t& term = members_[asker].terms.at(who);
    if (member.phase == Phase::kRuns) {
      const bool calls = member.folder.Members().at(asker) == members_[asker].folder.id;
      const bool tells = member.role == Role::kLeader ? calls || Chance(50) : Chance(reach_percent);
      if (term == 0 && tells) term = member.folder.term;
      Standing standing{State::kRuns, {{.identity = {1, member.folder.id}, .term = term}}};
      standing.folder.members = SeatsOf(member.folder.Members());
      for (const os::EtcdSeat& seat : standing.folder.members) {
        if (!served_.at(seat.id)) standing.unserved.push_back(seat.peer);
      }
      return standing;
    }
    term = member.folder.term;
    const bool starts = member.proposed_after || member.has_turn;
    return {scenario_.says_that_it_starts && who != asker && starts ? State::kRuns : State::kWaits,
            member.folder.AsRead()};
  }

  // A round's answers come one by one, and anything may happen between them.
  void Ask(std::size_t who, unsigned reach_percent) {
    Member& member = members_[who];
    if (member.folder.id == 0) return Join(who);
    if (member.proposed_after && Chance(50)) {
      const bool committed = CommittedAfter(*std::exchange(member.proposed_after, std::nullopt));
      if (const Member* leader = Leader(); committed && leader) return Judge(member, *leader);
    } else if (!member.proposed_after && CommittedAfter(member.stopped_at) && Chance(50)) {
      // It does so once it has read from a quorum, though in a storm that may be gone by now.
      if (reach_percent < 100 || MostRun(truth())) member.proposed_after = serial_;
    }
    for (std::size_t other = 0; other < members_.size(); ++other) {
      if (member.heard[other] || !Chance(reach_percent)) continue;
      const bool answers = other == who || Chance((100 + reach_percent) / 2);
      member.heard[other] = answers ? StandingOf(other, who, reach_percent) : Standing{};
    }
    if (std::ranges::any_of(member.heard, [](auto& answer) { return !answer; })) return;
    std::vector<Standing> answers;
    for (std::size_t other = 0; other < members_.size(); ++other) {
      Standing& answer = answers.emplace_back(member.heard[other].value_or(Standing{}));
      answer.peer = PeerOf(other);
      answer.configured = std::ranges::count(member.config, other) > 0;
    }
    for (std::size_t other = 0; other < members_.size(); ++other) {
      if (other != who && answers[other].state != State::kEmpty) continue;
      const auto& names = members_[other].config;
      const std::size_t name = std::ranges::find(names, other) - names.begin();
      for (const std::size_t former : members_[other].left) {
        if (!answers[former].configured || (name < names.size() && member.config[name] == former))
          answers[former].given_up = true;
      }
    }
    Wait(member);
    const bool had_turn = member.has_turn;
    member.has_turn = scenario_.decide_turn(answers, who) >= Turn::kStartWithoutSome;
    if (!had_turn || !member.has_turn) return;
    outcome_.starts_on_old_folders += member.old ? 1 : 0;
    Start(member, scenario_.raises_term_with_no_quorum ? NextTerm(answers) : 0);
  }

  void Judge(Member& member, const Member& leader) {
    os::EtcdRoster roster{1};
    for (const os::EtcdSeat& seat : SeatsOf(truth()))
      roster.members.push_back({seat.id, "", seat.peer, served_.at(seat.id) ? "client" : ""});
    const os::EtcdPosition acknowledged{leader.folder.term, leader.replies.at(member.folder.id)};
    if (scenario_.find_flaw(member.folder.AsRead(), roster, acknowledged)) return Empty(member);
    Start(member, scenario_.raises_term_beside_quorum ? acknowledged.term : 0);
  }

  void Start(Member& member, std::uint64_t term) {
    Learn(member, term);
    member.phase = Phase::kRuns;
    // A frozen leader may wake just then, and reach this one first.
    for (Member& other : members_) {
      if (!other.frozen || other.role != Role::kLeader || !Chance(spite_percent_)) continue;
      other.frozen = false;
      if (Learn(other, member.folder.term)) continue;
      Learn(member, other.folder.term);
      Beat(other, member);
    }
  }

  // ---- Raft, with etcd's way of changing members: a list counts once it is committed.

  void Act(std::size_t who, unsigned reach_percent) {
    Member& member = members_[who];
    Folder& folder = member.folder;
    if (folder.Members().at(who) != folder.id) return;
    if (member.role == Role::kFollower || (member.role == Role::kCandidate && Chance(50))) {
      folder.term++;
      folder.vote = folder.id;
      member.role = Role::kCandidate;
      member.replies = {};
      member.replies.at(folder.id) = 1;
    }
    if (member.role == Role::kCandidate) {
      ForEachReached(who, reach_percent, [&](Member& voter) { AskForVote(member, voter); });
      if (member.role != Role::kCandidate || !MostHave(member, 1)) return;
      const auto has_term = [&](const Member& one) {
        return one.folder.End().first == folder.term;
      };
      if (std::ranges::any_of(members_, has_term)) outcome_.broken = kTwoLeaders;
      member.role = Role::kLeader;
      member.replies = {};
    }
    folder.log.push_back({folder.term, ++serial_, folder.NextMembers()});
    member.stored_commit = folder.commit;
    member.replies.at(folder.id) = folder.log.size();
    const unsigned percent = reach_percent < 100 && Chance(30) ? 25 : reach_percent;
    ForEachReached(who, percent, [&](Member& other) { Replicate(member, other, reach_percent); });
    if (member.role == Role::kLeader) Commit(member);
    if (member.role != Role::kLeader) return;
    ForEachReached(who, reach_percent, [&](Member& other) { Beat(member, other); });
  }

  // Those that it lists, that hear it, and that are not in a later term.
  void ForEachReached(std::size_t who, unsigned reach_percent,
                      const std::function<void(Member&)>& receive) {
    const List list = members_[who].folder.Members();
    for (std::size_t other = 0; other < members_.size(); ++other) {
      Member& peer = members_[other];
      if (other == who || !Hears(other) || list.at(other) != peer.folder.id) continue;
      if (!Chance(reach_percent)) continue;
      if (Learn(members_[who], peer.folder.term)) return;
      Learn(peer, members_[who].folder.term);
      receive(peer);
    }
  }

  static bool Learn(Member& member, std::uint64_t term) {
    if (term <= member.folder.term) return false;
    member.folder.term = term;
    member.folder.vote = 0;
    member.role = Role::kFollower;
    return true;
  }

  static bool MostHave(const Member& member, std::size_t least) {
    const List list = member.folder.Members();
    const auto has = [&](std::uint8_t id) { return id != 0 && member.replies.at(id) >= least; };
    return 2 * static_cast<std::size_t>(std::ranges::count_if(list, has)) > SizeOf(list);
  }

  // It repeats a vote for the same candidate.
  static void AskForVote(Member& candidate, Member& voter) {
    Folder& folder = voter.folder;
    if (folder.vote != 0 && folder.vote != candidate.folder.id) return;
    if (candidate.folder.End() < folder.End()) return;
    folder.vote = candidate.folder.id;
    candidate.replies.at(folder.id) = 1;
  }

  // A leader trusts what a member has acknowledged to it.
  void Beat(const Member& leader, Member& follower) {
    const std::size_t commit =
        std::min(leader.replies.at(follower.folder.id), leader.folder.commit);
    Folder& folder = follower.folder;
    if (commit <= folder.commit) return;
    if (commit > folder.log.size() || folder.log[commit - 1] != leader.folder.log[commit - 1]) {
      outcome_.broken = kWrongApply;
    } else {
      folder.commit = commit;
    }
  }

  void Replicate(Member& leader, Member& follower, unsigned reach_percent) {
    Beat(leader, follower);
    const std::vector<Entry>& sent = leader.folder.log;
    Folder& folder = follower.folder;
    const auto theirs = std::ranges::mismatch(folder.log, sent).in2;
    follower.role = Role::kFollower;
    if (theirs == sent.end()) return;
    const std::size_t same = theirs - sent.begin();
    if (same < folder.commit) outcome_.broken = kLoss;
    if (!sound()) return;
    // It may stop before it has caught up.
    const std::size_t size = Chance(reach_percent) ? sent.size() : same + 1;
    folder.log.assign(sent.begin(), sent.begin() + static_cast<std::ptrdiff_t>(size));
    follower.stored_commit = folder.commit =
        std::max(folder.commit, std::min(size, leader.folder.commit));
    leader.replies.at(folder.id) = size;
    if (size == sent.size() && folder.Members() == truth()) served_.at(folder.id) = true;
  }

  void Commit(Member& leader) {
    std::vector<Entry> log = leader.folder.log;
    while (!log.empty() && !MostHave(leader, log.size())) log.pop_back();
    if (log.size() <= leader.folder.commit || log.back().term != leader.folder.term) return;
    leader.folder.commit = log.size();
    const auto [known, added] = std::ranges::mismatch(committed_, log);
    if (added == log.end()) return;
    if (known != committed_.end()) outcome_.broken = kLoss;
    committed_ = log;
    for (std::size_t who = 0; who < members_.size(); ++who) {
      Member& member = members_[who];
      member.old &= !CommittedAfter(member.stopped_at) || member.folder.Members() != truth();
      const std::uint8_t id = member.folder.id;
      if (id != 0 && id != truth().at(who) && Hears(who)) Stop(member);  // It has been removed.
    }
  }

  // With no more faults, every member must come to run, and more must be committed.
  void Calm() {
    const std::uint64_t began = serial_;
    spite_percent_ = 0;
    for (std::size_t who = 0; who < members_.size(); ++who) {
      members_[who].frozen = false;
      if (!InUse(who)) Stop(members_[who]);
    }
    for (int step = 0; step < 3000 && sound(); ++step) {
      const std::size_t who = config_[Below(config_.size())];
      Member& member = members_[who];
      const std::uint8_t id = member.folder.id;
      if (member.phase == Phase::kRuns && id != truth().at(who)) Stop(member);
      if (member.phase == Phase::kDown) Wait(member);
      // It asks first whether it could win, so it does not upset a leader.
      const bool led = member.role != Role::kLeader && Leader() != nullptr;
      if (member.phase == Phase::kWaits) Ask(who, 100);
      if (member.phase == Phase::kRuns && !led) Act(who, 100);
      const auto runs = [&](std::size_t machine) { return Hears(machine); };
      if (std::ranges::all_of(config_, runs) && CommittedAfter(began)) return;
    }
    std::size_t fit = 0;
    bool unapplied = false;
    for (const std::size_t who : config_) {
      const Folder& folder = members_[who].folder;
      fit += folder.id == truth().at(who) && folder.Members() == truth() ? 1 : 0;
      unapplied |= folder.Members() != folder.NextMembers();
    }
    if (sound())
      outcome_.broken = 2 * fit > SizeOf(truth()) && !unapplied ? kStuck : kStuckInAChange;
  }

  const EtcdScenario& scenario_;
  std::mt19937_64 random_;
  std::vector<Member> members_;      // By machine.
  std::vector<std::size_t> config_;  // As the operator has it.
  std::vector<std::size_t> left_;
  std::size_t moved_ = 0;
  std::uint8_t last_id_ = 0;
  std::array<bool, 256> begun_ = FirstIds();  // By id.
  std::array<bool, 256> served_ = FirstIds();
  std::vector<Entry> committed_;
  std::uint64_t serial_ = 0;
  bool asks_first_ = false;
  unsigned turmoil_percent_ = 0;
  unsigned spite_percent_ = 0;  // For faults at the worst moments.
  EtcdOutcome outcome_;

  [[nodiscard]] std::array<bool, 256> FirstIds() const {
    std::array<bool, 256> ids{};
    std::fill_n(ids.begin(), scenario_.first_members + 1, true);
    return ids;
  }
};

}  // namespace

EtcdOutcome RunEtcdModel(const EtcdScenario& scenario, std::uint64_t seed) {
  return Model(scenario, seed).Run();
}

}  // namespace neap::cli
