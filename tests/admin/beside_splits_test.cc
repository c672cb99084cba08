// Commands that cover all partitions of a database, while a series of splits adds more.
#include "admin/splitting.h"
#include "admin/whole_view.h"
#include "catalog/layout.h"
#include "catalog/splits.h"
#include "tests/admin/lost_catalog.h"

namespace neap::admin {
namespace {

using catalog::Database;
using testing::HasSubstr;
using testing::Not;

constexpr std::uint32_t kWanted = 40;

class BesideSplitsTest : public LostCatalogTest {
 protected:
  // The operator is far from etcd, so the controller gets much done between two of its calls.
  void BeginSplits() {
    Operator();
    rig.desk().consensus().conditions().latency = {3ms, 6ms};
    rig.Change([](Database& record) {
      MakeOnlyPartition(record);
      record.partitioning.value().wanted = kWanted;
    });
  }

  Partitions Records() { return rig.Must(FindLatestPartitions(rig.admin(), "acme")); }
};

// Bug 31.42.
TEST_F(BesideSplitsTest, NoNewChildIsTakenForLost) {
  BeginSplits();
  for (std::size_t count = 0; count < kWanted && !HasFailure();) {
    std::vector<DatabaseView> views = rig.Must(SurveyPartitions(rig.admin(), "acme"));
    EXPECT_EQ(Wholes(views).front().WhyIncomplete(), "");
    world.RunFor(20ms);
    views = world.Run(Prove(rig.admin(), std::move(views)));
    EXPECT_EQ(Wholes(views).front().WhyIncomplete(), "");
    EXPECT_THAT(Wholes(views).front().WhyUnknown(), Not(HasSubstr("rebuild")));
    count = views.size();
  }
}

TEST_F(BesideSplitsTest, ADatabaseServesWhileAChildHasYetToGetItsSlots) {
  BeginSplits();
  const DbId child = catalog::PartitionId(Rig::kDb, 1);
  ASSERT_TRUE(world.RunUntil([&] { return rig.replicas(0, child).Find(child) != nullptr; }));
  world.consensus().SetDown(true);
  const std::vector<DatabaseView> views = rig.Must(SurveyPartitions(rig.admin(), "acme"));
  ASSERT_EQ(views.size(), 2);
  ASSERT_FALSE(views.back().serving());
  EXPECT_TRUE(Wholes(views).front().serving());
}

class SetBesideSplitsTest : public BesideSplitsTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    BeginSplits();
    const DbId child = catalog::PartitionId(Rig::kDb, GetParam());
    ASSERT_TRUE(world.RunUntil(
        [&] { return world.consensus().Get(catalog::layout::DatabaseKey(child)).has_value(); }));
  }
};

// Bug 30.2.
TEST_P(SetBesideSplitsTest, EveryPartitionHasTheLongestTtlWhenItReturns) {
  rig.Must(ChangeDatabase(rig.admin(), "acme", {.max_ttl = 1h}));
  for (const Database& record : Records())
    EXPECT_EQ(record.partition.value().edition, 1) << record.name;
}

// Bug 30.1.
TEST_P(SetBesideSplitsTest, EveryPartitionGetsTheNumberOfReplicas) {
  rig.Must(ChangeDatabase(rig.admin(), "acme", {.replicas = 2}));
  for (const Database& record : rig.Must(ChangePartitions(rig.admin(), "acme", {.count = kWanted})))
    EXPECT_EQ(record.wanted.size(), 2) << record.name;
}

INSTANTIATE_TEST_SUITE_P(AtManyMoments, SetBesideSplitsTest, testing::Range(2, 26, 2));

}  // namespace
}  // namespace neap::admin
