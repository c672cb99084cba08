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
    for (const Address& peer : peers) {
      const auto known = std::ranges::find(addresses_, peer, [](auto& one) { return one.second; });
      entry.members.push_back((known == addresses_.end() ? peer : known->first) + "=" + peer);
    }
    co_return entry;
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
