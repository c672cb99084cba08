// A replica is erased only on proof of a better copy, or on an operator's word for what was shown.
#include <gmock/gmock.h>

#include "admin/survivor.h"
#include "replication/override.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// Host 2 has restarted with the old writes only. Hosts 0 and 1 have the new ones too, and are down.
class StaleSurvivorTest : public testing::Test {
 protected:
  StaleSurvivorTest() {
    rig.Fill(0, 20, "old");
    rig.machine(2).LosePower();
    EXPECT_EQ(rig.Do(0, {"SET", "later", "new"}), "OK");
    for (const std::size_t host : {0, 1}) rig.machine(host).LosePower();
    rig.Start(2);
    world.RunFor(5s);
    rig.Reconnect({.patience = 3s});
  }

  void Empty(std::size_t host) {
    rig.machine(host).LosePower();
    rig.machine(host).disk().Restore({});
    rig.Start(host);
  }

  void ExpectNothingLost() {
    for (const std::size_t host : {0, 1}) {
      if (!rig.machine(host).running()) rig.Start(host);
    }
    ASSERT_TRUE(rig.Settle());
    EXPECT_EQ(rig.Do(0, {"GET", "later"}), "new");
  }

  void KeepTheLastCopy() {
    world.RunFor(1min);
    ASSERT_THAT(rig.machine(2).disk().Search("old-"), Not(IsEmpty()));
    const DatabaseView view = rig.Show("acme");
    ASSERT_EQ(ChooseSurvivor(view, std::nullopt).value(), "host-2");
    rig.Reconnect();
    rig.Must(AcceptLoss(rig.admin(), view, "host-2"));
    rig.ExpectFilled(2, 20, "old");
  }

  Rig rig;
  sim::World& world = rig.world();
};

TEST_F(StaleSurvivorTest, AnOverrideThatFailedIsWithdrawn) {
  const DatabaseView shown = rig.Show("acme");
  rig.machine(2).consensus().conditions().reachable = false;
  const Duration began = world.elapsed();
  ASSERT_FALSE(world.Run(AcceptLoss(rig.admin(), shown, "host-2")));
  EXPECT_LE(world.elapsed() - began, rig.admin().patience() + 3 * kQuickCall);
  EXPECT_FALSE(rig.Record().accept_loss_on);
  rig.machine(2).consensus().conditions().reachable = true;
  world.RunFor(30s);
  ExpectNothingLost();
}

TEST_F(StaleSurvivorTest, ItKeepsItsTimeoutWhateverFailsOnceTheOverrideIsGiven) {
  const DatabaseView shown = rig.Show("acme");
  rig.machine(2).consensus().conditions().reachable = false;
  world.timeline().After(1s, [this] {
    rig.machine(2).runtime().Pause();
    world.consensus().SetDown(true);
  });
  const Duration began = world.elapsed();
  ASSERT_FALSE(world.Run(AcceptLoss(rig.admin(), shown, "host-2")));
  EXPECT_LE(world.elapsed() - began, rig.admin().patience() + 3 * kQuickCall);
}

TEST_F(StaleSurvivorTest, AnOverrideEndsWithACommandThatIsKilled) {
  const DatabaseView shown = rig.Show("acme");
  rig.machine(2).consensus().conditions().reachable = false;
  rig.desk().Spawn([](admin::Cluster& cluster, DatabaseView view) -> Task<> {
    (void)co_await AcceptLoss(cluster, std::move(view), "host-2");
  }(rig.admin(), shown));
  world.RunFor(1s);
  rig.desk().Kill();
  ASSERT_TRUE(rig.Record().accept_loss_on);
  world.RunFor(30s);
  rig.machine(2).consensus().conditions().reachable = true;
  world.RunFor(30s);
  EXPECT_FALSE(rig.Record().accept_loss_on);
  ExpectNothingLost();
}

