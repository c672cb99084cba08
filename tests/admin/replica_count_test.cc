// `db set --replicas`, and databases that version 0.5 left with one replica.
#include <gmock/gmock.h>

#include "admin/settings.h"
#include "admin/survivor.h"
#include "admin/verify.h"
#include "catalog/layout.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::StartsWith;

class ReplicaCount : public testing::Test {
 protected:
  ReplicaCount() {
    rig.Change([](catalog::Database& record) { record.settings.interval = 1h; });
    rig.Fill(0, Rig::kKeys, "flushed");
    rig.Must(PurgeDatabase(rig.admin(), "acme", true));
    EXPECT_EQ(rig.Do(0, {"SET", "logged", "value"}), "OK");
  }

  Task<Result<catalog::Database>> Set(std::uint32_t replicas) {
    return ChangeDatabase(rig.admin(), "acme", {.replicas = replicas});
  }
  std::string Refusal(std::uint32_t replicas) {
    const Result<catalog::Database> changed = world.Run(Set(replicas));
    return changed ? "" : changed.error().message;
  }
  std::size_t CountHostsWithData() {
    std::size_t hosts = 0;
    for (std::size_t host = 0; host < Rig::kHosts; ++host)
      hosts += rig.machine(host).disk().Search("flushed-").empty() ? 0 : 1;
    return hosts;
  }
  void ExpectWhole(std::size_t host = 0) {
    rig.ExpectFilled(host, Rig::kKeys, "flushed");
    EXPECT_EQ(rig.Do(host, {"GET", "logged"}), "value");
  }

  Rig rig;
  sim::World& world = rig.world();
};

TEST_F(ReplicaCount, RisesAndReturnsOnceEachCopyIsWhole) {
  EXPECT_THAT(rig.Must(Set(5)).config.in_sync, SizeIs(5));
  EXPECT_EQ(CountHostsWithData(), 5);
  EXPECT_THAT(rig.Must(VerifyDatabase(rig.admin(), "acme")).problems, IsEmpty());
  for (const std::size_t host : {0, 1, 2}) rig.machine(host).LosePower();
  world.RunFor(10s);
  ExpectWhole(3);
}

TEST_F(ReplicaCount, FallsAndKeepsThePrimary) {
  const catalog::Database record = rig.Must(Set(2));
  EXPECT_THAT(record.config.in_sync, SizeIs(2));
  EXPECT_EQ(record.config.primary, "host-0");
  world.RunFor(10s);
  EXPECT_EQ(CountHostsWithData(), 2);
  ExpectWhole();
}

TEST_F(ReplicaCount, FailsNoRequestEitherWay) {
  int writes = 0;
  Scope writer;
  writer.Spawn([](Rig& busy, int& done) -> Task<> {
    while (true) {
      const std::string reply = co_await busy.Send(1, {"INCR", "count"});
      EXPECT_EQ(reply, std::to_string(++done));
    }
  }(rig, writes));
  for (const std::uint32_t replicas : {5, 2, 4, 3}) {
    const int before = writes;
    EXPECT_THAT(rig.Must(Set(replicas)).config.in_sync, SizeIs(replicas));
    EXPECT_GT(writes, before);
  }
}

TEST_F(ReplicaCount, AReplicaThatIsAwayIsTheOneToGo) {
  rig.machine(0).LosePower();
  EXPECT_THAT(rig.Must(Set(2)).wanted, ElementsAre("host-1", "host-2"));
  ExpectWhole(1);
}

TEST_F(ReplicaCount, NoNewOneGoesToAHostThatIsAwayOrDrained) {
  rig.machine(3).LosePower();
  EXPECT_THAT(Refusal(5), HasSubstr("too few other hosts"));
  rig.Must(Drain(rig.admin(), "host-4"));
  EXPECT_THAT(Refusal(4), HasSubstr("too few other hosts"));
  EXPECT_THAT(rig.Record().wanted, SizeIs(3));
}

TEST_F(ReplicaCount, IsFromTwoToSeven) {
  for (const std::uint32_t replicas : {0, 1, 8})
    EXPECT_THAT(Refusal(replicas), HasSubstr("from 2 to 7 replicas"));
}

TEST_F(ReplicaCount, IsNotCalledDoneWhileANewReplicaIsAway) {
  for (const std::size_t host : {3, 4}) rig.machine(host).disk().conditions().latency = {1s, 1s};
  Scope killer;
  killer.Spawn([](Rig& cluster) -> Task<> {
    co_await io::Sleep(cluster.desk().runtime(), 500ms);
    cluster.machine(4).LosePower();
  }(rig));
  EXPECT_THAT(Refusal(5), HasSubstr("host-4 does not answer"));
}

TEST_F(ReplicaCount, IsSetForAllDatabases) {
  std::vector<Created> created;
  rig.Must(CreateDatabases(rig.admin(), {.names = {"a", "b", "c"}}, created));
  EXPECT_EQ(rig.Must(ChangeAllDatabases(rig.admin(), {.replicas = 4})).changed, 4);
  for (const char* name : {"acme", "a", "b", "c"}) EXPECT_EQ(rig.Show(name).LiveCopies(), 4);
}

