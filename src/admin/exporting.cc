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
  NEAP_CO_LET(const catalog::Database before, co_await cluster.catalog().Get(id));
  NEAP_CO_TRY(StillThere(before));
  const NodeName& primary = before.config.primary;
  Exported exported;
  NEAP_CO_LET(exported.channel, co_await Dial(cluster, primary, nullptr));
  NEAP_CO_LET(
      exported.image,
      co_await WhileAlive(cluster, primary, exported.channel->Call(host::Export{id}, kLongCall)));
  // The image's moment lies between the two readings.
  NEAP_CO_LET(exported.record, co_await cluster.catalog().Get(id));
  NEAP_CO_TRY(StillThere(exported.record));
  const engine::Settings& settings = exported.record.settings;
  if (settings.families != before.settings.families ||
      settings.retention != before.settings.retention ||
      exported.image.manifest.families.size() > settings.all_families()) {
    co_return NotYet("the column families of {} changed as it was being copied", before.name);
  }
  co_return exported;
}

}  // namespace neap::admin
