#include "host/reach.h"

#include "control/messages.h"

namespace neap::host {
namespace {

// The first may go over a connection that has died unnoticed.
constexpr int kTries = 2;

// An error that the other side chose to send is an answer too.
template <class T>
bool Answered(const Result<T>& reply) {
  return reply || (reply.error().kind != ErrorKind::kUnknown &&
                   reply.error().kind != ErrorKind::kUnavailable);
}

Task<Result<>> TryCatalog(replication::Context& context, Reach& reach) {
  reach.catalog_silent = true;
  for (int tries = 0; tries < kTries && reach.catalog_silent; ++tries) {
    reach.catalog_silent = !Answered(co_await io::WithTimeout(
        context.runtime, CheckReach::kLimit / kTries, context.catalog.Get(DbId{})));
  }
  co_return {};
}

Task<Result<>> TryPeer(replication::Context& context, NodeName peer, Reach& reach) {
  // One that has not read the catalog has no address to try.
  if (context.directory.Find(peer) == nullptr) co_return {};
  for (int tries = 0; tries < kTries; ++tries) {
    if (Answered(co_await context.Call(peer, control::Ping{}, CheckReach::kLimit / kTries))) {
      co_return {};
    }
  }
  reach.silent_peers.push_back(std::move(peer));
  co_return {};
}

}  // namespace

Task<Result<Reach>> TryReach(replication::Context& context, CheckReach request) {
  Reach reach;
  std::vector<Task<Result<>>> tries;
  tries.push_back(TryCatalog(context, reach));
  for (NodeName& peer : request.peers) tries.push_back(TryPeer(context, std::move(peer), reach));
  NEAP_CO_TRY(co_await AllSucceed(std::move(tries)));
  std::ranges::sort(reach.silent_peers);
  co_return reach;
}

}  // namespace neap::host
