#include "admin/exporting.h"

#include "admin/waiting.h"

namespace neap::admin {

Task<Result<std::shared_ptr<rpc::Channel>>> Dial(Cluster& cluster, NodeName host,
                                                 const rpc::Handlers* handlers) {
  const Result<catalog::Node> node = cluster.FindHost(host);
  if (!node) co_return NotYet("{}", node.error().message);
  auto channel =
      rpc::Channel::Dial(cluster.runtime(), cluster.network(), {node->peer, host}, handlers);
  NEAP_CO_TRY(co_await channel->Greeted(kQuickCall));
  co_return channel;
}

Task<Result<Exported>> Export(Cluster& cluster, DbId id) {
  Exported exported;
  NEAP_CO_LET(exported.record, co_await cluster.catalog().Get(id));
  NEAP_CO_TRY(StillThere(exported.record));
  const NodeName& primary = exported.record.config.primary;
  NEAP_CO_LET(exported.channel, co_await Dial(cluster, primary, nullptr));
  NEAP_CO_LET(
      exported.image,
      co_await WhileAlive(cluster, primary, exported.channel->Call(host::Export{id}, kLongCall)));
  co_return exported;
}

}  // namespace neap::admin
