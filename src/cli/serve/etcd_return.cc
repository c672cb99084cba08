#include "cli/serve/etcd_return.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "cli/serve/etcd_left.h"
#include "cli/serve/etcd_roll_call.h"
#include "cli/serve/etcd_start_rule.h"
#include "os/etcd.h"
#include "rpc/server.h"

namespace neap::cli {
namespace {

using State = Standing::State;

// Within two of etcd's election timeouts, a leader with no quorum steps down, and a member with no
// leader asks for votes.
constexpr Duration kStepDownLimit = 2500ms;
// How long it goes on asking for members that it could start without.
constexpr Duration kStragglerWait = 3s;
// Others may never decide to start, if they have no data.
constexpr Duration kCompanyWait = 3s;

class Returning {
 public:
  Returning(os::Environment& environment, const NodeConfig& config,
            std::map<NodeName, Address> peers)
      : environment_(environment),
        runtime_(environment.runtime()),
        config_(config),
        peers_(std::move(peers)),
        folder_(os::ReadEtcdFolder(config.dir / "member")),
        roll_call_(environment, peers_, peers_.at(config.name)),
        server_(runtime_, handlers_) {
    if (folder_) AskAlso(*folder_);
    handlers_.On<GetLog>([this](rpc::Channel&, GetLog) -> Task<Result<GetLog::Reply>> {
      co_return folder_ ? GetLog::Reply{folder_->log, starting()} : GetLog::Reply{};
    });
    handlers_.On<GetFolder>(
        [this](rpc::Channel&, GetFolder call) -> Task<Result<GetFolder::Reply>> {
          roll_call_.Add(call.asker);  // It may replace one that the config still names.
          co_return GetFolder::Reply{config_.name, folder_, starting()};
        });
  }

  Task<Result<Verdict>> Run() {
    NEAP_CO_TRY(server_.Listen(environment_.network(), config_.peer));
    Scope reminders;
    reminders.Spawn(Remind());
    co_return co_await WhenEither(AwaitQuorum(), AwaitTurn());
  }

 private:
  // Whatever this member has forgotten came before it stopped, so one answer will do for good.
  struct HeardTerm {
    std::uint64_t term = 0;
    std::optional<Uptime> first_asked;
    bool being_asked = false;
  };

  Task<Result<Verdict>> AwaitQuorum() {
    for (;; co_await io::Sleep(runtime_, kMemberAskPause)) {
      const Result<os::EtcdRoster> roster = co_await environment_.etcd().ReadRoster();
      // It may have the only true catalog, if the others began afresh for want of their disks.
      if (roster && IsForeign(roster->cluster)) {
        co_return Fail(ErrorKind::kInvalid,
                       "{} holds the data of another etcd than the other members run. If theirs is "
                       "the right one, empty that folder",
                       config_.dir.native());
      }
      being_judged_ = roster.has_value();
      Result<Verdict> verdict = roster ? co_await Judge(*roster) : Failure(roster.error());
      if (verdict) co_return verdict;
      being_judged_ = false;
      obstacle_ = std::move(verdict.error().message);
    }
  }

  Task<Result<Verdict>> Judge(const os::EtcdRoster& roster) {
    if (!folder_) co_return Verdict{"its log can't be read"};
    const os::EtcdIdentity own = folder_->log.identity;
    if (auto flaw = FindFlaw(*folder_, roster, {})) co_return Verdict{std::move(flaw)};
    NEAP_CO_TRY(co_await environment_.etcd().CommitNothing());
    NEAP_CO_LET(const std::optional<os::EtcdPosition> acknowledged,
                co_await environment_.etcd().ReadAcknowledged(roster, own.member));
    if (!acknowledged) co_return Verdict{"etcd's leader does not say how far its log should go"};
    co_return Verdict{FindFlaw(*folder_, roster, *acknowledged), acknowledged->term};
  }

  Task<Result<Verdict>> AwaitTurn() {
    for (std::optional<Uptime> could_start;;) {
      const Uptime asked = runtime_.Now();
      const std::map<Address, MemberAnswer> answers = co_await roll_call_.Ask();
      const std::vector<Standing> members = StandingsOf(answers);
      const std::size_t own =
          std::ranges::find(members, peers_.at(config_.name), &Standing::peer) - members.begin();
      const bool had_turn = has_turn();  // So all through this round it has said that it starts.
      turn_ = folder_ ? DecideTurn(members, own) : Turn::kFollow;
      if (has_turn() && !could_start) could_start = asked;
      if (had_turn && has_turn() &&
          (turn_ == Turn::kStart || runtime_.Now() - *could_start >= kStragglerWait)) {
        co_await AwaitCompany(answers);
        co_return Verdict{.term = NextTerm(members)};
      }
      if (had_turn || !has_turn()) co_await io::Sleep(runtime_, kMemberAskPause);
    }
  }

  // etcd answers nobody while it opens its data, and the next member could not start without an
  // answer. So this one stays until enough for a quorum have put their last questions.
  Task<> AwaitCompany(std::map<Address, MemberAnswer> answers) {
    const auto undecided = [](const MemberAnswer& answer) {
      return answer.heard && !answer.roster && !answer.starting;
    };
    const auto spare = static_cast<std::ptrdiff_t>((peers_.size() - 1) / 2);
    for (const Uptime limit = runtime_.Now() + kCompanyWait;; answers = co_await roll_call_.Ask()) {
      co_await io::Sleep(runtime_, kMemberAskPause);
      if (std::ranges::count_if(std::views::values(answers), undecided) <= spare ||
          runtime_.Now() >= limit) {
        co_return;
      }
    }
  }

  [[nodiscard]] bool has_turn() const { return turn_ >= Turn::kStartWithoutSome; }

