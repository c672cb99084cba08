#include "cli/serve/etcd_entry.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "cli/serve/etcd_founding.h"
#include "cli/serve/etcd_return.h"
#include "cli/serve/service.h"
#include "os/environment.h"
#include "os/etcd.h"
#include "os/etcd_roster.h"
#include "os/files.h"

namespace neap::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kSettlingTime = 1s;
// A member that has not served this long after it stopped waiting has died.
constexpr Duration kStartLimit = 20s;
constexpr std::string_view kAsideFolder = "removed-member";
// In the folder of a member whose place another machine has taken. Members that still have its
// address would otherwise count it as heard, in place of that one.
constexpr std::string_view kReplacedFile = "replaced";

Result<> CheckNotReplaced(const NodeConfig& config) {
  const Result<std::string> successor = os::ReadFile(config.dir / kReplacedFile);
  if (!successor) return {};
  return Fail(
      ErrorKind::kInvalid,
      "{} was given another machine, at {}, so it must not run here. If it is to come back, "
      "run `neap etcd replace`, and empty {}",
      config.name, *successor, config.dir.native());
}

// It is kept, since a quorum that has gone back in time does not list a later member either.
Result<> SetDataAside(const fs::path& dir) {
  const fs::path removed = dir / kAsideFolder;
  std::error_code ignored;
  fs::remove_all(removed, ignored);
  if (std::rename((dir / "member").c_str(), removed.c_str()) != 0)
    return os::Refused("empty", dir.native());
  return os::SyncFolder(dir);
}

class Waiting {
 public:
  Waiting(os::Environment& environment, const NodeConfig& config, std::map<NodeName, Address> peers)
      : environment_(environment),
        runtime_(environment.runtime()),
        config_(config),
        peers_(std::move(peers)),
        roll_call_(environment, peers_, peers_.at(config.name)),
        founding_(environment, config, peers_) {}

  Task<Result<Entry>> Run() {
    NEAP_CO_TRY(founding_.Listen());
    Scope reminders;
    reminders.Spawn(Remind());
    co_return co_await WhenEither(Join(), BeginAfresh());
  }

 private:
  using Answers = std::map<Address, MemberAnswer>;

  Task<Result<Entry>> Join() {
    for (;; co_await io::Sleep(runtime_, kMemberAskPause)) {
      Result<Entry> entry = co_await TryToJoin();
      if (entry) co_return entry;
      NEAP_CO_TRY(CheckNotReplaced(config_));
      obstacle_ = std::move(entry.error().message);
    }
  }

  Task<Result<Entry>> TryToJoin() {
    Answers answers = co_await roll_call_.Ask();
    if (!FindPairing(answers)) {
      NEAP_CO_TRY(co_await GetAdmitted(answers));
      // etcd won't start with a stale list, and another member may be joining at the same moment.
      co_await io::Sleep(runtime_, kSettlingTime);
      answers = co_await roll_call_.Ask();
    }
    std::optional<os::EtcdRoster> current = FindPairing(answers);
    if (!current) {
      NEAP_CO_LET(current, co_await environment_.etcd().ReadRoster());
    }
    const os::EtcdRoster& roster = *current;
    const os::EtcdRoster::Member* const own = roster.Find(config_.peer);
    // It takes its id from the first member that answers, which may know only the old one.
    const auto first = std::ranges::find_if(answers, Runs);
    if (own == nullptr || own->started() ||
        (first != answers.end() && !first->second.roster->Lists({roster.cluster, own->id}))) {
      co_return Fail(ErrorKind::kUnavailable, "a member has yet to hear that it was let in");
    }
    Entry entry;
    for (const os::EtcdRoster::Member& listed : roster.members) {
      const Address& peer = listed.peer;
      const NodeName member = NameAt(peer);
      if (!listed.started() && peer != config_.peer && co_await GoesFirst(peer)) {
        co_return Fail(ErrorKind::kUnavailable, "{} is joining first", member);
      }
      entry.members.push_back(fmt::format("{}={}", member, peer));
    }
    co_return entry;
  }

