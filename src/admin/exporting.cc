#include "admin/exporting.h"

#include "admin/clocks.h"
#include "admin/partitions.h"
#include "admin/waiting.h"
#include "host/copies/image_clock.h"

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
  NEAP_CO_LET(catalog::Database before, co_await cluster.catalog().Get(id));
  co_return co_await Export(cluster, std::move(before));
}

Task<Result<Exported>> Export(Cluster& cluster, catalog::Database before) {
  const DbId id = before.id;
  NEAP_CO_TRY(StillThere(before));
  NEAP_CO_TRY(CheckNotPartitioned(before, "this command"));
  const NodeName& primary = before.config.primary;
  Exported exported;
  NEAP_CO_LET(exported.channel, co_await Dial(cluster, primary, nullptr));
  NEAP_CO_LET(
      exported.image,
      co_await WhileAlive(cluster, primary, exported.channel->Call(host::Export{id}, kLongCall)));
  // The image's moment lies between the two readings.
  NEAP_CO_LET(exported.record, co_await cluster.catalog().Get(id));
  NEAP_CO_TRY(StillThere(exported.record));
  if (exported.record.partition)
    co_return NotYet("{} was given partitions as it was being copied", before.name);
  const engine::Settings& settings = exported.record.settings;
  if (settings.families != before.settings.families ||
      settings.retention != before.settings.retention ||
      exported.image.manifest.families.size() > settings.all_families()) {
    co_return NotYet("the column families of {} changed as it was being copied", before.name);
  }
  co_return exported;
}

// Its own time is the log's, which runs ahead of the keys' once a clock has been set back.
Instant ExpiredBy(const host::Image& image) {
  return std::max(image.time - image.manifest.schedule.setback.offset,
                  image.manifest.clock.expired_through);
}

}  // namespace neap::admin
