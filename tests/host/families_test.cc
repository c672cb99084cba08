// A column family that is added while the database serves.
#include <gmock/gmock.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

void AddFamily(Cluster& cluster) {
  cluster.Change([](catalog::Database& record) {
    record.settings.families.push_back(fmt::format("added-{}", ++record.settings.added_families));
  });
}

std::size_t OpenFamilies(Cluster& cluster) {
  for (std::size_t host = 0; host < 3; ++host) {
    replication::Primary* const primary = cluster.replica(host).primary();
    if (primary != nullptr && primary->engine() != nullptr)
      return primary->engine()->Report().families.size();
  }
  return 0;
}

TEST(Families, OneThatIsAddedOpensInANewEpochWhateverFailsMeanwhile) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Cluster cluster(3, seed);
    cluster.Fill(0, 100, "kept");
    const std::uint64_t epoch = cluster.Record().config.epoch;
    AddFamily(cluster);
    cluster.world().RunFor(cluster.world().random().Between(0ms, 20ms));
    if (const std::size_t victim = seed % 4; victim < 3) {
      cluster.machine(victim).Kill();
      AddFamily(cluster);
      cluster.Start(victim);
    }
    cluster.world().RunFor(10s);
    ASSERT_TRUE(cluster.Settle());
    EXPECT_EQ(OpenFamilies(cluster), cluster.Record().settings.families.size());
    EXPECT_GT(cluster.Record().config.epoch, epoch);
    cluster.ExpectFilled(1, 100, "kept");
  }
}

}  // namespace
}  // namespace neap::host
