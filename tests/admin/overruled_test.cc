// Hosts that an accepted loss left behind come back first, to a catalog that has been lost.
#include "admin/survivor.h"
#include "admin/unseen_service.h"
#include "tests/admin/lost_catalog.h"

namespace neap::admin {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

// Hosts 0 and 1 are in sync and down. Host 2 is stale, and host 4 never has a replica.
class OverruledHosts : public LostCatalogTest {
 protected:
  OverruledHosts() {
    EXPECT_EQ(rig.Do(0, {"SET", "k", "first"}), "OK");
    Kill({2});
    EXPECT_EQ(rig.Do(0, {"SET", "k", "given up"}), "OK");
    Kill({0, 1});
    Start({2});
  }

  void Accept() {
    const DatabaseView shown = rig.Must(SurveyDatabase(Operator(), "acme"));
    rig.Reconnect();
    rig.Must(AcceptLoss(rig.admin(), shown, "host-2"));
  }

  void GoOnAt(const std::vector<NodeName>& hosts) {
    rig.Change([&](catalog::Database& record) { record.wanted = hosts; });
    ASSERT_TRUE(rig.Settle());
    ASSERT_EQ(rig.Do(3, {"SET", "k", "since"}), "OK");
    world.RunFor(10s);
  }

  void ReturnWithout(std::initializer_list<std::size_t> hosts) {
    Kill(hosts);
    LoseTheCatalog();
    Start({0, 1});
  }

