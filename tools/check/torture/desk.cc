#include "torture/desk.h"

#include "base/rare.h"

namespace neap::torture {

WaryConsensus::WaryConsensus(Cluster& cluster, double stall_chance)
    : runtime_(cluster.outside().runtime()),
      inner_(cluster.outside().consensus()),
      store_(cluster.world().consensus()),
      wipes_(store_.wipes()),
      stall_chance_(stall_chance) {}

Task<Result<io::Consensus::Swapped>> WaryConsensus::SwapIf(std::vector<Item> conditions, Item guard,
                                                           std::vector<Item> changes) {
  if (stall_chance_ > 0 && runtime_.random().Chance(stall_chance_)) {
    co_await io::Sleep(runtime_, runtime_.random().Between(0s, 4s));
  }
  if (store_.wipes() != wipes_ && !store_.Get(io::kRebuiltKey)) {
    Rare<"torture: a command outlived its etcd">();
    co_return Fail(ErrorKind::kUnavailable, "etcd was replaced");
  }
  co_return co_await inner_.SwapIf(std::move(conditions), std::move(guard), std::move(changes));
}

Session::Options Desk::Options() const {
  Session::Options options{.patience = kPatience};
  for (const Node* host : cluster_.hosts()) {
    if (!host->destroyed) options.seeds.push_back(host->record);
  }
  return options;
}

}  // namespace neap::torture
