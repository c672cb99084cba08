// What holds for an ordinary database when commands and faults cross holds for partitions too.
#include "admin/backup_folder.h"
#include "admin/backup_loss.h"
#include "admin/proof.h"
#include "admin/salvage.h"
#include "admin/splitting.h"
#include "admin/verify.h"
#include "admin/whole_view.h"
#include "base/checksum.h"
#include "catalog/layout.h"
#include "host/custody/files_folder.h"
#include "tests/admin/routed.h"

namespace neap::admin {
namespace {

using catalog::Database;
using testing::Each;
using testing::Field;
using testing::HasSubstr;

class PartitionCrossing : public RoutedTest {
 protected:
  void SetUp() override {
    CreateRequest request = Big();
    request.families = {"default", "more"};
    ASSERT_EQ(Create(request), "");
    Fill("first");
  }

  template <class T>
  void Begin(Task<Result<T>> command) {
    rig.desk().Spawn([](auto task, std::optional<std::string>& refusal) -> Task<> {
      const Result<T> result = co_await task;
      refusal = result ? "" : result.error().message;
    }(std::move(command), refusal_));
  }
  std::string Finish() {
    EXPECT_TRUE(world.RunUntil([&] { return refusal_.has_value(); }));
    return refusal_.value_or("it did not end");
  }

  // From another machine, while the command that has begun is paused.
  template <class Command>
  void Meanwhile(Command command) {
    rig.desk().runtime().Pause();
    sim::Machine& other = world.AddMachine("other desk");
    auto& cluster = other.Start<Cluster>(other.runtime(), other.network(), other.consensus(),
                                         Cluster::Options{});
    rig.Must(cluster.Connect());
    rig.Must(command(cluster));
    rig.desk().runtime().Resume();
  }

  std::vector<DatabaseView> Proved() {
    return world.Run(Prove(Operator(), rig.Must(SurveyPartitions(Operator(), "big"))));
  }

  void ExpectTheCopyToTakeANewPassword() {
    ASSERT_TRUE(world.RunUntil(
        [&] { return world.consensus().Get(catalog::layout::NameKey("copy")).has_value(); }));
    const Password password = MakePassword({}, world.random()).value();
    Meanwhile(
        [&](Cluster& other) { return ChangeDatabase(other, "big", {.password = password.hash}); });
    ASSERT_EQ(Finish(), "");
    EXPECT_THAT(Records("copy"), Each(Field(&Database::passwords, Passwords{password.hash})));
  }

  sim::Disk& disk = rig.desk().disk();
  BackupFolder folder{disk};