  void ExpectItToWaitFor(std::initializer_list<std::size_t> hosts) {
    ASSERT_THAT(Rebuild().frozen, SizeIs(1));
    EXPECT_THAT(rig.Do(0, {"GET", "k"}), Not(HasSubstr("given up")));
    EXPECT_NE(rig.Do(0, {"SET", "k", "doomed"}), "OK");
    Start(hosts);
    EXPECT_THAT(Rebuild().frozen, IsEmpty());
    EXPECT_EQ(rig.Do(3, {"GET", "k"}), "since");
  }
};

TEST_F(OverruledHosts, AreNotPutBackThoughALossIsAccepted) {
  Accept();
  GoOnAt({"host-2", "host-3"});
  ReturnWithout({2, 3});
  EXPECT_THAT(Rebuild(true).frozen, SizeIs(1));
  ExpectItToWaitFor({2, 3});
}

TEST_F(OverruledHosts, NorIfTheSurvivorHasPassedItOn) {
  Accept();
  GoOnAt({"host-3", "host-4"});
  ReturnWithout({3, 4});
  ExpectItToWaitFor({3, 4});
}

TEST_F(OverruledHosts, NorIfNoOtherHostAnswers) {
  Accept();
  GoOnAt({"host-2", "host-3"});
  ReturnWithout({2, 3, 4});
  ExpectItToWaitFor({2, 3, 4});
}

TEST_F(OverruledHosts, NorIfTheCommandWasKilledAsItGaveTheOverride) {
  rig.desk().Spawn([](admin::Cluster& cluster, DatabaseView view) -> Task<> {
    (void)co_await AcceptLoss(cluster, std::move(view), "host-2");
  }(rig.admin(), rig.Show("acme")));
  while (!rig.replica(2).record().accept_loss_on) world.RunFor(100us);
  rig.desk().Kill();
  world.RunFor(10s);
  GoOnAt({"host-3", "host-4"});
  ReturnWithout({3, 4});
  ExpectItToWaitFor({3, 4});
}

TEST_F(OverruledHosts, NorAfterARebuildThatAcceptedTheLossAndAnother) {
  LoseTheCatalog();
  ASSERT_EQ(Rebuild(true).databases, 1);
  rig.Change([](catalog::Database& record) { record.accept_loss_on = "host-2"; });
  world.RunFor(10s);
  GoOnAt({"host-3", "host-4"});
  LoseTheCatalog();
  ASSERT_THAT(Rebuild(true).frozen, IsEmpty());
  ReturnWithout({3, 4});
  ExpectItToWaitFor({3, 4});
}

TEST_F(OverruledHosts, CanBeRevivedByNameAndThenStaySo) {
  Accept();
  GoOnAt({"host-2", "host-3"});
  ReturnWithout({2, 3});
  ASSERT_THAT(Rebuild(true, {.revive = {"acme"}}).frozen, IsEmpty());
  EXPECT_EQ(rig.Do(0, {"GET", "k"}), "given up");
  LoseTheCatalog();
  EXPECT_THAT(Rebuild(true).frozen, IsEmpty());
}

TEST_F(OverruledHosts, AnOverrideThatNeverTookEffectCostsNothing) {
  rig.machine(2).consensus().conditions().reachable = false;
  const DatabaseView shown = rig.Show("acme");
  ASSERT_NE(Refusal(AcceptLoss(Operator(), shown, "host-2")), "");
  ReturnWithout({});
  rig.machine(2).consensus().conditions().reachable = true;
  EXPECT_THAT(Rebuild().frozen, IsEmpty());
  EXPECT_EQ(rig.Do(0, {"GET", "k"}), "given up");
}

Result<> Refuse(const std::vector<catalog::Node>& hosts) {
  return Fail(ErrorKind::kInvalid, "{}", NameSome(hosts));
}

class OverruledHostsThatRunOn : public LostCatalogTest {
 protected:
  // Hosts 0 and 1 then serve, and reach only each other.
  void CutOffTheTwoInSync() {
    Kill({2});
    ASSERT_EQ(rig.Do(0, {"SET", "k", "before"}), "OK");
    for (const std::size_t host : {0, 1}) {
      rig.machine(host).consensus().conditions().reachable = false;
      sim::World::Cut(rig.machine(host), rig.desk());
      for (const std::size_t other : {2, 3, 4})
        sim::World::Cut(rig.machine(host), rig.machine(other));
    }
    Start({2});
    ASSERT_EQ(rig.Do(0, {"SET", "k", "cut off"}), "OK");
  }
};

// Host 0 has only been cut off, for all that it can tell, and hosts 2 and 3 may have gone on.
TEST_F(OverruledHostsThatRunOn, AreRuledOutOnlyIfNoTwoHostsAreSilent) {
  Kill({2, 3});
  ASSERT_EQ(rig.Do(0, {"SET", "k", "v"}), "OK");
  ASSERT_THAT(rig.Record().config.in_sync, SizeIs(2));
  LoseTheCatalog();
  EXPECT_THAT(Rebuild().frozen, SizeIs(1));
  Start({3});
  EXPECT_THAT(Rebuild().frozen, IsEmpty());
}

// Bug 21.61.
TEST_F(OverruledHostsThatRunOn, AreNamedBeforeALossIsAccepted) {
  CutOffTheTwoInSync();
  EXPECT_EQ(NameSome(MayBeServing(rig.admin(), rig.Show("acme"))), "host-0, host-1");
}

TEST_F(OverruledHostsThatRunOn, AreNotNamedIfTheyNeedAReplicaThatAnswers) {
  Kill({0, 1, 2});
  Start({2});
  EXPECT_THAT(MayBeServing(rig.admin(), rig.Show("acme")), IsEmpty());
}

TEST_F(OverruledHostsThatRunOn, AreNotOverruledIfTheyWentOnWhileTheOperatorThought) {
  Kill({2});
  ASSERT_EQ(rig.Do(0, {"SET", "k", "v"}), "OK");
  Kill({0, 1});
  Start({1, 2});
  const DatabaseView shown = rig.Show("acme");
  ASSERT_THAT(MayBeServing(rig.admin(), shown), IsEmpty());
  Kill({2});
  Start({0});
  CutOffTheTwoInSync();
  EXPECT_THAT(Refusal(AcceptLoss(Operator(), shown, "host-2")), HasSubstr("no longer as they"));
}

TEST_F(OverruledHostsThatRunOn, KeepARebuildFromAcceptingALoss) {
  CutOffTheTwoInSync();
  LoseTheCatalog();
  EXPECT_EQ(Refusal(RebuildCatalog(Operator(), true, {.check_stopped = Refuse})), "host-0, host-1");
  EXPECT_THAT(rig.Must(rig.admin().catalog().List()), IsEmpty());
}

// Bug 22.60. No host that answers knows of the database, and its name would be freed.
TEST_F(OverruledHostsThatRunOn, KeepTheirDatabasesName) {
  Kill({0, 1, 2});
  LoseTheCatalog();
  EXPECT_EQ(Refusal(RebuildCatalog(Operator(), true, {.check_stopped = Refuse})),
            "host-0, host-1, host-2");
}

}  // namespace
}  // namespace neap::admin
