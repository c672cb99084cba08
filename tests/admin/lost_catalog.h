// A rig whose catalog gets lost, and an operator whose cluster file lists every node.
#pragma once

#include <gmock/gmock.h>

#include "admin/recovery.h"
#include "tests/admin/rig.h"

namespace neap::admin {

class LostCatalogTest : public testing::Test {
 protected:
  explicit LostCatalogTest(std::uint64_t seed = 1) : rig(seed) {}

  admin::Cluster& Operator() {
    admin::Cluster::Options options{.patience = 10s};
    for (const auto& [name, node] : nodes) options.seeds.push_back(node);
    rig.Reconnect(std::move(options));
    return rig.admin();
  }

  void Kill(std::initializer_list<std::size_t> hosts) {
    for (const std::size_t host : hosts) rig.machine(host).LosePower();
  }

  void Start(std::initializer_list<std::size_t> hosts) {
    for (const std::size_t host : hosts) rig.Start(host);
    world.RunFor(10s);
  }

  void LoseTheCatalog() {
    world.consensus().Wipe();
    world.RunFor(5s);
  }

  Rebuilt Rebuild(bool accept_loss = false, Consent consent = {}) {
    const Rebuilt rebuilt = rig.Must(RebuildCatalog(Operator(), accept_loss, std::move(consent)));
    world.RunFor(10s);
    return rebuilt;
  }

  // Empty if it succeeds.
  template <class T>
  std::string Refusal(Task<Result<T>> operation) {
    const Result<T> outcome = world.Run(std::move(operation));
    return outcome ? "" : outcome.error().message;
  }

  std::string Create(const CreateRequest& request) {
    std::vector<Created> created;
    return Refusal(CreateDatabases(Operator(), request, created));
  }

  void SetReplicas(std::uint32_t replicas) {
    rig.Must(Operator().catalog().UpdateSettings([=](catalog::ClusterSettings& settings) {
      settings.replicas = replicas;
      return Result<>();
    }));
  }

  Rig rig;
  sim::World& world = rig.world();
  const std::map<NodeName, catalog::Node> nodes = rig.admin().nodes();
};

}  // namespace neap::admin
