#include "replication/relayed_swap.h"

#include "base/rare.h"
#include "replication/replicas.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

// Only the main loop knows whether any shard distrusts the catalog.
Task<bool> HostTrustsCatalog(const Shards& shards) {
  return shards.Ask(shards.main(), [](Replicas& main) -> Task<bool> {
    Commons& commons = main.context().commons;
    while (commons.comparing) co_await commons.compared.Wait();
    co_return commons.wound_back.empty() && !commons.services.catalog.consensus().frozen();
  });
}

}  // namespace

Task<Result<catalog::Database>> SwapThroughPeer(Context& context, catalog::Database current,
                                                catalog::Database next) {
  std::vector<NodeName> peers;
  for (const catalog::Holder& holder : current.holders) {
    if (holder.host != context.self) peers.push_back(holder.host);
  }
  const bool trusts_catalog = co_await HostTrustsCatalog(context.commons.shards);
  const std::optional<catalog::Start> start = context.incarnation.own();
  if (peers.empty() || !start || context.incarnation.over() || !trusts_catalog) {
    co_return Fail(ErrorKind::kUnavailable, "no peer can change the record for {}", context.self);
  }
  const NodeName peer = peers[context.runtime.random().Below(peers.size())];
  RelayedSwap swap{context.self, *start, std::move(current), std::move(next)};
  co_return co_await context.links.Call(peer, std::move(swap), kRequestLimit);
}

Task<Result<catalog::Database>> SwapForPeer(Context& context, RelayedSwap swap) {
  if (const Shards& shards = context.commons.shards; !shards.on_main()) {
    auto there = [swap = std::move(swap)](Replicas& main) mutable {
      return SwapForPeer(main.context(), std::move(swap));
    };
    co_return co_await shards.Ask(shards.main(), std::move(there));
  }
  if (swap.next.id != swap.current.id || swap.next.config != swap.current.config)
    co_return Fail(ErrorKind::kInvalid, "a relayed swap can't change who leads or is in sync");
  while (context.commons.comparing) co_await context.commons.compared.Wait();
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
