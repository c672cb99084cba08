// Commands while the catalog is empty or partly rebuilt, and what a rebuild must ask the hosts.
#include "admin/catalog_loss.h"
#include "admin/settings.h"
#include "admin/sight.h"
#include "admin/storing.h"
#include "catalog/old_format.h"
#include "tests/admin/lost_catalog.h"

namespace neap::admin {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class CatalogLossTest : public LostCatalogTest {
 protected:
  std::uint32_t Replicas() { return Operator().directory().settings().replicas; }

  // Every node then registers again, so the directory lacks nobody.
  void LoseItInAPowerLoss(const std::function<void()>& meanwhile = [] {}) {
    world.RunFor(10s);
    Kill({0, 1, 2, 3, 4});
    LoseTheCatalog();
    meanwhile();
    rig.Must(Operator().catalog().Register(nodes.at("worker")));
    Start({0, 1, 2, 3, 4});
  }
  void FailReads(std::initializer_list<std::size_t> hosts, bool fail) {
    for (const std::size_t host : hosts) {
      rig.machine(host).disk().conditions().failing_paths = "directory";
      rig.machine(host).disk().conditions().read_error_chance = fail ? 1 : 0;
    }
  }
  void StoreAChangeOnHost4Alone() {
    world.RunFor(10s);
    Kill({0, 1, 2, 3});
    SetReplicas(4);
    world.RunFor(1s);
  }

  const DatabaseChange change{.max_ttl = 1h};
};

// Bug 20.28.
TEST_F(CatalogLossTest, AChangeToAllDatabasesIsRefusedUntilARebuild) {
  LoseTheCatalog();
  EXPECT_THAT(Refusal(ChangeAllDatabases(Operator(), change)), HasSubstr("catalog rebuild"));
  LoseItInAPowerLoss();
  EXPECT_THAT(Refusal(ChangeAllDatabases(Operator(), change)), HasSubstr("catalog rebuild"));
  Rebuild();
  const ChangedAll all = rig.Must(ChangeAllDatabases(Operator(), change));
  EXPECT_EQ(all.changed, 1);
  EXPECT_THAT(all.failed, IsEmpty());
}

TEST_F(CatalogLossTest, AndNamesThoseThatTheRebuildLeftOut) {
  rig.Must(rig.admin().catalog().Create({.id = DbId{2},
                                         .name = "bolt",
                                         .settings = rig.Record().settings,
                                         .wanted = {"host-3", "host-4"}}));
  world.RunFor(10s);
  LoseTheCatalog();
  Kill({2});
  Rebuild();
  const ChangedAll all = rig.Must(ChangeAllDatabases(Operator(), change));
  EXPECT_EQ(all.changed, 1);
  EXPECT_THAT(all.failed, ElementsAre(testing::Key("*"), testing::Key("acme")));
}

// Bug 20.30.
TEST_F(CatalogLossTest, NoOrderAboutAHostIsTakenThatARebuildWouldUndo) {
  for (int repairs = 0; repairs < 2; ++repairs) {
    rig.Must(Drain(rig.admin(), "host-4"));
    rig.Must(Undrain(rig.admin(), "host-4"));
  }
  world.RunFor(10s);
  Kill({3, 4});
  LoseTheCatalog();
  Start({3});
  EXPECT_THAT(Refusal(Drain(Operator(), "host-3")), HasSubstr("catalog rebuild"));
  EXPECT_THAT(Refusal(Undrain(Operator(), "host-3")), HasSubstr("catalog rebuild"));
  for (const char* node : {"host-4", "worker"})
    EXPECT_THAT(Refusal(RemoveNode(Operator(), node, Wiped{true})), HasSubstr("catalog rebuild"));
  Rebuild();
  rig.Must(RemoveNode(Operator(), "host-4", Wiped{true}));
  EXPECT_THAT(Rebuild().unheard, IsEmpty());
  EXPECT_TRUE(Operator().directory().Removed("host-4"));
}

TEST_F(CatalogLossTest, NorIfNoHostIsThereToTellOfTheLoss) {
  Kill({0, 1, 2, 3, 4});
  LoseTheCatalog();
  EXPECT_THAT(Refusal(RemoveNode(Operator(), "host-4", Wiped{true})), HasSubstr("no host answers"));
}

// Bug 21.90.
TEST_F(CatalogLossTest, NorIfThoseThatAnswerAreOnNewDisks) {
  SetReplicas(4);
  world.RunFor(10s);
  Kill({0, 1, 2, 3, 4});
  LoseTheCatalog();
  for (const std::size_t host : {3, 4}) {
    rig.machine(host).disk().Restore({});
    Start({host});
    admin::Cluster& cluster = Operator();
    EXPECT_FALSE(CheckSettingsKnown(world.Run(SurveyNodes(cluster))));
    EXPECT_THAT(
        Refusal(StoreSettings(cluster, [&] { return cluster.catalog().SetPoolPaused(true); })),
        HasSubstr("catalog rebuild"));
    EXPECT_THAT(Create({.names = {"acme"}}), HasSubstr("catalog rebuild"));
  }
  Start({0, 1, 2});
  EXPECT_EQ(Rebuild().databases, 1);
  EXPECT_EQ(Replicas(), 4);
}

TEST_F(CatalogLossTest, ANewClusterIsUsableBeforeItsLastHostsHaveStarted) {
  Kill({0, 1, 2, 3, 4});
  LoseTheCatalog();
  for (const std::size_t host : {0, 1, 2}) rig.machine(host).disk().Restore({});
  Start({0, 1, 2});
  EXPECT_EQ(Create({.names = {"fresh"}}), "");
}

// Bug 20.32.
TEST_F(CatalogLossTest, LostSettingsAreMissedThoughThereIsNoDatabaseAndEveryNodeIsListed) {
  SetReplicas(4);
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  LoseItInAPowerLoss();
  const Survey survey = world.Run(SurveyFleet(Operator()));
  EXPECT_EQ(survey.settings.replicas, 4);
  EXPECT_THAT(CatalogTrouble(survey), HasSubstr("catalog rebuild"));
  EXPECT_THAT(Create({.names = {"fresh"}}), HasSubstr("catalog rebuild"));
}

// Bug 20.29.
TEST_F(CatalogLossTest, ARebuildAsksTheHostsThatItsClusterFileLacksOrHasElsewhere) {
  for (const bool moved : {false, true}) {
    SetReplicas(3);
    StoreAChangeOnHost4Alone();
    LoseTheCatalog();
    Start({0, 1, 2, 3});
    admin::Cluster::Options options;
    if (moved) options.seeds.push_back({.name = "host-4", .peer = "worker:9"});
    rig.Reconnect(std::move(options));
    EXPECT_THAT(rig.Must(RebuildCatalog(rig.admin(), false)).unheard, IsEmpty());
    ASSERT_EQ(Replicas(), 4) << moved;
  }
}

// Bug 20.42.
TEST_F(CatalogLossTest, EvenIfItHasThemAllElsewhere) {
  LoseTheCatalog();
  admin::Cluster::Options options;
  for (const auto& [name, node] : nodes)
    options.seeds.push_back({.name = name, .role = node.role, .peer = "worker:9"});
  rig.Reconnect(std::move(options));
  ASSERT_EQ(Refusal(RebuildCatalog(rig.admin(), false)), "");
  EXPECT_EQ(CatalogTrouble(world.Run(SurveyFleet(rig.admin()))), "");
}

// Bug 20.41. An earlier release's worker stores the format that its cluster began with.
TEST_F(CatalogLossTest, AWorkerDoesNotMakeItLookUnmigrated) {
  LoseTheCatalog();
  rig.worker().runtime().set_format(Format::kV2);
  catalog::Catalog catalog(rig.worker().runtime(), rig.worker().consensus());
  rig.Must(catalog.Register(nodes.at("worker")));
  ASSERT_EQ(Refusal(catalog::CheckNotOld(catalog.consensus())), "");
  EXPECT_EQ(Rebuild().databases, 1);
  EXPECT_EQ(Operator().directory().format(), kNewestFormat);
}

// Bug 15.120.
TEST_F(CatalogLossTest, SettingsArePutBackThoughTheHostsReturnOnlyOnceItHasBegun) {
  SetReplicas(5);
  for (Duration away = 500ms; away < 8s; away += 1s) {
    world.RunFor(10s);
    LoseTheCatalog();
    admin::Cluster& cluster = Operator();
    for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).runtime().Pause();
    world.timeline().After(away, [this] {
      for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).runtime().Resume();
    });
    const bool done = world.Run(RebuildCatalog(cluster, false)).has_value();
    world.RunFor(10s);
    if (!done) Rebuild();
    ASSERT_EQ(Replicas(), 5) << away / 1ms;
  }
}