 private:
  std::optional<std::string> refusal_;
};

TEST_F(PartitionCrossing, ARestoreTakesThePasswordThatReplacedALeakedOneMeanwhile) {
  rig.Must(BackUp(Operator(), "big", disk));
  Begin(Restore(Operator(), "copy", disk, std::nullopt));
  ExpectTheCopyToTakeANewPassword();
}

TEST_F(PartitionCrossing, SoDoesAClone) {
  Begin(CloneDatabase(Operator(), "big", "copy"));
  ExpectTheCopyToTakeANewPassword();
}

TEST_F(PartitionCrossing, AnOldPasswordEndsInEachThoughNoHostReachesEtcd) {
  const Partitions records = Records();
  for (std::size_t host = 0; host < Rig::kHosts; ++host)
    rig.machine(host).consensus().conditions().reachable = false;
  const Password password = MakePassword({}, world.random()).value();
  ASSERT_EQ(Refusal(ChangeDatabase(Operator(), "big", {.password = password.hash})), "");
  for (const Database& record : records) {
    EXPECT_EQ(rig.replicas(NumberOf(record.config.primary), record.id)
                  .Find(record.id)
                  ->record()
                  .passwords,
              Passwords{password.hash});
  }
}

TEST_F(PartitionCrossing, APopIsAnsweredAndDoneOnceWheneverItsPartitionsPrimaryDies) {
  const std::string jobs = KeyIn(3, 1);
  for (Duration offset{}; offset < 8ms; offset += 1ms) {
    const std::size_t primary = LeaderOf(3);
    host::Tenant worker = Connect((primary + 1) % Rig::kHosts);
    ASSERT_EQ(worker.Do({"RPUSH", jobs, "a", "b"}), "2");
    rig.machine(primary).network().conditions().latency = {1ms, 1ms};
    worker.Send({"LPOP", jobs});
    world.RunFor(offset);
    rig.machine(primary).Kill();
    EXPECT_EQ(worker.Receive(), "a") << ToSeconds(offset);
    EXPECT_EQ(worker.Do({"LPOP", jobs, "5"}), "[b]") << ToSeconds(offset);
    Start({primary});
    world.RunFor(1min);
  }
}

// One partition's stall must not let a write to another outlive its client.
TEST_F(PartitionCrossing, AClosedClientsWriteBehindASlowPartitionDoesNotUndoANewerOne) {
  app.network().conditions().split_chance = 0;
  std::uint32_t slow = 1;
  while (LeaderOf(slow) == LeaderOf(0)) ++slow;
  const std::size_t here = LeaderOf(0);
  const std::size_t stalled = LeaderOf(slow);
  host::Tenant again = Connect(here);
  {
    host::Tenant gone = Connect(here);
    rig.machine(stalled).runtime().Pause();
    gone.Send({"GET", KeyIn(slow)});
    gone.Send({"GET", KeyIn(0)});
    gone.Send({"KEYS", "none"});
    gone.Send({"SET", KeyIn(0), "old"});
    world.RunFor(700ms);
  }
  again.Send({"SET", KeyIn(0), "new"});
  world.RunFor(100ms);
  rig.machine(stalled).runtime().Resume();
  ASSERT_EQ(again.Receive(), "OK");
  world.RunFor(10s);
  EXPECT_EQ(again.Do({"GET", KeyIn(0)}), "new");
}

// A pop of a key that has an end waits for a follower's clock, and any one will do. So only two
// partitions that have the same hosts both wait when two hosts are paused.
TEST_F(PartitionCrossing, AClosedClientsPopsAtTwoPartitionsTakeNothing) {
  app.network().conditions().split_chance = 0;
  rig.Must(ChangePartitions(Operator(), "acme", {.count = 2}));
  // Or else balancing may bring in a third follower, and the pops run while their client is there.
  rig.Must(DrainAll(rig.admin(), {"host-3", "host-4"}));
  const auto logged = [this] {
    std::vector<LogIndex> ends;
    for (const Database& record : Records("acme"))
      ends.push_back(rig.replicas(0, record.id).Find(record.id)->store().history().last().index);
    return ends;
  };
  const Words lists{KeyIn(0), KeyIn(kPartitions - 1)};
  host::Tenant later = Connect(0, "acme");
  for (const std::size_t host : {0, 3}) {
    for (const Database& record : Records("acme")) {
      rig.Must(rig.admin().Update(record.id, [](Database& placed) {
        placed.wanted = {"host-0", "host-1", "host-2"};
        placed.pinned = true;
        return Result<>();
      }));
      rig.Must(MoveDatabase(rig.admin(), catalog::PartitionName("acme", PartitionNumber(record)),
                            "host-0"));
    }
    for (const std::string& list : lists) {
      ASSERT_THAT(Pipe(later, {{"DEL", list}, {"RPUSH", list, "job"}, {"EXPIRE", list, "1000"}}),
                  testing::ElementsAre(testing::_, "1", "1"));
    }
    {
      host::Tenant gone = Connect(host, "acme");
      ASSERT_EQ(gone.Do({"DBSIZE"}), "2");
      const std::vector<LogIndex> before = logged();
      for (const std::size_t follower : {1, 2}) rig.machine(follower).runtime().Pause();
      for (const std::string& list : lists) gone.Send({"LPOP", list});
      world.RunFor(610ms);
      ASSERT_EQ(logged(), before);
    }
    // Sooner than the primary would ask again.
    world.RunFor(5ms);
    for (const std::size_t follower : {1, 2}) rig.machine(follower).runtime().Resume();
    world.RunFor(3s);
    for (const std::string& list : lists)
      EXPECT_EQ(later.Do({"LLEN", list}), "1") << list << " through host " << host;
  }
}

TEST_F(PartitionCrossing, EachPartitionGetsTheNumberOfReplicas) {
  for (const std::uint32_t replicas : {4, 2}) {
    rig.Must(ChangeDatabase(Operator(), "big", {.replicas = replicas}));
    for (const Database& record : Records()) EXPECT_EQ(record.config.in_sync.size(), replicas);
  }
}

TEST_F(PartitionCrossing, TheWholesFigureIsUnknownWhileAnyPartitionsIs) {
  ASSERT_TRUE(rig.Must(PurgeDatabase(Operator(), "big", /*wait=*/true)).done());
  const Instant proved = Wholes(Proved()).front().PurgedThrough();
  ASSERT_GT(proved, purge::kUnknown);

  const Partitions records = Records();
  const auto apart = std::ranges::find_if(
      records[1].wanted, [&](const NodeName& host) { return !Holds(records[0], host); });
  ASSERT_NE(apart, records[1].wanted.end());
  rig.machine(NumberOf(*apart)).LosePower();
  const std::vector<DatabaseView> views = Proved();
  const WholeView whole = Wholes(views).front();
  EXPECT_GE(whole.front().PurgedThrough(), proved);
  EXPECT_EQ(whole.PurgedThrough(), purge::kUnknown);
  EXPECT_THAT(whole.WhyUnknown(), testing::ContainsRegex("^partition 1: .*" + *apart));
  EXPECT_EQ(whole.LastProved().value_or(catalog::PurgeProof{}).purged_through, proved);
  EXPECT_FALSE(rig.Must(PurgeDatabase(Operator(), "big", /*wait=*/false)).done());
}

// Bug 27.102. The silent host's disk may have gone back.
TEST_F(PartitionCrossing, NorIsItsLastProofGivenALaterTimeByTheOthers) {
  ASSERT_TRUE(rig.Must(PurgeDatabase(Operator(), "big", /*wait=*/true)).done());
  const std::optional<catalog::PurgeProof> last = Wholes(Proved()).front().LastProved();
  ASSERT_TRUE(last);

  const Partitions records = Records();
  const auto apart = std::ranges::find_if(
      records[1].wanted, [&](const NodeName& host) { return !Holds(records[0], host); });
  ASSERT_NE(apart, records[1].wanted.end());
  rig.machine(NumberOf(*apart)).LosePower();
  std::ignore = rig.Must(PurgeDatabase(Operator(), "big", /*wait=*/false));
  world.RunFor(1min);
  EXPECT_EQ(Wholes(Proved()).front().LastProved(), last);
}

TEST_F(PartitionCrossing, ABlockFindsAScriptThatAnotherPartitionRan) {
  host::Tenant tenant = Connect(0);
  const std::string script = "return 7";
  const std::string sha = tenant.Do({"SCRIPT", "LOAD", script});
  ASSERT_EQ(tenant.Do({"EVAL", script, "1", KeyIn(2)}), "7");
  // Its host no longer has the text, and must ask.
  for (int i = 0; i < 50; ++i)
    tenant.Do({"EVAL", fmt::format("return {} --{:60000}", i, ""), "1", KeyIn(2)});
  EXPECT_EQ(Pipe(tenant, {{"MULTI"}, {"EVALSHA", sha, "1", KeyIn(3)}, {"EXEC"}}).back(), "[7]");
}

TEST_F(PartitionCrossing, InfoCountsEveryFamilyOfEveryPartition) {
  host::Tenant tenant = Connect(0);
  ASSERT_EQ(tenant.Do({"MOVE", KeyIn(1), "1"}), "1");
  ASSERT_EQ(tenant.Do({"MOVE", KeyIn(4), "1"}), "1");
  ASSERT_EQ(tenant.Do({"EXPIRE", KeyIn(3), "1000"}), "1");
  EXPECT_THAT(tenant.Do({"INFO", "keyspace"}),
              testing::ContainsRegex("db0:keys=3,expires=1,avg_ttl=99[0-9]{4}\r\ndb1:keys=2,"));
  // One transaction can't see all of them.
  EXPECT_THAT(Pipe(tenant, {{"MULTI"}, {"INFO", "keyspace"}, {"EXEC"}}).back(),
              HasSubstr("CROSSSLOT"));
}

TEST_F(PartitionCrossing, ARepeatOfABackupCountsTheMembersThatHaveGoneSinceASplit) {
  host::Tenant tenant = Connect(0);
  const auto members = [](const char* verb, std::uint32_t partition, int count) {
    Words command{verb, KeyIn(partition, 1)};
    for (int i = 0; i < count; ++i) command.push_back(fmt::format("{:040}", i));
    return command;
  };
  for (std::uint32_t i = 0; i < kPartitions; ++i)
    ASSERT_EQ(tenant.Do(members("SADD", i, 500)), "500");
  rig.Must(BackUp(Operator(), "big", disk));
  rig.Must(ChangePartitions(Operator(), "big", {.count = 2 * kPartitions}));
  for (std::uint32_t i = 0; i < kPartitions; ++i)
    ASSERT_EQ(tenant.Do(members("SREM", i, 400)), "400");
  EXPECT_THAT(Refusal(BackUp(Operator(), "big", disk)), HasSubstr("2000 of 2505 entries"));
}

TEST_F(PartitionCrossing, WhatACutOffBackupLeftMakesWayForTheNext) {
  rig.Must(BackUp(Operator(), "big", disk));
  auto left = rig.Must(disk.Create("files/0123456789abcdef"));
  rig.Must(left->WriteAndSync(0, Bytes(std::string(kMiB, 'x')), io::Lane::kBulk));
  left.reset();
  Fill("later");
  disk.conditions().capacity_bytes = disk.UsedBytes();
  EXPECT_EQ(Refusal(BackUp(Operator(), "big", disk)), "");
}

TEST_F(PartitionCrossing, ARestoreInPlaceCarriesOnInTheFolderAfterARebuild) {
  rig.Must(BackUp(Operator(), "big", disk));
  const Partitions records = Records();
  rig.Must(DropPartitions(Operator(), records));
  rig.Must(Restore(Operator(), "big", disk, std::nullopt));
  world.RunFor(10s);
  LoseTheCatalog();
  Rebuild();
  EXPECT_EQ(Refusal(BackUp(Operator(), "big", disk)), "");
}

// Releases before partitions made heirs' ids from it.
TEST_F(PartitionCrossing, AnOrdinaryBackupsFingerprintIsThatOfItsOnlyIndex) {
  rig.Must(BackUp(Operator(), "acme", disk));
  const BackupIndex index = rig.Must(folder.ReadIndex()).value_or(BackupIndex{});
  EXPECT_EQ(Fingerprint(index), Checksum(Encode(index.first())));
}

TEST_F(PartitionCrossing, ADropDuringAVerifyIsNotCalledDamage) {
  const Partitions records = Records();
  rig.machine(NumberOf(records.back().config.in_sync.back())).runtime().Pause();
  Begin(VerifyDatabase(Operator(), "big"));
  world.RunFor(100ms);
  Meanwhile([&](Cluster& other) {
    return other.Update(records.back().id, [](Database& record) {
      record.dropped = true;
      return Result<>();
    });
  });
  EXPECT_THAT(Finish(), HasSubstr("dropped"));
}

TEST_F(PartitionCrossing, ASalvageWaitsForAReplacedFolderOfFiles) {
  Fill(std::string(kKiB, 'v'));
  for (const Database& record : Records())
    rig.Must(Operator().Call(record.config.primary, host::Scour{record.id}, 1min));
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    sim::Disk& own = rig.machine(host).disk();
    for (const std::string& path : own.Paths()) {
      if (path.starts_with("files/")) own.FlipBit(path, 100);
    }
  }
  const NodeName host = Records().back().config.in_sync.back();
  rig.Must(rig.machine(NumberOf(host)).disk().Create(host::kFilesReplaced));
  EXPECT_THAT(Refusal(FindLostFiles(Operator(), "big")), HasSubstr(host + ": its folder `files`"));
}

TEST_F(PartitionCrossing, TracesInFilesThatASplitSharesMakeNoRoomUnderAQuota) {
  host::Tenant tenant = Connect(0, "acme");
  rig.Must(ChangeDatabase(Operator(), "acme", {.settings = {.interval = 168h}}));
  const std::string limiter =
      "for i = 1, 100 do local key = ARGV[1] .. '-' .. i "
      "redis.call('HINCRBY', key, 'n', 1) redis.call('PEXPIRE', key, 100) end return 1";
  for (int i = 0; i < 400; ++i, world.RunFor(50ms))
    ASSERT_EQ(tenant.Do({"EVAL", limiter, "0", std::to_string(i)}), "1") << i;
  rig.Must(ChangePartitions(Operator(), "acme", {.count = 8}));
  rig.Must(ChangeDatabase(Operator(), "acme", {.settings = {.max_bytes = 64 * kKiB}}));
  int taken = 0;
  for (; taken < 100; ++taken, world.RunFor(50ms)) {
    std::string noise(4 * kKiB, '\0');
    for (char& byte : noise) byte = static_cast<char>(world.random().Next());
    if (tenant.Do({"SET", fmt::format("{{tag}}{}", taken), noise}) != "OK") break;
  }
  EXPECT_GT(taken, 0);
  EXPECT_LE(taken, 22);
  // Bug 27.10: nor is any of what was taken counted as traces.
  for (const DatabaseView& view : rig.Must(SurveyPartitions(Operator(), "acme"))) {
    if (!view.record.settings.first_slots.value().Contains(SlotOf("{tag}"))) continue;
    EXPECT_GE(view.TotalBytes().value(), view.engine()->exempt_bytes + (taken * 4 * kKiB));
  }
}

}  // namespace
}  // namespace neap::admin
