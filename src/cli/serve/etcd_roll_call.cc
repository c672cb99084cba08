#include "cli/serve/etcd_roll_call.h"

namespace neap::cli {
namespace {

// Sets the answer if the call succeeds. The last of the calls to fail sets silence.
template <class Reply, class Convert>
Task<> Report(Task<Result<Reply>> call, Convert convert, Promise<MemberAnswer> answer,
              int& calls_left) {
  Result<Reply> reply = co_await std::move(call);
  if (reply) answer.Set(convert(std::move(*reply)));
  if (--calls_left == 0) answer.Set({});
}

}  // namespace

Result<std::map<NodeName, Address>> PeersOf(const NodeConfig& config) {
  std::map<NodeName, Address> peers;
  for (const std::string& member : config.members) {
    const std::size_t equals = member.find('=');
    peers[member.substr(0, equals)] = member.substr(equals + 1);
  }
  if (peers.contains(config.name)) return peers;
  return Fail(ErrorKind::kInvalid, "`members` does not list {}", config.name);
}

RollCall::RollCall(os::Environment& environment, const std::map<NodeName, Address>& peers,
                   Address own)
    : environment_(environment),
      own_(std::move(own)),
      dialer_(environment.runtime(), environment.network()) {
  for (const auto& [member, peer] : peers) {
    if (peer != own_) others_.push_back(peer);
  }
}

Task<std::map<Address, MemberAnswer>> RollCall::Ask() {
  std::vector<Task<MemberAnswer>> calls;
  calls.reserve(others_.size());
  for (const Address& peer : others_) calls.push_back(AskOne(peer));
  std::map<Address, MemberAnswer> answers;
  for (MemberAnswer& answer : co_await WhenAll(std::move(calls)))
    answers[others_[answers.size()]] = std::move(answer);
  co_return answers;
}

// All at once, since etcd and a member that waits may each sit on the other's kind of question.
Task<MemberAnswer> RollCall::AskOne(Address peer) {
  const Promise<MemberAnswer> answer;
  int calls_left = 3;
  Scope calls;
  calls.Spawn(Report(
      os::AskRoster(environment_.runtime(), environment_.network(), peer, kMemberAskLimit),
      [](os::EtcdRoster roster) {
        return MemberAnswer{.heard = true, .roster = std::move(roster)};
      },
      answer, calls_left));
  calls.Spawn(Report(
      dialer_.Call(peer, GetLog{own_}, kMemberAskLimit),
      [](const GetLog::Reply& reply) {
        return MemberAnswer{.heard = true, .log = reply.log, .starting = reply.starting};
      },
      answer, calls_left));
  calls.Spawn(Report(
      dialer_.Call(peer, GetToken{}, kMemberAskLimit),
      [](const GetToken::Reply&) { return MemberAnswer{.heard = true}; }, answer, calls_left));
  co_return co_await answer.Get();
}

}  // namespace neap::cli