// Bug 16.52.
TEST_F(CatalogLossTest, OrThoughNoHostCouldReadItsCopyForAWhile) {
  SetReplicas(4);
  rig.Must(Drain(Operator(), "host-4"));
  LoseItInAPowerLoss([&] { FailReads({0, 1, 2, 3, 4}, true); });
  world.RunFor(3min);
  EXPECT_THAT(Refusal(RebuildCatalog(Operator(), false)), HasSubstr("settings are not known"));
  FailReads({0, 1, 2, 3, 4}, false);
  world.RunFor(2s);
  Rebuild();
  EXPECT_EQ(Replicas(), 4);
  EXPECT_TRUE(Operator().FindHost("host-4")->draining);
}

TEST_F(CatalogLossTest, OrTheOnlyHostThatHadThemCouldNot) {
  StoreAChangeOnHost4Alone();
  LoseItInAPowerLoss([&] { FailReads({4}, true); });
  EXPECT_THAT(Rebuild().unheard, ElementsAre("host-4"));
  EXPECT_EQ(rig.Do(0, {"SET", "k", "v"}), "OK");
  Kill({4});
  FailReads({4}, false);
  Start({4});
  EXPECT_THAT(Rebuild().unheard, IsEmpty());
  EXPECT_EQ(Replicas(), 4);
}

TEST_F(CatalogLossTest, DamagedCopiesAreGivenUpOnlyByConsent) {
  SetReplicas(4);
  LoseItInAPowerLoss([&] {
    for (std::size_t host = 0; host < Rig::kHosts; ++host)
      rig.machine(host).disk().FlipBit("directory", 100);
  });
  EXPECT_THAT(Refusal(RebuildCatalog(Operator(), false)), HasSubstr("settings are not known"));
  EXPECT_THAT(rig.Must(ListLosses(Operator(), {})), Contains(HasSubstr("any setting")));
  Rebuild(true);
  EXPECT_EQ(rig.Do(0, {"SET", "k", "v"}), "OK");
  admin::Cluster& cluster = Operator();
  rig.Must(StoreSettings(cluster, [&] { return cluster.catalog().SetPoolPaused(true); }));
}

TEST_F(CatalogLossTest, ADamagedCopyIsReplacedWhileTheCatalogIsWhole) {
  world.RunFor(10s);
  Kill({4});
  rig.machine(4).disk().FlipBit("directory", 100);
  Start({4});
  LoseItInAPowerLoss();
  EXPECT_THAT(Rebuild().unheard, IsEmpty());
}

}  // namespace
}  // namespace neap::admin
