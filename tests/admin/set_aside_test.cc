#include "admin/set_aside.h"

#include <gmock/gmock.h>

#include "admin/recovery.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::IsEmpty;
using testing::Not;

// Host 2 is down while "acme" is dropped.
class MissedDropTest : public testing::TestWithParam<bool> {
 protected:
  MissedDropTest() {
    rig.Fill(0, 20, "dropped");
    rig.machine(2).Kill();
    rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  }

  // By a clock that is an hour slow.
  void UseTheNameAgain() {
    std::vector<Created> created;
    rig.Must(CreateDatabases(rig.admin(), {.names = {"acme"}, .password = "secret"}, created));
    rig.Must(rig.admin().Update(created.at(0).record.id, [](catalog::Database& record) {
      record.created -= 1h;
      // As version 0.1 made it.
      if (!GetParam()) record.predecessors.clear();
      return Result<>();
    }));
    rig.Fill(0, 20, "live");
  }

  void LoseTheCatalog() {
    rig.world().consensus().Wipe();
    rig.world().RunFor(5s);
  }

  void BringTheHostBack() {
    rig.Start(2);
    rig.world().RunFor(10s);
  }

  Rebuilt Rebuild(bool accept_loss) {
    rig.Reconnect();
    for (const auto& [name, node] : nodes) rig.admin().Learn(node);
    const Rebuilt rebuilt = rig.Must(RebuildCatalog(rig.admin(), accept_loss));
    rig.world().RunFor(40s);
    rig.Reconnect();
    return rebuilt;
  }

  void DropWhatIsSetAside() {
    EXPECT_THAT(rig.Search("dropped"), Not(IsEmpty()));
    const std::vector<DatabaseView> found = rig.Must(FindSetAside(rig.admin(), "acme"));
    ASSERT_EQ(found.size(), 1);
    ASSERT_EQ(found[0].record.id, Rig::kDb);
    rig.Must(DropSetAside(rig.admin(), found[0].record));
  }

  Rig rig;
  const std::map<NodeName, catalog::Node> nodes = rig.admin().nodes();
};

INSTANTIATE_TEST_SUITE_P(NotingPredecessors, MissedDropTest, testing::Bool());

TEST_P(MissedDropTest, TheLiveNamesakeIsKeptWhateverTheClocksSay) {
  UseTheNameAgain();
  LoseTheCatalog();
  BringTheHostBack();
  const bool proven = GetParam();
  EXPECT_EQ(Rebuild(false).frozen.size(), proven ? 0 : 1);
  Rebuild(true);
  rig.ExpectFilled(0, 20, "live");

  if (!proven) DropWhatIsSetAside();
  EXPECT_THAT(rig.Search("dropped"), IsEmpty());
  rig.ExpectFilled(0, 20, "live");
}

TEST_F(MissedDropTest, WhatNobodyRemembersDroppingIsKeptUntilItIsDroppedAgain) {
  // Having erased it, a host still has its record in memory until the catalog confirms that.
  const auto forgot = [&](std::size_t host) { return !rig.replicas(host).Find(Rig::kDb); };
  ASSERT_TRUE(rig.world().RunUntil([&] { return forgot(0) && forgot(1); }, 10s));
  LoseTheCatalog();
  Rebuild(false);
  BringTheHostBack();
  DropWhatIsSetAside();
  EXPECT_THAT(rig.Search("dropped"), IsEmpty());
  EXPECT_EQ(rig.world().Run(FindSetAside(rig.admin(), "acme")).error().kind, ErrorKind::kNotFound);
}

TEST(SetAside, ALostCatalogSetsNothingAside) {
  Rig rig;
  const std::map<NodeName, catalog::Node> nodes = rig.admin().nodes();
  rig.world().consensus().Wipe();
  rig.Reconnect();
  for (const auto& [name, node] : nodes) rig.admin().Learn(node);
  EXPECT_EQ(rig.world().Run(FindSetAside(rig.admin(), "acme")).error().kind, ErrorKind::kInvalid);
}

TEST(Rebuild, TakesTheNewestSettingsWhicheverHostMissedThem) {
  for (std::size_t frozen = 0; frozen < Rig::kHosts; ++frozen) {
    Rig rig;
    const std::map<NodeName, catalog::Node> nodes = rig.admin().nodes();
    rig.Must(rig.admin().catalog().SetPoolPaused(true));
    rig.world().RunFor(2s);
    rig.machine(frozen).consensus().conditions().reachable = false;
    rig.Must(rig.admin().catalog().SetPoolPaused(false));
    rig.world().RunFor(2s);
    rig.world().consensus().Wipe();

    rig.Reconnect();
    for (const auto& [name, node] : nodes) rig.admin().Learn(node);
    rig.Must(RebuildCatalog(rig.admin(), false));
    rig.Reconnect();
    EXPECT_FALSE(rig.admin().directory().settings().pool_paused) << frozen;
  }
}

TEST(Rebuild, FindsTheSettingsAfterEveryHostHasRestarted) {
  Rig rig;
  const std::map<NodeName, catalog::Node> nodes = rig.admin().nodes();
  rig.Must(rig.admin().catalog().UpdateSettings([](catalog::ClusterSettings& settings) -> Result<> {
    settings.replace_after = 77min;
    return {};
  }));
  rig.world().RunFor(10s);
  rig.world().consensus().Wipe();
  for (int restarts = 0; restarts < 2; ++restarts) {
    rig.RestartEverything();
    rig.world().RunFor(10s);
  }

  rig.Reconnect();
  for (const auto& [name, node] : nodes) rig.admin().Learn(node);
  rig.Must(RebuildCatalog(rig.admin(), false));
  rig.Reconnect();
  EXPECT_EQ(rig.admin().directory().settings().replace_after, 77min);
}

}  // namespace
}  // namespace neap::admin
