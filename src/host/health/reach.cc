#include "host/health/reach.h"

#include "control/messages.h"

namespace neap::host {
namespace {

// The first may go over a connection that has died unnoticed.
constexpr int kTries = 2;

template <class T>
bool Answered(const Result<T>& reply) {
  return reply || replication::WasAnswered(reply.error());
}

Task<Result<>> TryCatalog(replication::Context& context, Reach& reach) {
  reach.catalog_silent = true;
  for (int tries = 0; tries < kTries && reach.catalog_silent; ++tries) {
    reach.catalog_silent = !Answered(co_await io::WithTimeout(
        context.runtime, CheckReach::kLimit / kTries, context.catalog.Get(DbId{})));
  }
  co_return {};
}

Task<Result<>> TryPeer(replication::Context& context, rpc::Dialer& dialer, NodeName peer,
                       std::vector<NodeName>& silent) {
  // One that has not read the catalog has no address to try.
  const catalog::Node* const node = context.directory.Find(peer);
  if (node == nullptr) co_return {};
  const rpc::Peer callee{node->peer, peer};
  for (int tries = 0; tries < kTries; ++tries) {
    if (Answered(co_await dialer.Call(callee, control::Ping{}, CheckReach::kLimit / kTries))) {
      co_return {};
    }
  }
  silent.push_back(std::move(peer));
  co_return {};
}

}  // namespace

Task<std::vector<NodeName>> FindSilent(replication::Context& context, rpc::Dialer& dialer,
                                       std::vector<NodeName> peers) {
  std::vector<NodeName> silent;
  std::vector<Task<Result<>>> tries;
  tries.reserve(peers.size());
  for (NodeName& peer : peers) tries.push_back(TryPeer(context, dialer, std::move(peer), silent));
  std::ignore = co_await WhenAll(std::move(tries));
  std::ranges::sort(silent);
  co_return silent;
}

Task<Result<Reach>> TryReach(replication::Context& context, CheckReach request) {
  Reach reach;
  const auto try_peers = [&]() -> Task<Result<>> {
    reach.silent_peers =
        co_await FindSilent(context, context.commons.dialer, std::move(request.peers));
    co_return {};
  };
  std::vector<Task<Result<>>> tries;
  tries.push_back(TryCatalog(context, reach));
  tries.push_back(try_peers());
  NEAP_CO_TRY(co_await AllSucceed(std::move(tries)));
  co_return reach;
}

}  // namespace neap::host