// The other hosts are down, and the cluster's settings ask for one replica too.
class StoredWithOneReplica : public ReplicaCount {
 protected:
  StoredWithOneReplica() {
    old_copy = rig.machine(0).disk().TakeImage();
    EXPECT_EQ(rig.Do(0, {"SET", "last", "value"}), "OK");
    NoteTheLogsEnd();
    for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).LosePower();
    for (const std::size_t host : {1, 2}) rig.machine(host).disk().Restore({});
    rig.Change([](catalog::Database& record) {
      record.wanted = record.config.in_sync = {"host-0"};
      std::erase_if(record.holders, [](const auto& holder) { return holder.host != "host-0"; });
    });
    rig.Must(rig.admin().catalog().UpdateSettings([](catalog::ClusterSettings& settings) {
      settings.replicas = 1;
      return Result<>();
    }));
    rig.Start(0);
    world.RunFor(30s);
  }

  // As version 0.5 did.
  void NoteTheLogsEnd() {
    struct LogEnd {
      DbId db{};
      replication::Position committed;
    };
    const std::vector<LogEnd> ends{{Rig::kDb, rig.replica(0).store().history().last()}};
    const std::string key = catalog::layout::kLogEnds + rig.machine(0).name();
    world.consensus().Swap({key, {}}, {{key, catalog::layout::ToValue(ends)}});
  }
  void RestartOn(const sim::Disk::Image& folder) {
    rig.machine(0).LosePower();
    rig.machine(0).disk().Restore(folder);
    rig.Start(0);
    world.RunFor(10s);
  }
  void StartTheOthers() {
    for (std::size_t host = 1; host < Rig::kHosts; ++host) rig.Start(host);
    world.RunFor(10s);
  }

  sim::Disk::Image old_copy;
};

// Bug 26.70.
TEST_F(StoredWithOneReplica, AnOldCopyOfItsFolderWaitsForTheNewer) {
  const sim::Disk::Image newer = rig.machine(0).disk().TakeImage();
  RestartOn(old_copy);
  StartTheOthers();
  EXPECT_THAT(rig.Do(0, {"GET", "last"}), StartsWith("-TRYAGAIN"));
  RestartOn(newer);
  EXPECT_EQ(rig.Do(0, {"GET", "last"}), "value");
}

TEST_F(StoredWithOneReplica, OrUntilItsLossIsAccepted) {
  RestartOn(old_copy);
  StartTheOthers();
  rig.Must(AcceptLoss(rig.admin(), rig.Show("acme"), "host-0"));
  RestartOn(rig.machine(0).disk().TakeImage());
  EXPECT_EQ(rig.Do(0, {"GET", "last"}), "(nil)");
  ExpectWhole();
}

TEST_F(StoredWithOneReplica, ServesNothingUntilItHasASecond) {
  const std::string why = "it needs a second host";
  EXPECT_THAT(rig.Do(0, {"GET", "logged"}), AllOf(StartsWith("-TRYAGAIN"), HasSubstr(why)));
  EXPECT_THAT(rig.Do(0, {"SET", "logged", "other"}), StartsWith("-TRYAGAIN"));
  EXPECT_THAT(rig.Show("acme").WhyNotServing(), HasSubstr(why));
  StartTheOthers();
  EXPECT_THAT(rig.InSync(), SizeIs(2));
  EXPECT_EQ(CountHostsWithData(), 2);
  ExpectWhole();
}

// Bugs 23.80, 23.81 and 23.83 differ only in how the catalog came to miss the write.
TEST_F(StoredWithOneReplica, ThenLosesNoWriteWithItsFirstDisk) {
  const sim::Disk::Image before = rig.machine(0).disk().TakeImage();
  StartTheOthers();
  ASSERT_EQ(rig.Do(0, {"SET", "logged", "new"}), "OK");
  for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).LosePower();
  rig.machine(0).disk().Restore(before);
  rig.Start(0);
  world.RunFor(30s);
  EXPECT_THAT(rig.Do(0, {"GET", "logged"}), StartsWith("-TRYAGAIN"));
  StartTheOthers();
  EXPECT_EQ(rig.Do(0, {"GET", "logged"}), "new");
}

TEST_F(StoredWithOneReplica, StaysWholeThroughPowerCutsWhileItIsCopied) {
  for (Duration lasts = 0s; rig.InSync().size() < 2; lasts += 70ms) {
    ASSERT_LT(lasts, 30s);
    rig.RestartEverything();
    world.RunFor(lasts);
  }
  rig.RestartEverything();
  ASSERT_TRUE(rig.Settle());
  ExpectWhole();
}

TEST_F(StoredWithOneReplica, ItsClustersNewDatabasesHaveTwo) {
  StartTheOthers();
  rig.Reconnect();
  EXPECT_THAT(rig.Must(CloneDatabase(rig.admin(), "acme", "twin")).record.wanted, SizeIs(2));
}

}  // namespace
}  // namespace neap::admin