// As an earlier version, or format 2, leaves it.
TEST_F(StaleSurvivorTest, AnOverrideWithNoTermsDoesNotPassToAnotherDisk) {
  rig.machine(2).Kill();
  rig.Change([](catalog::Database& record) { record.accept_loss_on = "host-2"; });
  Empty(2);
  world.RunFor(30s);
  ExpectNothingLost();
}

TEST_F(StaleSurvivorTest, AHostThatReturnsWhileTheOperatorIsAskedIsNotErased) {
  const DatabaseView shown = rig.Show("acme");
  rig.Start(1);
  world.RunFor(5s);
  const Result<DatabaseView> outcome = world.Run(AcceptLoss(rig.admin(), shown, "host-2"));
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, HasSubstr("no longer as they were shown"));
  ExpectNothingLost();
}

TEST_F(StaleSurvivorTest, TheSurvivorItselfRefusesToEraseWhatWasNotShown) {
  const replication::Position last = rig.replica(2).store().history().last();
  rig.Start(1);
  world.RunFor(5s);
  rig.Change([&](catalog::Database& record) {
    record.accept_loss_on = "host-2";
    record.loss_terms = {{{"host-2", last.epoch, last.index}}, 0, world.WallTime() + 1h};
  });
  world.RunFor(30s);
  ExpectNothingLost();
}

TEST_F(StaleSurvivorTest, AFolderThatCannotBeReadIsNeitherEmptyNorChosen) {
  rig.Start(0);
  world.RunFor(5s);
  DatabaseView view = rig.Show("acme");
  view.replicas.at("host-0").places = {{purge::Place::kFailedFolder, purge::kUnknown}};
  view.replicas["host-1"] = {.places = view.replicas.at("host-0").places};
  view.away.clear();
  EXPECT_EQ(ChooseSurvivor(view, std::nullopt).value(), "host-2");
  EXPECT_FALSE(ChooseSurvivor(view, "host-0"));
  EXPECT_THAT(DescribeLoss(view, "host-2"),
              HasSubstr("host-1 has a data folder that it can't use"));
}

TEST_F(StaleSurvivorTest, FilesWithNoLogAreNotCalledKept) {
  DatabaseView view = rig.Show("acme");
  view.replicas.at("host-2") = {.stored_files = 3};
  EXPECT_THAT(DescribeLoss(view, "host-2"), HasSubstr("THEY ARE ERASED"));
}

TEST_F(StaleSurvivorTest, AMoveDoesNotEraseTheLastCopy) {
  rig.Change([](catalog::Database& record) { record.wanted[2] = "host-3"; });
  KeepTheLastCopy();
}

TEST_F(StaleSurvivorTest, EmptyReplicasAreNoBetterCopy) {
  Empty(0);
  Empty(1);
  rig.Change([](catalog::Database& record) { record.wanted[2] = "host-3"; });
  KeepTheLastCopy();
}

TEST_F(StaleSurvivorTest, RepairDoesNotReplaceTheLastCopy) {
  rig.machine(2).Kill();
  Empty(0);
  Empty(1);
  world.RunFor(15min);
  EXPECT_THAT(rig.Record().wanted, testing::Contains("host-2"));
  rig.Start(2);
  KeepTheLastCopy();
}

TEST_F(StaleSurvivorTest, ADrainDoesNotPassTheLastCopy) {
  Empty(0);
  Empty(1);
  world.RunFor(10s);
  EXPECT_FALSE(world.Run(Drain(rig.admin(), "host-2")));
  KeepTheLastCopy();
}

TEST_F(StaleSurvivorTest, ADismissedReplicaGoesOnceABetterCopyIsBack) {
  rig.Change([](catalog::Database& record) { record.wanted[2] = "host-3"; });
  world.RunFor(1min);
  ExpectNothingLost();
  world.RunFor(10s);
  EXPECT_THAT(rig.machine(2).disk().Search("old-"), IsEmpty());
}

}  // namespace
}  // namespace neap::admin