  [[nodiscard]] bool starting() const { return folder_ && (being_judged_ || has_turn()); }

  [[nodiscard]] bool IsForeign(std::uint64_t cluster) const {
    return folder_ && cluster != folder_->log.identity.cluster;
  }

  // The config may be older or newer than what etcd has.
  void AskAlso(const os::EtcdFolder& folder) {
    for (const auto* seats : {&folder.members, &folder.next_members}) {
      const std::uint64_t id = folder.log.identity.member;
      if (std::ranges::count(*seats, id, &os::EtcdSeat::id) == 0) continue;  // From before it.
      for (const os::EtcdSeat& seat : *seats) roll_call_.Add(seat.peer);
    }
  }

  // In the order of their names.
  std::vector<Standing> StandingsOf(std::map<Address, MemberAnswer> answers) {
    answers[peers_.at(config_.name)] = {.heard = true, .folder = folder_};
    std::multimap<NodeName, Standing> by_name;
    unheard_.clear();
    for (const auto& [peer, answer] : answers) {
      const auto known = std::ranges::find(peers_, peer, [](auto& one) { return one.second; });
      Standing standing = StandingOf(peer, answer);
      standing.peer = peer;
      standing.configured = known != peers_.end();
      standing.given_up = std::ranges::count(config_.left_peers, peer) > 0 ||
                          std::ranges::any_of(answers, [&](const auto& other) {
                            return std::ranges::count(other.second.replaces, peer) > 0 &&
                                   MayHaveLeft(peer, other.second.name, peers_);
                          });
      AskAlso(standing.folder);
      const NodeName& name = standing.configured ? known->first : answer.name;
      if (standing.state == State::kSilent && !standing.given_up)
        unheard_.push_back(standing.configured ? name : peer);
      by_name.emplace(name, std::move(standing));
    }
    const auto standings = std::views::values(by_name);
    return {standings.begin(), standings.end()};
  }

  Standing StandingOf(const Address& peer, const MemberAnswer& answer) {
    if (!answer.roster) terms_[peer].first_asked.reset();  // It may be frozen.
    if (!answer.heard) return {State::kSilent};
    if (answer.roster) return StandingOfRunning(peer, *answer.roster);
    if (!answer.folder) return {State::kEmpty};
    if (IsForeign(answer.folder->log.identity.cluster)) return {State::kForeign};
    os::EtcdFolder folder = *answer.folder;
    terms_[peer].term = folder.log.term;
    if (folder.log.last_index > 0 && folder.next_members.empty()) {  // It can't tell them.
      for (const auto& [member, address] : peers_) folder.members.push_back({0, address});
    }
    return {answer.starting ? State::kRuns : State::kWaits, std::move(folder)};
  }

  // It is passed over until it has told its term, or else can't still lead without a quorum.
  Standing StandingOfRunning(const Address& peer, const os::EtcdRoster& roster) {
    if (!folder_ || IsForeign(roster.cluster)) return {State::kForeign};
    const os::EtcdRoster::Member* const member = roster.Find(peer);
    HeardTerm& heard = terms_[peer];
    if (!heard.first_asked) heard.first_asked = runtime_.Now();
    if (heard.term == 0 && member != nullptr && !std::exchange(heard.being_asked, true))
      questions_.Spawn(AskTerm(*member, folder_->log.identity, heard));
    if (heard.term == 0 && runtime_.Now() < *heard.first_asked + kStepDownLimit)
      return {State::kSilent};
    const os::EtcdIdentity identity{roster.cluster, member != nullptr ? member->id : 0};
    Standing standing{State::kRuns, {{.identity = identity, .term = heard.term}, roster.Seats()}};
    for (const os::EtcdRoster::Member& listed : roster.members) {
      if (!listed.started()) standing.unserved.push_back(listed.peer);
    }
    return standing;
  }

  Task<> AskTerm(os::EtcdRoster::Member member, os::EtcdIdentity own, HeardTerm& heard) {
    const Result<std::uint64_t> term = co_await os::AskTerm(runtime_, environment_.network(),
                                                            std::move(member), own, kStepDownLimit);
    heard.term = std::max(heard.term, term.value_or(0));
    heard.being_asked = false;
  }

  Task<> Remind() {
    for (Duration pause = kQuietWait;; pause = kReminderPause) {
      co_await io::Sleep(runtime_, pause);
      if (turn_ == Turn::kHearMore && !unheard_.empty()) {
        spdlog::warn(
            "{} waits for {}. Its folder may have gone back, and without a quorum only the others "
            "can show that it has not. If a member's machine is gone for good, see \"Mend etcd\" "
            "in the runbook",
            config_.name, fmt::join(unheard_, " and "));
      } else {
        spdlog::warn(
            "{} waits for the other members to make a quorum ({}). If one of them keeps exiting, "
            "see \"Mend etcd\" in the runbook",
            config_.name, obstacle_);
      }
    }
  }

  os::Environment& environment_;
  io::Runtime& runtime_;
  const NodeConfig& config_;
  const std::map<NodeName, Address> peers_;
  const std::optional<os::EtcdFolder> folder_;
  RollCall roll_call_;
  std::map<Address, HeardTerm> terms_;
  bool being_judged_ = false;
  Turn turn_ = Turn::kHearMore;
  std::vector<NodeName> unheard_;
  std::string obstacle_ = "no answer yet";
  rpc::Handlers handlers_;
  rpc::Server server_;
  Scope questions_;
};

}  // namespace

Result<Verdict> AwaitReturn(os::Environment& environment, const NodeConfig& config) {
  NEAP_LET(auto peers, PeersOf(config));
  Returning returning(environment, config, std::move(peers));
  return environment.runtime().Run(returning.Run());
}

}  // namespace neap::cli
