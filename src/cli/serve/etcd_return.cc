#include "cli/serve/etcd_return.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "cli/serve/etcd_roll_call.h"
#include "cli/serve/etcd_start_rule.h"
#include "os/etcd.h"
#include "rpc/server.h"

namespace neap::cli {
namespace {

using State = Standing::State;

// A leader that has lost its quorum steps down within two of etcd's election timeouts.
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
        log_(os::ReadEtcdLog(config.dir / "member" / "wal")),
        roll_call_(environment, peers_, peers_.at(config.name)),
        server_(runtime_, handlers_) {
    handlers_.On<GetLog>([this](rpc::Channel&, GetLog call) -> Task<Result<GetLog::Reply>> {
      may_lead_until_[call.asker] = runtime_.Now();
      if (std::ranges::none_of(peers_, [&](auto& peer) { return peer.second == call.asker; }))
        stranger_ = call.asker;
      co_return GetLog::Reply{log_, log_ && (being_judged_ || has_turn())};
    });
  }

  Task<Result<Verdict>> Run() {
    NEAP_CO_TRY(server_.Listen(environment_.network(), config_.peer));
    Scope reminders;
    reminders.Spawn(Remind());
    co_return co_await WhenEither(AwaitQuorum(), AwaitTurn());
  }

 private:
  Task<Result<Verdict>> AwaitQuorum() {
    for (;; co_await io::Sleep(runtime_, kMemberAskPause)) {
      const Result<os::EtcdRoster> roster = co_await environment_.etcd().ReadRoster();
      // It may have the only true catalog, if the others began afresh for want of their disks.
      if (roster && log_ && roster->cluster != log_->identity.cluster) {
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
    if (!log_) co_return Verdict{"its log can't be read"};
    if (!roster.Lists(log_->identity)) co_return Verdict{"etcd does not list its member"};
    NEAP_CO_TRY(co_await environment_.etcd().CommitNothing());
    // A leader never sends again what a member has acknowledged to it, and tells it to apply that.
    NEAP_CO_LET(const std::optional<os::EtcdPosition> acknowledged,
                co_await environment_.etcd().ReadAcknowledged(roster, log_->identity.member));
    if (!acknowledged) co_return Verdict{"etcd's leader does not say how far its log should go"};
    if (acknowledged->index == 0 ||
        (log_->last_term == acknowledged->term && log_->last_index >= acknowledged->index)) {
      co_return Verdict{};
    }
    co_return Verdict{"it lacks entries that it has acknowledged, so it has gone back"};
  }

  Task<Result<Verdict>> AwaitTurn() {
    for (std::optional<Uptime> could_start;;) {
      const Uptime asked = runtime_.Now();
      const std::map<Address, MemberAnswer> answers = co_await roll_call_.Ask();
      std::vector<Standing> members;
      std::size_t own = 0;
      unheard_.clear();
      for (const auto& [member, peer] : peers_) {
        const auto answer = answers.find(peer);
        if (member == config_.name) own = members.size();
        members.push_back(answer == answers.end() ? StandingOf(log_)
                                                  : StandingOf(peer, answer->second, asked));
        if (members.back().state == State::kSilent) unheard_.push_back(member);
      }
      const bool had_turn = has_turn();  // So all through this round it has said that it starts.
      turn_ = log_ ? DecideTurn(members, own) : Turn::kFollow;
      if (has_turn() && !could_start) could_start = asked;
      if (had_turn && has_turn() &&
          (turn_ == Turn::kStart || runtime_.Now() - *could_start >= kStragglerWait)) {
        co_await AwaitCompany(answers);
        co_return Verdict{};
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

  [[nodiscard]] bool IsForeign(std::uint64_t cluster) const {
    return log_ && cluster != log_->identity.cluster;
  }

  [[nodiscard]] Standing StandingOf(const std::optional<os::EtcdLog>& log) const {
    if (!log) return {State::kEmpty};
    if (IsForeign(log->identity.cluster)) return {State::kForeign};
    return {State::kWaits, log->last_term, log->last_index,
            log->term,     log->vote,      log->identity.member};
  }

  // One that has run since before this member stopped may still lead, and count on what this one
  // acknowledged then. So it is passed over until it must have stepped down, or found a quorum.
  Standing StandingOf(const Address& peer, const MemberAnswer& answer, Uptime asked) {
    if (!answer.heard) return {State::kSilent};
    if (!answer.roster) {
      may_lead_until_[peer] = asked;
      const Standing waiting = StandingOf(answer.log);
      return answer.starting && waiting.state == State::kWaits ? Standing{State::kRuns} : waiting;
    }
    if (IsForeign(answer.roster->cluster)) return {State::kForeign};
    const Uptime until =
        may_lead_until_.try_emplace(peer, runtime_.Now() + kStepDownLimit).first->second;
    if (runtime_.Now() < until) return {State::kSilent};
    return {.state = State::kRuns, .listed = answer.roster->members.size()};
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
      if (!stranger_.empty()) {
        spdlog::warn(
            "A member at {} has called, and `members` does not list it. If it is new, give this "
            "machine its new files, and restart {}",
            stranger_, config_.name);
      }
    }
  }

  os::Environment& environment_;
  io::Runtime& runtime_;
  const NodeConfig& config_;
  const std::map<NodeName, Address> peers_;
  const std::optional<os::EtcdLog> log_;
  RollCall roll_call_;
  std::map<Address, Uptime> may_lead_until_;
  Address stranger_;  // A member that has asked, and that the config does not list.
  bool being_judged_ = false;
  Turn turn_ = Turn::kHearMore;
  std::vector<NodeName> unheard_;
  std::string obstacle_ = "no answer yet";
  rpc::Handlers handlers_;
  rpc::Server server_;
};

}  // namespace

Result<Verdict> AwaitReturn(os::Environment& environment, const NodeConfig& config) {
  NEAP_LET(auto peers, PeersOf(config));
  Returning returning(environment, config, std::move(peers));
  return environment.runtime().Run(returning.Run());
}

}  // namespace neap::cli
