#include "cli/serve/etcd_founding.h"

#include <algorithm>
#include <functional>

#include "cli/serve/layout.h"
#include "os/etcd_roster.h"
#include "os/files.h"

namespace neap::cli {
namespace {

namespace fs = std::filesystem;

// It answers for so long after it has agreed, so that as a rule all begin together.
constexpr Duration kLastWords = 2 * kMemberAskPause;

// In etcd's own folder, so that it goes when that is emptied.
fs::path SharesPath(const NodeConfig& config) { return config.dir / "member" / "neap-shares"; }

}  // namespace

// Between members that are waiting. Both sides learn from one call.
struct Founding::Empty {
  static constexpr rpc::Type kType = 100;
  using Reply = Empty;
  NodeName member;
  std::string share;
};

Founding::Founding(os::Environment& environment, const NodeConfig& config,
                   std::map<NodeName, Address> peers)
    : environment_(environment),
      runtime_(environment.runtime()),
      config_(config),
      peers_(std::move(peers)),
      dialer_(runtime_, environment.network()),
      server_(runtime_, handlers_) {
  handlers_.On<Empty>([this](rpc::Channel&, Empty other) -> Task<Result<Empty>> {
    NEAP_CO_TRY(Note(other));
    co_return Empty{config_.name, shares_.at(config_.name)};
  });
  handlers_.On<GetToken>([this](rpc::Channel&, GetToken) -> Task<Result<GetToken::Reply>> {
    co_return GetToken::Reply{Token()};
  });
  handlers_.On<GetFolder>([this](rpc::Channel&, GetFolder) -> Task<Result<GetFolder::Reply>> {
    co_return GetFolder::Reply{.name = config_.name, .replaces = config_.left_peers};
  });
}

Result<> Founding::Listen() {
  // Without the file it is as a member that was emptied.
  const Bytes file(os::ReadFile(SharesPath(config_)).value_or(""));
  for (const Empty& heard : Decode<std::vector<Empty>>(file).value_or(std::vector<Empty>())) {
    if (peers_.contains(heard.member)) shares_[heard.member] = heard.share;
  }
  drew_share_ = !shares_.contains(config_.name);
  if (drew_share_) NEAP_TRY(Note({config_.name, NewEtcdToken()}));
  return server_.Listen(environment_.network(), config_.peer);
}

Task<Result<std::string>> Founding::Agree() {
  const auto ask_others = [this](auto ask) {
    std::vector<decltype(ask(Address()))> calls;
    for (const auto& [member, peer] : peers_) {
      if (member != config_.name) calls.push_back(ask(peer));
    }
    return WhenAll(std::move(calls));
  };
  for (;; co_await io::Sleep(runtime_, kMemberAskPause)) {
    co_await ask_others([this](Address peer) { return Waits(std::move(peer)); });
    if (!stored_) co_return Failure(stored_.error());
    const std::string token = Token();
    if (token.empty()) continue;
    const std::vector<Answer> answers =
        co_await ask_others([&](Address peer) { return AskAbout(std::move(peer), token); });
    if (token != Token()) continue;  // Meanwhile it may have told another member of a later one.
    const bool begun = std::ranges::count(answers, Answer::kRunsIt) > 0;
    // Under a share that this process drew, it can't have served and lost its log.
    if (std::ranges::count(answers, Answer::kNone) > 0 && !(begun && drew_share_)) continue;
    agreed_ = true;
    if (!begun && !answers.empty()) co_await io::Sleep(runtime_, kLastWords);
    co_return token;
  }
}

Task<bool> Founding::Waits(Address peer) {
  const Empty own{config_.name, shares_.at(config_.name)};
  const Result<Empty> other = co_await dialer_.Call(peer, own, kMemberAskLimit);
  if (other) (void)Note(*other);
  co_return other.has_value();
}

// Version 0.4 does not tell its token. It begins as soon as it has all shares, and is followed.
Task<Founding::Answer> Founding::AskAbout(Address peer, std::string token) {
  if (const auto told = co_await dialer_.Call(peer, GetToken{}, kMemberAskLimit))
    co_return told->token == token ? Answer::kHasIt : Answer::kNone;
  const Result<os::EtcdRoster> roster =
      co_await os::AskRoster(runtime_, environment_.network(), peer, kMemberAskLimit);
  std::vector<Address> all;
  all.reserve(peers_.size());
  for (const auto& [member, address] : peers_) all.push_back(address);
  const os::EtcdIdentity own = os::FirstIdentity(all, config_.peer, token);
  if (!roster || roster->cluster != own.cluster) co_return Answer::kNone;
  if (roster->members.empty()) co_return Answer::kRunsIt;  // It was killed before it logged them.
  const os::EtcdRoster::Member* const listed = roster->Find(config_.peer);
  const bool unused = listed != nullptr && listed->id == own.member && !listed->started();
  co_return unused ? Answer::kRunsIt : Answer::kNone;
}

Result<> Founding::Note(const Empty& other) {
  std::map<NodeName, std::string> shares = shares_;
  if (peers_.contains(other.member)) shares[other.member] = other.share;
  if (shares == shares_) return {};
  if (agreed_) return Fail(ErrorKind::kUnavailable, "{} is beginning etcd", config_.name);
  std::vector<Empty> all;
  all.reserve(shares.size());
  for (const auto& [member, share] : shares) all.push_back({member, share});
  const fs::path path = SharesPath(config_);
  stored_ = os::CreatePrivateFolder(path.parent_path()).and_then([&] {
    return os::WritePrivateFile(path, Encode(all));
  });
  if (stored_) shares_ = std::move(shares);
  return stored_;
}

std::string Founding::Token() const {
  if (shares_.size() < peers_.size()) return {};
  std::string token = config_.token;
  for (const auto& [member, share] : shares_) token += share;
  return token;
}

std::vector<NodeName> Founding::Unheard() const {
  std::vector<NodeName> unheard;
  for (const auto& [member, peer] : peers_) {
    if (member != config_.name && !dialer_.IsOpen({peer})) unheard.push_back(member);
  }
  return unheard;
}

void Founding::Forget(const NodeConfig& config) {
  std::error_code absent;
  fs::remove(SharesPath(config), absent);
}

}  // namespace neap::cli
