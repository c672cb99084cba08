#include "cli/serve/etcd_entry.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "cli/serve/etcd_founding.h"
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
constexpr Duration kQuietWait = 5s;
constexpr Duration kReminderPause = 30s;
// How long a member with data waits for a quorum, if another member does not list it. That one may
// only be behind, and the quorum may need this one.
constexpr Duration kVerdictLimit = 5s;
constexpr std::string_view kAsideFolder = "removed-member";

// What each other member that runs etcd believes, in the order of their addresses.
Task<std::vector<os::EtcdRoster>> AskRosters(os::Environment& environment,
                                             const NodeConfig& config) {
  std::set<Address> others;
  for (const auto& [member, peer] : PeersOf(config)) {
    if (member != config.name) others.insert(peer);
  }
  std::vector<Task<Result<os::EtcdRoster>>> calls;
  calls.reserve(others.size());
  for (const Address& peer : others) {
    calls.push_back(
        os::AskRoster(environment.runtime(), environment.network(), peer, kMemberAskLimit));
  }
  std::vector<os::EtcdRoster> rosters;
  for (Result<os::EtcdRoster>& roster : co_await WhenAll(std::move(calls))) {
    if (roster) rosters.push_back(std::move(*roster));
  }
  co_return rosters;
}

// Whether a quorum says that the member whose data this is has been removed.
Task<Result<bool>> WasRemoved(os::Environment& environment, const NodeConfig& config) {
  const std::optional<os::EtcdIdentity> own = os::ReadIdentity(config.dir / "member" / "wal");
  if (!own) co_return false;
  const std::vector<os::EtcdRoster> believed = co_await AskRosters(environment, config);
  const auto objects = [&](const os::EtcdRoster& roster) {
    return !roster.members.empty() && !roster.Lists(*own);
  };
  if (std::ranges::none_of(believed, objects)) co_return false;
  io::Runtime& runtime = environment.runtime();
  for (const Uptime end = runtime.Now() + kVerdictLimit; runtime.Now() < end;
       co_await io::Sleep(runtime, kMemberAskPause)) {
    const Result<os::EtcdRoster> roster = co_await environment.etcd().ReadRoster();
    if (!roster) continue;
    if (roster->cluster == own->cluster) co_return objects(*roster);
    // It may have the only true catalog, if the others began afresh for want of their disks.
    co_return Fail(ErrorKind::kInvalid,
                   "{} holds the data of another etcd than the other members run. If theirs is "
                   "the right one, empty that folder",
                   config.dir.native());
  }
  co_return false;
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
  Waiting(os::Environment& environment, const NodeConfig& config)
      : environment_(environment),
        runtime_(environment.runtime()),
        config_(config),
        founding_(environment, config) {}

  Task<Result<Entry>> Run() {
    NEAP_CO_TRY(founding_.Listen());
    Scope reminders;
    reminders.Spawn(Remind());
    co_return co_await WhenEither(Join(), BeginAfresh());
  }

 private:
  Task<Result<Entry>> Join() {
    for (;; co_await io::Sleep(runtime_, kMemberAskPause)) {
      Result<Entry> entry = co_await TryToJoin();
      if (entry) co_return entry;
      obstacle_ = std::move(entry.error().message);
    }
  }

  // etcd may refuse to change its members until they have been connected for five seconds.
  Task<Result<Entry>> TryToJoin() {
    // etcd won't start with a stale list, and another member may be joining at the same moment.
    NEAP_CO_TRY(co_await environment_.etcd().AdmitMember(config_.peer));
    co_await io::Sleep(runtime_, kSettlingTime);
    const std::vector<os::EtcdRoster> believed = co_await AskRosters(environment_, config_);
    NEAP_CO_LET(const os::EtcdRoster roster, co_await environment_.etcd().ReadRoster());
    const os::EtcdRoster::Member* const own = roster.Find(config_.peer);
    // It takes its id from the first member that answers, which may know only the old one.
    if (own == nullptr || own->started() ||
        (!believed.empty() && !believed.front().Lists({roster.cluster, own->id}))) {
      co_return Fail(ErrorKind::kUnavailable, "a member has yet to hear that it was let in");
    }
    const std::map<NodeName, Address> peers = PeersOf(config_);
    Entry entry;
    for (const os::EtcdRoster::Member& listed : roster.members) {
      const Address& peer = listed.peer;
      const auto known = std::ranges::find(peers, peer, [](auto& one) { return one.second; });
      const NodeName member = known == peers.end() ? peer : known->first;
      if (!listed.started() && peer != config_.peer && co_await GoesFirst(peer)) {
        co_return Fail(ErrorKind::kUnavailable, "{} is joining first", member);
      }
      entry.members.push_back(fmt::format("{}={}", member, peer));
    }
    co_return entry;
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
  Founding founding_;
  std::map<Address, Uptime> silent_since_;
  std::string obstacle_;
};

}  // namespace

Result<Entry> AwaitEntry(const NodeConfig& config) {
  os::Access access = config.access;
  access.tls = true;  // As etcd's own links are.
  NEAP_LET(const auto environment, os::Environment::Open(access));
  if (HasEtcdData(config.dir)) {
    Founding::Forget(config);
    NEAP_LET(const bool removed, environment->runtime().Run(WasRemoved(*environment, config)));
    if (!removed) return Entry{config.members};
    spdlog::warn(
        "etcd does not list the member whose data is in {}, so {} joins as a new one. The old data "
        "is kept there, in {}",
        config.dir.native(), config.name, kAsideFolder);
    NEAP_TRY(SetDataAside(config.dir));
  }
  Waiting waiting(*environment, config);
  return environment->runtime().Run(waiting.Run());
}

}  // namespace neap::cli
