#include "cli/serve/etcd_entry.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "cli/serve/layout.h"
#include "os/environment.h"
#include "os/etcd.h"
#include "rpc/dialer.h"
#include "rpc/server.h"

namespace neap::cli {
namespace {

constexpr Duration kAskLimit = 1500ms;
constexpr Duration kAskPause = 100ms;
constexpr Duration kSettlingTime = 1s;
// A member that has not served this long after it stopped waiting has died.
constexpr Duration kStartLimit = 20s;
constexpr Duration kQuietWait = 5s;
constexpr Duration kReminderPause = 30s;
// For its last answers to leave.
constexpr Duration kLastWords = 50ms;

// Between members that are waiting, at their peer addresses. Both sides learn from one call, so
// neither needs the other again once that has turned into etcd.
struct Empty {
  static constexpr rpc::Type kType = 100;
  using Reply = Empty;
  NodeName member;
  std::string share;  // Of the token.
};

class Waiting {
 public:
  Waiting(os::Environment& environment, const NodeConfig& config)
      : environment_(environment),
        runtime_(environment.runtime()),
        config_(config),
        own_{config.name, NewEtcdToken()} {
    for (const std::string& member : config.members) {
      const std::size_t equals = member.find('=');
      addresses_[member.substr(0, equals)] = member.substr(equals + 1);
    }
    shares_[own_.member] = own_.share;
    handlers_.On<Empty>([this](rpc::Channel&, Empty other) -> Task<Result<Empty>> {
      Note(other);
      co_return own_;
    });
  }

  Task<Result<Entry>> Run() {
    NEAP_CO_TRY(server_.Listen(environment_.network(), config_.peer));
    Scope reminders;
    reminders.Spawn(Remind());
    co_return co_await WhenEither(Join(), BeginAfresh());
  }

 private:
  Task<Result<Entry>> Join() {
    for (;; co_await io::Sleep(runtime_, kAskPause)) {
      Result<Entry> entry = co_await TryToJoin();
      if (entry) co_return entry;
      obstacle_ = std::move(entry.error().message);
    }
  }

  // etcd refuses to change its members until they have been connected for five seconds.
  Task<Result<Entry>> TryToJoin() {
    NEAP_CO_TRY(co_await environment_.consensus().Get("/"));
    // etcd won't start with a stale list, and another member may be joining at the same moment.
    NEAP_CO_TRY(co_await environment_.etcd().AdmitMember(config_.peer));
    co_await io::Sleep(runtime_, kSettlingTime);
    NEAP_CO_LET(const auto peers, co_await environment_.etcd().AdmitMember(config_.peer));
    Entry entry;
    for (const auto& [peer, started] : peers) {
      const auto known = std::ranges::find(addresses_, peer, [](auto& one) { return one.second; });
      const NodeName member = known == addresses_.end() ? peer : known->first;
      if (!started && peer != config_.peer && co_await GoesFirst(peer)) {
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
    const bool waits = (co_await dialer_.Call(peer, own_, kAskLimit)).has_value();
    if (waits) {
      silent_since_.erase(peer);
      co_return peer < config_.peer;
    }
    const Uptime since = silent_since_.try_emplace(peer, runtime_.Now()).first->second;
    co_return runtime_.Now() - since < kStartLimit;
  }

  Task<Result<Entry>> BeginAfresh() {
    for (; shares_.size() < addresses_.size(); co_await io::Sleep(runtime_, kAskPause)) {
      std::vector<Task<Result<Empty>>> calls;
      for (const auto& [member, address] : addresses_) {
        if (member != own_.member) calls.push_back(dialer_.Call(address, own_, kAskLimit));
      }
      for (const Result<Empty>& other : co_await WhenAll(std::move(calls))) {
        if (other) Note(*other);
      }
    }
    co_await io::Sleep(runtime_, kLastWords);
    std::string token = config_.token;
    for (const auto& [member, share] : shares_) token += share;
    co_return Entry{config_.members, std::move(token)};
  }

  void Note(const Empty& other) {
    if (addresses_.contains(other.member)) shares_[other.member] = other.share;
  }

  Task<> Remind() {
    for (Duration pause = kQuietWait;; pause = kReminderPause) {
      co_await io::Sleep(runtime_, pause);
      std::vector<NodeName> others;
      for (const auto& [member, address] : addresses_) {
        if (!shares_.contains(member)) others.push_back(member);
      }
      spdlog::warn(
          "{} has no data, so it waits for a majority of etcd to let it in ({}). If etcd is new, "
          "or "
          "most members have lost their data, start {} with an empty folder too",
          own_.member, obstacle_, fmt::join(others, " and "));
    }
  }

  os::Environment& environment_;
  io::Runtime& runtime_;
  const NodeConfig& config_;
  const Empty own_;
  std::map<NodeName, Address> addresses_;
  std::map<NodeName, std::string> shares_;
  std::map<Address, Uptime> silent_since_;
  std::string obstacle_;
  rpc::Handlers handlers_;
  rpc::Dialer dialer_{runtime_, environment_.network()};
  rpc::Server server_{runtime_, handlers_};
};

}  // namespace

Result<Entry> AwaitEntry(const NodeConfig& config) {
  os::Access access = config.access;
  access.tls = true;  // As etcd's own links are.
  NEAP_LET(const auto environment, os::Environment::Open(access));
  Waiting waiting(*environment, config);
  return environment->runtime().Run(waiting.Run());
}

}  // namespace neap::cli
