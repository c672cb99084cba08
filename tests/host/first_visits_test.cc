// What logins at a host that has never heard of their databases cost it in connections. A client
// that is refused goes on to the next host, so in a large fleet every retry is such a login.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

// No two databases have a host in common, and the last host has none of them.
class FirstVisits : public testing::Test {
 protected:
  static constexpr std::size_t kDatabases = 40;
  static constexpr std::size_t kHosts = (3 * kDatabases) + 5;
  static constexpr std::size_t kController = kHosts - 2;
  static constexpr std::size_t kVisited = kHosts - 1;

  explicit FirstVisits(std::uint32_t shards = Cluster::DefaultShards())
      : cluster(kHosts, 1, shards) {
    const catalog::Database like = cluster.Record();
    NEAP_CHECK(world.Run(ForEach(kDatabases, kDatabases, [&](std::size_t i) -> Task<Result<>> {
      catalog::Database record{.id = DbId{2 + i},
                               .name = fmt::format("db-{}", i),
                               .settings = like.settings,
                               .passwords = like.passwords};
      for (std::size_t host = 3; host < 6; ++host)
        record.wanted.push_back(cluster.machine((3 * i) + host).name());
      NEAP_CO_TRY(co_await catalog.Create(std::move(record)));
      co_return {};
    })));
    const NodeName before = cluster.replicas(0).context().directory.controller();
    NEAP_CHECK(world.Run(catalog.ReplaceController(before, cluster.machine(kController).name())));
    world.RunFor(5s);
  }

  // Reads from so many databases at once, and returns how many answered.
  std::size_t Visit(std::size_t first, std::size_t count) {
    std::size_t served = 0;
    NEAP_CHECK(world.Run(ForEach(count, count, [&](std::size_t i) -> Task<Result<>> {
      cluster.Use(fmt::format("db-{}", first + i));
      std::vector<std::string> command{"GET", "k"};
      served += co_await cluster.Send(kVisited, std::move(command)) == "(nil)" ? 1 : 0;
      co_return {};
    })));
    return served;
  }

  void SlowCatalogTo(Duration latency) {
    cluster.machine(kVisited).consensus().conditions().latency = {latency, latency};
  }
  std::uint64_t dials() { return cluster.machine(kVisited).network().dials(); }

  Cluster cluster;
  sim::World& world = cluster.world();
  catalog::Catalog catalog{cluster.worker().runtime(), cluster.worker().consensus()};
};

// Bug 27.90.
TEST_F(FirstVisits, OneDialsOnlyThePrimary) {
  cluster.machine(kVisited).network().conditions().handshake_cost = 5ms;
  const std::uint64_t before = dials();
  EXPECT_EQ(Visit(0, 1), 1U);
  EXPECT_EQ(dials() - before, 1U);
}

// Bug 27.90.
TEST_F(FirstVisits, SlowPrimariesAndASlowCatalogBuyFewHandshakes) {
  SlowCatalogTo(300ms);
  for (std::size_t host = 3; host < kController; ++host)
    cluster.machine(host).network().conditions().handshake_cost = 300ms;
  const std::uint64_t before = dials();
  EXPECT_EQ(Visit(0, kDatabases), kDatabases);
  world.RunFor(1s);
  EXPECT_LT(dials() - before, 2 * kDatabases);
}

// Bug 27.90. While a tenant is connected, its host keeps asking for the record.
TEST_F(FirstVisits, PrimariesThatCannotBeReachedBuyFewHandshakes) {
  for (std::size_t host = 3; host < kController; ++host)
    cluster.machine(kVisited).network().Bar(cluster.machine(host).network());
  const std::uint64_t before = dials();
  EXPECT_EQ(Visit(0, kDatabases), 0U);
  EXPECT_LT(dials() - before, 2 * kDatabases);
}

// Bug 27.91.
TEST_F(FirstVisits, AHostThatHasJustReachedTheCatalogWaitsForIt) {
  cluster.machine(kVisited).Kill();
  world.consensus().SetDown(true);
  cluster.Start(kVisited);
  world.RunFor(1s);
  EXPECT_EQ(Visit(0, 1), 0U);
  world.RunFor(5s);
  world.consensus().SetDown(false);
  while (!cluster.replicas(kVisited).context().directory.ready()) world.RunFor(10ms);

  cluster.machine(kController).runtime().Pause();
  SlowCatalogTo(600ms);
  const std::uint64_t before = dials();
  EXPECT_EQ(Visit(1, 1), 1U);
  EXPECT_LT(dials() - before, 10U);
}

// Bug 17.61. The whole fleet may be starting, and its elections must come first.
TEST_F(FirstVisits, AHostThatIsStartingMakesFewLookups) {
  cluster.machine(kVisited).Kill();
  world.consensus().SetDown(true);
  cluster.Start(kVisited);
  SlowCatalogTo(300ms);
  const auto calls_for_visits = [this] {
    const std::uint64_t before = cluster.machine(kVisited).consensus().calls();
    Visit(0, kDatabases);
    return cluster.machine(kVisited).consensus().calls() - before;
  };
  world.RunFor(1s);
  EXPECT_LT(calls_for_visits(), kDatabases / 2);
  world.consensus().SetDown(false);
  while (!cluster.replicas(kVisited).context().directory.ready()) world.RunFor(10ms);
  EXPECT_LT(calls_for_visits(), kDatabases / 2);
  world.RunFor(10s);
  EXPECT_EQ(Visit(0, kDatabases), kDatabases);
}

// Bug 27.91. A fleet of this size would give up a silent catalog in under a second.
TEST_F(FirstVisits, ACatalogThatIsKnownToBeSlowIsNotGivenUp) {
  SlowCatalogTo(200ms);
  EXPECT_EQ(Visit(0, 1), 1U);
  cluster.machine(kController).runtime().Pause();
  SlowCatalogTo(600ms);
  const std::uint64_t before = dials();
  EXPECT_EQ(Visit(1, 1), 1U);
  EXPECT_LT(dials() - before, 10U);
}

class FirstVisitsToShards : public FirstVisits {
 protected:
  FirstVisitsToShards() : FirstVisits(3) {}
};

TEST_F(FirstVisitsToShards, ShouldDialOnlyThePrimariesToo) {
  const std::uint64_t before = dials();
  EXPECT_EQ(Visit(0, kDatabases), kDatabases);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(dials() - before, kDatabases) << "bug 32.105", "bug 32.105");
}

}  // namespace
}  // namespace neap::host
