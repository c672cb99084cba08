#include "replication/relayed_swap.h"

#include "base/rare.h"
#include "replication/timing.h"

namespace neap::replication {

Task<Result<catalog::Database>> SwapThroughPeer(Context& context, catalog::Database current,
                                                catalog::Database next) {
  std::vector<NodeName> peers;
  for (const catalog::Holder& holder : current.holders) {
    if (holder.host != context.self) peers.push_back(holder.host);
  }
  const std::optional<catalog::Start> start = context.incarnation.own();
  const bool distrusts_catalog =
      !context.commons.wound_back.empty() || context.catalog.consensus().frozen();
  if (peers.empty() || !start || context.incarnation.over() || distrusts_catalog) {
    co_return Fail(ErrorKind::kUnavailable, "no peer can change the record for {}", context.self);
  }
  const NodeName peer = peers[context.runtime.random().Below(peers.size())];
  RelayedSwap swap{context.self, *start, std::move(current), std::move(next)};
  co_return co_await context.links.Call(peer, std::move(swap), kRequestLimit);
}

Task<Result<catalog::Database>> SwapForPeer(Context& context, RelayedSwap swap) {
  if (swap.next.id != swap.current.id || swap.next.config != swap.current.config)
    co_return Fail(ErrorKind::kInvalid, "a relayed swap can't change who leads or is in sync");
  const auto change = [&](catalog::Database& record) -> Result<> {
    if (!context.commons.wound_back.empty() || record.version < swap.current.version)
      return Fail(ErrorKind::kUnavailable, "the catalog is older than the replicas");
    if (record == swap.current) record = swap.next;
    return {};
  };
  catalog::Starts starts;
  starts.emplace(swap.host, swap.start);
  NEAP_CO_LET(std::optional<catalog::Database> record,
              co_await context.catalog.UpdateUnlessRestarted(swap.current.id, starts, change));
  if (!record) co_return Fail(ErrorKind::kUnavailable, "{} has been started again", swap.host);
  Rare<"replication: a peer changed a record for a host that could not">();
  co_return *std::move(record);
}

}  // namespace neap::replication
