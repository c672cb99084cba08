// First logins while the catalog and the controller are both away.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "replication/timing.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::Each;
using testing::HasSubstr;

// The database is on the first three hosts, and no other has heard its name.
class WithoutCatalog : public testing::Test {
 protected:
  static constexpr std::size_t kController = 3;

  explicit WithoutCatalog(std::size_t count = 200) : hosts(count) {}

  void LoseCatalogAndController() {
    const NodeName before = cluster.replicas(0).context().directory.controller();
    ASSERT_TRUE(world.Run(catalog.ReplaceController(before, cluster.machine(kController).name())));
    world.RunFor(100ms);
    world.consensus().SetDown(true);
    cluster.machine(kController).runtime().Pause();
  }

  // All at once. None may be refused, or wait longer than `limit`.
  void ExpectLogins(const std::vector<std::size_t>& at, Duration limit) {
    const Duration began = world.elapsed();
    std::vector<Task<std::string>> logins;
    logins.reserve(at.size());
    for (const std::size_t host : at) logins.push_back(cluster.Send(host, {"GET", "k"}));
    EXPECT_THAT(world.Run(WhenAll(std::move(logins))), Each("(nil)"));
    EXPECT_LT(world.elapsed() - began, limit);
  }

  // The other hosts that it has a channel to, beside its links.
  std::size_t Dialled(std::size_t host) {
    const replication::Context& context = cluster.replicas(host).context();
    return std::ranges::count_if(context.directory.nodes(), [&](const auto& entry) {
      return context.commons.dialer.IsOpen({entry.second.peer, entry.first});
    });
  }

  const std::size_t hosts;
  Cluster cluster{hosts};
  sim::World& world = cluster.world();
  catalog::Catalog catalog{cluster.worker().runtime(), cluster.worker().consensus()};
};

TEST_F(WithoutCatalog, EveryHostFindsTheDatabaseAndNoneDialsTheFleet) {
  LoseCatalogAndController();
  std::vector<std::size_t> others;
  for (std::size_t host = kController + 1; host < hosts; ++host) others.push_back(host);
  ExpectLogins(others, 2500ms);

  world.RunFor(10s);
  cluster.Use("nobody");
  EXPECT_THAT(cluster.Do(hosts - 1, {"GET", "k"}), HasSubstr("TRYAGAIN"));
  for (const std::size_t host : others) EXPECT_LT(Dialled(host), 80U) << host;
}

// With nodes that make it as patient with the catalog as a fleet of 1,500.
class InAFleetOf1500 : public WithoutCatalog {
 protected:
  InAFleetOf1500() {
    NEAP_CHECK(world.Run(ForEach(1500 - hosts, 1500, [this](std::size_t i) {
      return catalog.Register({.name = fmt::format("spare-{}", i),
                               .role = catalog::Role::kWorker,
                               .peer = fmt::format("worker:{}", 10 + i),
                               .draining = true});
    })));
  }
};

TEST_F(InAFleetOf1500, AFirstLoginOutlivesScoutsThatAreDeadOrSilent) {
  LoseCatalogAndController();
  std::vector<std::size_t> left;
  for (std::size_t host = kController + 1; host < hosts; ++host) {
    if (host % 3 == 0) cluster.machine(host).LosePower();
    if (host % 3 == 1) cluster.machine(host).Kill();
    if (host % 3 == 2) left.push_back(host);
  }
  ExpectLogins(left, replication::kRequestLimit);
}

// Bug 27.32. Each search calls every host, so if every host made one the fleet would drown.
TEST_F(InAFleetOf1500, NobodySearchesWhileTheCatalogIsOnlySlow) {
  LoseCatalogAndController();
  world.consensus().SetDown(false);
  std::vector<std::size_t> others;
  for (std::size_t host = kController + 1; host < hosts; ++host) {
    cluster.machine(host).consensus().conditions().latency = {300ms, 340ms};
    others.push_back(host);
  }
  ExpectLogins(others, 2500ms);
  std::size_t dialled = 0;
  for (const std::size_t host : others) dialled += Dialled(host);
  RecordProperty("dialled", std::to_string(dialled));
  EXPECT_LT(dialled, 2 * others.size());
}

// Until a host has had a late answer, it can't tell such a catalog from one that is lost.
TEST_F(InAFleetOf1500, NorShouldAnybodyWhileItTakesTwoSeconds) {
  LoseCatalogAndController();
  world.consensus().SetDown(false);
  const std::size_t host = hosts - 1;
  cluster.machine(host).consensus().conditions().latency = {1s, 1s};
  ExpectLogins({host}, replication::kRequestLimit);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(Dialled(host), 3U) << "bug 27.32", "bug 27.32");
}

class InASmallCluster : public WithoutCatalog {
 protected:
  InASmallCluster() : WithoutCatalog(5) {}
};

TEST_F(InASmallCluster, ManyFirstLoginsWaitForAFrozenHostOnlyOnce) {
  constexpr std::size_t kDatabases = 50;
  // So that no replica is moved to them.
  for (const char* host : {"host-3", "host-4"})
    ASSERT_TRUE(world.Run(catalog.SetDraining(host, true)));
  const catalog::Database like = cluster.Record();
  ASSERT_TRUE(world.Run(ForEach(kDatabases, kDatabases, [&](std::size_t i) -> Task<Result<>> {
    catalog::Database record{.id = DbId{2 + i},
                             .name = fmt::format("db-{}", i),
                             .settings = like.settings,
                             .passwords = like.passwords,
                             .wanted = like.wanted};
    NEAP_CO_TRY(co_await catalog.Create(std::move(record)));
    co_return {};
  })));
  world.RunFor(5s);
  LoseCatalogAndController();

  const Duration began = world.elapsed();
  ASSERT_TRUE(world.Run(ForEach(kDatabases, kDatabases, [&](std::size_t i) -> Task<Result<>> {
    cluster.Use(fmt::format("db-{}", i));
    std::vector<std::string> command{"GET", "k"};
    EXPECT_EQ(co_await cluster.Send(4, std::move(command)), "(nil)");
    co_return {};
  })));
  EXPECT_LT(world.elapsed() - began, 2s);
}

}  // namespace
}  // namespace neap::host
