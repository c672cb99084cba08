// The catalog fails, or is slow, in the middle of a handover.
#include <gmock/gmock.h>

#include "catalog/layout.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

class MidHandover : public testing::TestWithParam<std::uint64_t> {
 protected:
  void Move() {
    cluster.Change([](catalog::Database& record) {
      record.pinned = true;
      std::swap(record.wanted[0], record.wanted[1]);
    });
  }

  // At one moment after another, until it comes when the new epoch is already being served.
  void LoseTheCatalogDuring(const std::function<void()>& change) {
    int count = 0;
    for (Duration after{}; after < 20ms; after += 700us) {
      change();
      world.RunFor(after);
      world.consensus().SetDown(true);
      world.RunFor(6s);
      ASSERT_EQ(cluster.Do(2, {"INCR", "n"}), std::to_string(++count)) << after.count();
      world.consensus().SetDown(false);
      world.RunFor(6s);
      ASSERT_TRUE(cluster.Settle());
      ASSERT_EQ(cluster.Do(2, {"INCR", "n"}), std::to_string(++count));
    }
  }

  Cluster cluster{3, GetParam()};
  sim::World& world = cluster.world();
};

INSTANTIATE_TEST_SUITE_P(Seeds, MidHandover, testing::Range<std::uint64_t>(1, 4));

TEST_P(MidHandover, ADatabaseServesOnWithoutTheCatalog) {
  LoseTheCatalogDuring([this] { Move(); });
}

TEST_P(MidHandover, SoDoesOneThatIsGettingAFamily) {
  LoseTheCatalogDuring([this] {
    cluster.Change([](catalog::Database& record) {
      record.settings.families.push_back(fmt::format("f{}", record.settings.families.size()));
    });
  });
}

// Both it and the later start, which read the record before the epoch began, would lead.
TEST_P(MidHandover, AStartThatIsNoLongerTheLatestIsNotAppointed) {
  cluster.machine(0).consensus().conditions().latency = {400ms, 400ms};
  Move();
  ASSERT_TRUE(world.RunUntil([this] { return cluster.Report(0).replication.handovers > 0; }));
  catalog::Catalog catalog(cluster.worker().runtime(), cluster.worker().consensus());
  const catalog::Start earlier = world.Run(catalog.LatestStart("host-1")).value().value();
  catalog::Start later = earlier;
  ++later.number;
  ASSERT_TRUE(world.Run(catalog.ReplaceStart("host-1", earlier, later)));
  world.RunFor(1s);
  EXPECT_EQ(cluster.Record().config.epoch, 1);
}

// The candidate can then appoint no start of its own.
TEST_P(MidHandover, ACatalogThatShowsNoStartOfACandidateDoesNotStopAnElection) {
  for (const char* host : {"host-1", "host-2"}) {
    const std::string key = std::string(catalog::layout::kStarts) + host;
    ASSERT_TRUE(world.consensus().Swap({key, world.consensus().Get(key)}, {{key, {}}}).applied);
  }
  cluster.machine(0).LosePower();
  world.RunFor(3s);
  EXPECT_EQ(cluster.Do(2, {"INCR", "n"}), "1");
}

TEST_P(MidHandover, ACandidateThatIsNoLongerTheLatestStartDoesNotLead) {
  catalog::Catalog catalog(cluster.worker().runtime(), cluster.worker().consensus());
  world.RunFor(10s);
  const catalog::Start earlier = world.Run(catalog.LatestStart("host-1")).value().value();
  catalog::Start later = earlier;
  ++later.number;
  ASSERT_TRUE(world.Run(catalog.ReplaceStart("host-1", earlier, later)));
  cluster.machine(0).LosePower();
  ASSERT_TRUE(world.RunUntil([this] { return !cluster.exit(1).empty(); }));
  EXPECT_EQ(cluster.Record().config.primary, "host-1");
  EXPECT_NE(cluster.Record().config.appointed.value().epoch, cluster.Record().config.epoch);
}

TEST_P(MidHandover, ASlowCatalogOnlyDelaysIt) {
  for (const std::size_t host : {0, 1, 2}) {
    cluster.machine(host).consensus().conditions().latency = {700ms, 700ms};
  }
  Move();
  world.RunFor(15s);
  EXPECT_EQ(cluster.Record().config.primary, "host-1");
}

}  // namespace
}  // namespace neap::host