  // etcd may refuse to change its members until they have been connected for five seconds.
  Task<Result<>> GetAdmitted(const Answers& answers) {
    NEAP_CO_LET(const os::EtcdRoster roster, co_await environment_.etcd().ReadRoster());
    for (const os::EtcdRoster::Member& listed : roster.members) {
      if (listed.name != config_.name || listed.peer == config_.peer) continue;
      if (fs::exists(config_.dir / kAsideFolder))
        NEAP_CO_TRY(os::WritePrivateFile(config_.dir / kReplacedFile, listed.peer));
      co_return Fail(ErrorKind::kUnavailable,
                     "etcd has another {}, at {}. If that is the one to go, run `neap etcd "
                     "replace` again, without --majority-lost",
                     listed.name, listed.peer);
    }
    // Where half of the members are yet to be added, doing so together could end the quorum.
    if (2 * roster.members.size() <= peers_.size() && roster.Find(config_.peer) == nullptr) {
      for (const auto& [peer, answer] : answers) {
        if (roster.Find(peer) != nullptr) continue;
        if (answer.empty() && peer < config_.peer)
          co_return Fail(ErrorKind::kUnavailable, "{} is joining first", NameAt(peer));
        if (!answer.empty() && roster.members.size() == 1)
          co_return Fail(ErrorKind::kUnavailable, "{} has yet to start empty", NameAt(peer));
      }
    }
    // It may be given an id under which it has run, for too short a time to be listed as started.
    NEAP_CO_TRY(co_await environment_.etcd().CommitNothing());
    co_return co_await environment_.etcd().AdmitMember(config_.peer);
  }

  // The roster of a lone member that has added this one, and so has no quorum until it starts. That
  // member has every entry, since all the others are empty.
  [[nodiscard]] std::optional<os::EtcdRoster> FindPairing(const Answers& answers) const {
    const auto lone = std::ranges::find_if(answers, Runs);
    const auto empty = std::ranges::count_if(answers, [](auto& one) { return one.second.empty(); });
    if (lone == answers.end() || empty + 1 != std::ssize(answers)) return std::nullopt;
    const os::EtcdRoster& roster = *lone->second.roster;
    const os::EtcdRoster::Member* const own = roster.Find(config_.peer);
    // Two members that begin together are listed by name from the start.
    if (roster.members.size() != 2 || own == nullptr || !own->name.empty()) return std::nullopt;
    return roster;
  }

  static bool Runs(const Answers::value_type& member) { return member.second.roster.has_value(); }

  [[nodiscard]] NodeName NameAt(const Address& peer) const {
    const auto known = std::ranges::find(peers_, peer, [](auto& one) { return one.second; });
    return known == peers_.end() ? peer : known->first;
  }

  // A new member opens its peer port, and asks every other for its version before it answers
  // there. etcd 3.4 puts no limit on that, so two that start together wait for each other for ever.
  // Of those that still wait, the lowest address goes first. One that doesn't may be starting.
  Task<bool> GoesFirst(Address peer) {
    if (co_await founding_.Waits(peer)) {
      silent_since_.erase(peer);
      co_return peer < config_.peer;
    }
    const Uptime since = silent_since_.try_emplace(peer, runtime_.Now()).first->second;
    co_return runtime_.Now() - since < kStartLimit;
  }

  Task<Result<Entry>> BeginAfresh() {
    NEAP_CO_LET(std::string token, co_await founding_.Agree());
    co_return Entry{config_.members, std::move(token)};
  }

  Task<> Remind() {
    for (Duration pause = kQuietWait;; pause = kReminderPause) {
      co_await io::Sleep(runtime_, pause);
      spdlog::warn(
          "{} has no data, so it waits for a majority of etcd to let it in ({}). If etcd is new, "
          "or most members have lost their data, start {} with an empty folder too",
          config_.name, obstacle_, fmt::join(founding_.Unheard(), " and "));
    }
  }

  os::Environment& environment_;
  io::Runtime& runtime_;
  const NodeConfig& config_;
  const std::map<NodeName, Address> peers_;
  RollCall roll_call_;
  Founding founding_;
  std::map<Address, Uptime> silent_since_;
  std::string obstacle_;
};

}  // namespace

Result<Entry> AwaitEntry(const NodeConfig& config) {
  NEAP_LET(auto peers, PeersOf(config));
  NEAP_TRY(CheckNotReplaced(config));
  const bool has_data = HasEtcdData(config.dir);
  if (has_data) Founding::Forget(config);
  if (has_data && peers.size() == 1) return Entry{config.members};
  os::Access access = config.access;
  access.tls = true;  // As etcd's own links are.
  NEAP_LET(const auto environment, os::Environment::Open(access));
  if (has_data) {
    NEAP_LET(const Verdict verdict, AwaitReturn(*environment, config));
    if (!verdict.flaw) {
      NEAP_TRY(os::RaiseEtcdTerm(config.dir / "member", verdict.term));
      return Entry{config.members};
    }
    spdlog::warn("{} can't start on {}: {}. It joins as a new one, and keeps the old data in {}",
                 config.name, config.dir.native(), *verdict.flaw, kAsideFolder);
    NEAP_TRY(SetDataAside(config.dir));
  }
  Waiting waiting(*environment, config, std::move(peers));
  return environment->runtime().Run(waiting.Run());
}

}  // namespace neap::cli
