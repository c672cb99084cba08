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
  for (const auto& [member, peer] : peers) Add(peer);
}

void RollCall::Add(const Address& peer) {
  if (peer != own_ && !peer.empty()) others_.insert(peer);
}

Task<std::map<Address, MemberAnswer>> RollCall::Ask() {
  const std::vector<Address> asked(others_.begin(), others_.end());
  std::vector<Task<MemberAnswer>> calls;
  calls.reserve(asked.size());
  for (const Address& peer : asked) calls.push_back(AskOne(peer));
  std::map<Address, MemberAnswer> answers;
  for (MemberAnswer& answer : co_await WhenAll(std::move(calls)))
    answers[asked[answers.size()]] = std::move(answer);
  co_return answers;
}

// Earlier versions tell less, and refuse the later questions.
Task<Result<GetFolder::Reply>> RollCall::AskWaiting(Address peer) {
  Result<GetFolder::Reply> reply = co_await dialer_.Call(peer, GetFolder{own_}, kMemberAskLimit);
  if (reply || reply.error().kind != ErrorKind::kInvalid) co_return reply;
  const Result<GetLog::Reply> old = co_await dialer_.Call(peer, GetLog{own_}, kMemberAskLimit);
  if (!old) NEAP_CO_TRY(co_await dialer_.Call(peer, GetToken{}, kMemberAskLimit));
  GetFolder::Reply told{.starting = old && old->starting};
  if (old && old->log) told.folder = os::EtcdFolder{*old->log};
  co_return told;
}

// Both at once, since etcd and a member that waits may each sit on the other's kind of question.
Task<MemberAnswer> RollCall::AskOne(Address peer) {
  const Promise<MemberAnswer> answer;
  int calls_left = 2;
  Scope calls;
  calls.Spawn(Report(
      os::AskRoster(environment_.runtime(), environment_.network(), peer, kMemberAskLimit),
      [](os::EtcdRoster roster) {
        return MemberAnswer{.heard = true, .roster = std::move(roster)};
      },
      answer, calls_left));
  calls.Spawn(Report(
      AskWaiting(peer),
      [](const GetFolder::Reply& reply) {
        return MemberAnswer{.heard = true,
                            .folder = reply.folder,
                            .starting = reply.starting,
                            .name = reply.name,
                            .replaces = reply.replaces};
      },
      answer, calls_left));
  co_return co_await answer.Get();
}

}  // namespace neap::cli
