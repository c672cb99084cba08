// Writes that another host has forwarded to a primary that then dies.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <list>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using testing::HasSubstr;

// The write is sent, and the primary fails a moment later.
struct Failover {
  explicit Failover(std::size_t forwarder, std::uint64_t seed = 1)
      : cluster(4, seed), client(cluster, cluster.world().AddMachine("laptop"), forwarder) {
    EXPECT_EQ(client.Do({"RPUSH", "jobs", "a", "b", "c"}), "3");
    cluster.machine(0).network().conditions().latency = {1ms, 1ms};
  }

  Cluster cluster;
  Tenant client;
};

// The forwarder: the likely heir, the other backup, or a host with no replica.
class Outcomes : public testing::TestWithParam<std::size_t> {};

TEST_P(Outcomes, APopIsAnsweredAndDoneOnceWheneverThePrimaryFails) {
  std::uint64_t seed = 0;
  for (Duration offset{}; offset < 8ms; offset += 250us) {
    Failover story(GetParam(), ++seed);
    story.client.Send({"BLPOP", "jobs", "0"});
    story.cluster.world().RunFor(offset);
    if (seed % 3 == 0) story.cluster.machine(0).Kill();
    if (seed % 3 == 1) story.cluster.machine(0).runtime().Pause();
    if (seed % 3 == 2) story.cluster.CutOff(0);
    EXPECT_EQ(story.client.Receive(), "[jobs a]") << seed;
    if (seed % 3 == 1) story.cluster.machine(0).runtime().Resume();
    story.cluster.world().Heal();
    story.cluster.world().RunFor(5s);
    EXPECT_EQ(story.client.Do({"LRANGE", "jobs", "0", "-1"}), "[b c]") << seed;
  }
}

TEST_P(Outcomes, OrItsLinksAreReset) {
  for (Duration offset{}; offset < 8ms; offset += 500us) {
    Failover story(GetParam());
    story.client.Send({"LPOP", "jobs"});
    story.cluster.world().RunFor(offset);
    story.cluster.machine(0).network().ResetConnections();
    EXPECT_EQ(story.client.Receive(), "a") << ToSeconds(offset);
    EXPECT_EQ(story.client.Do({"LRANGE", "jobs", "0", "-1"}), "[b c]") << ToSeconds(offset);
  }
}

TEST_P(Outcomes, SoIsAWriteThatIsLoggedInParts) {
  for (Duration offset{}; offset < 24ms; offset += 2ms) {
    Failover story(GetParam());
    story.client.Send({"APPEND", "large", std::string(600'000, 'v')});
    story.cluster.world().RunFor(offset);
    story.cluster.machine(0).Kill();
    EXPECT_EQ(story.client.Receive(), "600000") << ToSeconds(offset);
    EXPECT_EQ(story.client.Do({"STRLEN", "large"}), "600000") << ToSeconds(offset);
  }
}

// Celery and RQ record a job with a second write. If that fails, they exit with the only copy.
TEST_P(Outcomes, APoppedJobIsRecordedThoughAnOutageOutlastsARequest) {
  Failover story(GetParam());
  Cluster& cluster = story.cluster;
  ASSERT_EQ(story.client.Do({"LPOP", "jobs"}), "a");
  const auto reach_catalog = [&](bool reachable) {
    for (const std::size_t host : {1, 2, 3}) {
      cluster.machine(host).consensus().conditions().reachable = reachable;
    }
  };
  reach_catalog(false);
  cluster.machine(0).Kill();
  cluster.world().RunFor(100ms);
  story.client.Send({"MULTI"});
  story.client.Send({"ZADD", "unacked_index", "1", "tag"});
  story.client.Send({"HSET", "unacked", "tag", "a"});
  story.client.Send({"EXEC"});
  cluster.world().RunFor(6s);
  reach_catalog(true);
  for (const char* reply : {"OK", "QUEUED", "QUEUED", "[1 1]"}) {
    EXPECT_EQ(story.client.Receive(), reply);
  }
  cluster.world().RunFor(10s);
  EXPECT_EQ(story.client.Do({"LRANGE", "jobs", "0", "-1"}), "[b c]");
}

TEST_P(Outcomes, AWorkersPopIsAnsweredAfterALongOutageAndOthersAreNotKeptWaiting) {
  for (Duration offset{}; offset < 8ms; offset += 1ms) {
    Failover story(GetParam());
    sim::World& world = story.cluster.world();
    Tenant producer(story.cluster, world.AddMachine("web"), GetParam());
    ASSERT_EQ(producer.Do({"HSET", "rq:job:a", "data", "x"}), "1");
    ASSERT_EQ(producer.Do({"RPUSH", "rq:queue:default", "a", "b"}), "2");
    story.client.Send({"BLPOP", "rq:queue:default", "405"});
    story.client.Send({"HGETALL", "rq:job:a"});
    world.RunFor(offset);
    world.consensus().SetDown(true);
    story.cluster.machine(0).Kill();
    producer.Send({"HGETALL", "rq:job:a"});
    EXPECT_THAT(producer.Receive(7s), testing::StartsWith("-TRYAGAIN"));
    world.RunFor(45s);
    world.consensus().SetDown(false);
    EXPECT_EQ(story.client.Receive(), "[rq:queue:default a]") << ToSeconds(offset);
    EXPECT_EQ(story.client.Receive(), "[data x]");
    EXPECT_EQ(producer.Do({"LRANGE", "rq:queue:default", "0", "-1"}), "[b]");
  }
}

// Bug 21.24. No name shows that its client is a worker.
TEST_P(Outcomes, AnyPopThatWasDoneIsAnsweredAfterALongOutage) {
  for (const bool in_block : {false, true}) {
    Failover story(GetParam());
    Cluster& cluster = story.cluster;
    sim::World& world = cluster.world();
    ASSERT_EQ(story.client.Do({"ZADD", "due", "1", "a"}), "1");
    const LogIndex before = cluster.replica(0).store().history().last().index;
    if (in_block) story.client.Send({"MULTI"});
    story.client.Send({"ZPOPMIN", "due"});
    if (in_block) story.client.Send({"EXEC"});
    ASSERT_TRUE(world.RunUntil([&] {
      return cluster.replica(1).store().history().last().index > before &&
             cluster.replica(2).store().history().last().index > before;
    }));
    world.consensus().SetDown(true);
    cluster.machine(0).Kill();
    world.RunFor(30s);
    world.consensus().SetDown(false);
    for (int i = 0; in_block && i < 2; ++i) story.client.Receive();
    EXPECT_EQ(story.client.Receive(), in_block ? "[[a 1]]" : "[a 1]");
  }
}

// Bug 31.223.
TEST_P(Outcomes, SoIsAScriptThatPopsAndABlockThatReadsAndDeletes) {
  using Commands = std::vector<std::vector<std::string>>;
  const Commands script{{"EVAL", "return redis.call('LPOP', KEYS[1])", "1", "due"}};
  const Commands block{{"MULTI"}, {"LRANGE", "due", "0", "-1"}, {"DEL", "due"}, {"EXEC"}};
  for (const auto& [commands, expected] : {std::pair(script, "a"), std::pair(block, "[[a] 1]")}) {
    Failover story(GetParam());
    Cluster& cluster = story.cluster;
    sim::World& world = cluster.world();
    ASSERT_EQ(story.client.Do({"RPUSH", "due", "a"}), "1");
    const LogIndex before = cluster.replica(0).store().history().last().index;
    for (const auto& command : commands) story.client.Send(command);
    ASSERT_TRUE(world.RunUntil([&] {
      return cluster.replica(1).store().history().last().index > before &&
             cluster.replica(2).store().history().last().index > before;
    }));
    world.consensus().SetDown(true);
    cluster.machine(0).Kill();
    world.RunFor(30s);
    world.consensus().SetDown(false);
    for (std::size_t i = 1; i < commands.size(); ++i) story.client.Receive();
    EXPECT_EQ(story.client.Receive(), expected);
  }
}

INSTANTIATE_TEST_SUITE_P(Forwarders, Outcomes, testing::Values(1, 2, 3));

TEST(LongOutage, WorkersOnThePrimarysHostAreAnsweredAfterIt) {
  Failover story(0);
  Cluster& cluster = story.cluster;
  Tenant& celery = story.client;
  Tenant rq(cluster, cluster.world().AddMachine("rq"), 0);
  ASSERT_EQ(rq.Do({"BLPOP", "rq:queue:default", "1"}), "(nil)");
  ASSERT_EQ(celery.Do({"ZADD", "unacked_index", "1", "tag"}), "1");
  for (const std::size_t backup : {1, 2}) cluster.machine(backup).runtime().Pause();
  rq.Send({"HSET", "rq:job:a", "status", "finished"});
  celery.Send({"ZREM", "unacked_index", "tag"});
  cluster.world().RunFor(8s);
  for (const std::size_t backup : {1, 2}) cluster.machine(backup).runtime().Resume();
  EXPECT_EQ(rq.Receive(), "1");
  EXPECT_EQ(celery.Receive(), "1");
}

TEST(LongOutage, SoIsAnyPopThereThatWasLogged) {
  Failover story(0);
  Cluster& cluster = story.cluster;
  ASSERT_EQ(story.client.Do({"SADD", "due", "a"}), "1");
  cluster.world().consensus().SetDown(true);
  for (const std::size_t follower : {1, 2}) cluster.machine(follower).runtime().Pause();
  story.client.Send({"SPOP", "due"});
  cluster.world().RunFor(30s);
  cluster.world().consensus().SetDown(false);
  for (const std::size_t follower : {1, 2}) cluster.machine(follower).runtime().Resume();
  EXPECT_EQ(story.client.Receive(), "a");
}

TEST(LongOutage, SoIsOneWhoseBlockCameInOnePiece) {
  Failover story(0);
  Cluster& cluster = story.cluster;
  sim::Machine& machine = cluster.world().AddMachine("celery");
  machine.network().conditions().split_chance = 0;
  Tenant celery(cluster, machine, 0);
  for (const std::size_t follower : {1, 2}) cluster.machine(follower).runtime().Pause();
  celery.Send({"MULTI"});
  celery.Send({"ZADD", "unacked_index", "1", "tag"});
  celery.Send({"EXEC"});
  cluster.world().RunFor(8s);
  for (const std::size_t follower : {1, 2}) cluster.machine(follower).runtime().Resume();
  for (const char* const reply : {"OK", "QUEUED", "[1]"}) EXPECT_EQ(celery.Receive(), reply);
}

TEST(LongOutage, ACeleryProducerDoesNotWaitForItsEnd) {
  Failover story(3);
  for (const std::size_t host : {0, 1, 2}) story.cluster.machine(host).runtime().Pause();
  story.cluster.world().RunFor(2s);
  story.client.Send({"SMEMBERS", "_kombu.binding.tasks"});
  EXPECT_THAT(story.client.Receive(7s), testing::StartsWith("-TRYAGAIN"));
}

// Their logs have the write, and they have forgotten whose it was.
TEST(LostResults, BackupsThatRestartedDoNotSayThatAWriteWasNotDone) {
  Failover story(3);
  Cluster& cluster = story.cluster;
  cluster.machine(3).network().conditions().latency = {40ms, 40ms};
  const LogIndex before = cluster.replica(0).store().history().committed();
  story.client.Send({"LTRIM", "jobs", "1", "-1"});
  while (cluster.replica(0).store().history().committed() == before) cluster.world().RunFor(1ms);
  cluster.CutOff(0);
  for (const std::size_t host : {0, 1, 2}) cluster.machine(host).Kill();
  for (const std::size_t host : {1, 2}) cluster.Start(host);
  EXPECT_THAT(story.client.Receive(), HasSubstr("outcome unknown"));
  cluster.world().RunFor(20s);
  EXPECT_EQ(story.client.Do({"LRANGE", "jobs", "0", "-1"}), "[b c]");
}

// Bug 21.24. If its own host dies, no server can tell whether the reply was read.
TEST(LostResults, AWorkersJobIsEitherGivenToItOrLeftInItsQueue) {
  enum class Fault { kItsHostDies, kReplicasRestart, kLongOutage };
  for (const Fault fault : {Fault::kItsHostDies, Fault::kReplicasRestart, Fault::kLongOutage}) {
    SCOPED_TRACE(static_cast<int>(fault));
    Failover story(3);
    Cluster& cluster = story.cluster;
    sim::World& world = cluster.world();
    ASSERT_EQ(story.client.Do({"RPUSH", "rq:queue:default", "a"}), "1");
    const LogIndex before = cluster.replica(0).store().history().last().index;
    const auto has_pop = [&](std::size_t host) {
      return cluster.replica(host).store().history().last().index > before;
    };
    story.client.Send({"BLPOP", "rq:queue:default", "405"});
    ASSERT_TRUE(world.RunUntil([&] { return has_pop(0); }));
    cluster.machine(0).network().Cut(cluster.machine(3).network());
    world.RunFor(50ms);
    ASSERT_TRUE(has_pop(1) && has_pop(2));
    cluster.machine(fault == Fault::kItsHostDies ? 3 : 0).Kill();
    if (fault == Fault::kReplicasRestart) {
      for (const std::size_t host : {1, 2}) cluster.machine(host).Kill();
      for (const std::size_t host : {1, 2}) cluster.Start(host);
    } else if (fault == Fault::kLongOutage) {
      world.consensus().SetDown(true);
      world.RunFor(310s);
      world.consensus().SetDown(false);
    }
    world.RunFor(20s);
    const bool given = story.client.Receive() == "[rq:queue:default a]";
    const std::string left = cluster.Do(1, {"LLEN", "rq:queue:default"});
    ASSERT_THAT(left, testing::AnyOf("0", "1"));
    if (fault == Fault::kItsHostDies) {
      EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(given || left == "1") << "bug 21.24", "bug 21.24");
    } else {
      EXPECT_TRUE(given && left == "0");
    }
  }
}

// The pop is done, and its client's host is then cut off.
struct UntoldPop : Failover {
  explicit UntoldPop(Duration interval) : Failover(3) {
    cluster.Change([&](catalog::Database& record) { record.settings.interval = interval; });
    cluster.world().RunFor(5s);
    EXPECT_EQ(client.Do({"RPUSH", "due", "precious"}), "1");
    const LogIndex before = last();
    client.Send({"LPOP", "due"});
    EXPECT_TRUE(cluster.world().RunUntil([&] { return last() > before; }));
    cluster.CutOff(3);
    cluster.world().RunFor(10s);
  }
  LogIndex last() { return cluster.replica(0).store().history().last().index; }
  void RestartReplicas() {
    for (const std::size_t host : {0, 1, 2}) cluster.machine(host).Kill();
    for (const std::size_t host : {0, 1, 2}) cluster.Start(host);
    EXPECT_TRUE(
        cluster.world().RunUntil([&] { return !cluster.Do(1, {"DBSIZE"}).starts_with('-'); }));
  }
  void Flush() {
    for (int i = 0; i < 10; ++i) cluster.Do(1, {"SET", "filler", std::string(100'000, 'v')});
    cluster.world().RunFor(2s);
  }
  std::string Reply() {
    cluster.world().Heal();
    return client.Receive();
  }
};

TEST(LoggedResults, OutlastTheMinutesThatOthersAreKept) {
  UntoldPop story(24h);
  story.cluster.world().RunFor(310s);
  EXPECT_EQ(story.Reply(), "precious");
}

TEST(LoggedResults, AndAFlushThatFollowsARestart) {
  UntoldPop story(24h);
  story.RestartReplicas();
  story.Flush();
  EXPECT_EQ(story.Reply(), "precious");
}

// Bug 31.223.
TEST(LoggedResults, AndAFailoverAfterThat) {
  for (const NodeName heir : {"host-1", "host-2"}) {
    UntoldPop story(24h);
    story.RestartReplicas();
    story.cluster.world().RunFor(2s);  // Until the followers are back too.
    story.Flush();
    story.cluster.Change([&](catalog::Database& record) {
      std::iter_swap(record.wanted.begin(), std::ranges::find(record.wanted, heir));
    });
    story.cluster.world().RunFor(10s);
    story.cluster.machine(0).Kill();
    EXPECT_EQ(story.Reply(), "precious") << heir;
  }
}

TEST(LoggedResults, ArePurgedWithTheirEntries) {
  Failover story(3);
  Cluster& cluster = story.cluster;
  ASSERT_EQ(story.client.Do({"SET", "k", "prec"}), "OK");
  // Only its reply has the whole word.
  ASSERT_EQ(story.client.Do({"EVAL", "return redis.call('GETDEL', 'k') .. 'ious'", "1", "k"}),
            "precious");
  EXPECT_THAT(cluster.Search("precious"), testing::SizeIs(3));
  cluster.world().RunFor(cluster.Record().settings.interval);
  EXPECT_THAT(cluster.Search("precious"), testing::IsEmpty());
}

// Bug 31.220.
TEST(LoggedResults, TakeNoRoomOnADiskThatIsShort) {
  Failover story(3);
  Cluster& cluster = story.cluster;
  ASSERT_EQ(story.client.Do({"RPUSH", "due", std::string(50'000, 'j')}), "1");
  sim::Disk& disk = cluster.machine(1).disk();
  disk.conditions().capacity_bytes = disk.UsedBytes() + (disk.UsedBytes() / 100);
  ASSERT_TRUE(cluster.world().RunUntil(
      [&] { return cluster.replica(0).primary()->ShortOfSpace().has_value(); }));
  const replication::History& history = cluster.replica(0).store().history();
  const LogIndex before = history.last().index;
  ASSERT_EQ(story.client.Do({"LPOP", "due"}).size(), 50'000);
  for (LogIndex index = before + 1; index <= history.last().index; ++index)
    EXPECT_TRUE(history.at(index).result.empty());
}

// Bug 31.221.
TEST(LoggedResults, DoNotPileUpBesideSmallWrites) {
  Failover story(3);
  Cluster& cluster = story.cluster;
  for (const std::size_t host : {0, 1, 2}) {
    Options options = cluster.OptionsOf(host);
    options.memory_bytes = 256 * kMiB;
    cluster.machine(host).Kill();
    cluster.Start(host, options);
  }
  ASSERT_TRUE(cluster.Settle());
  cluster.Change([](catalog::Database& record) { record.settings.interval = 24h; });
  ASSERT_EQ(story.client.Do({"SET", "page", std::string(100'000, 'p')}), "OK");
  cluster.world().RunFor(Cluster::kPurgeBound);
  const std::string script = "redis.call('INCR', 'hits') return redis.call('GET', 'page')";
  for (int call = 0; call < 100; ++call) {
    ASSERT_EQ(story.client.Do({"EVAL", script, "2", "hits", "page"}).size(), 100'000);
    ASSERT_LT(cluster.replica(0).store().history().memory_bytes(), 2 * kMiB);
  }
}

TEST(LoggedResults, DoNotYetOutlastARestartThatFollowsAFlush) {
  UntoldPop story(24h);
  story.Flush();
  story.RestartReplicas();
  const std::string reply = story.Reply();
  ASSERT_THAT(reply, testing::AnyOf("precious", HasSubstr("outcome unknown")));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply, "precious") << "bug 21.24", "bug 21.24");
}

// A worker pops a job, and records it just after the primary froze. While it works, another host
// forwards 20 writes a second.
std::string RecordAfterJob(std::size_t forwarder, Duration job, std::size_t other_reply_bytes) {
  Failover story(forwarder);
  Cluster& cluster = story.cluster;
  Tenant other(cluster, cluster.world().AddMachine("other"), forwarder == 2 ? 1 : 2);
  EXPECT_EQ(story.client.Do({"LPOP", "jobs"}), "a");
  for (Duration worked{}; worked < job; worked += 50ms) {
    other.Do({"GETSET", "other", std::string(other_reply_bytes, 'v')});
    cluster.world().RunFor(50ms);
  }
  cluster.machine(0).runtime().Pause();
  std::string reply = story.client.Do({"HSET", "done", "tag", "a"});
  EXPECT_THAT(reply, testing::AnyOf("1", HasSubstr("outcome unknown")));
  EXPECT_EQ(story.client.Do({"HLEN", "done"}), reply == "1" ? "1" : "0");
  cluster.machine(0).runtime().Resume();
  return reply;
}

TEST(DroppedResults, AWriteAfterALongJobIsSentAgain) {
  for (const std::size_t forwarder : {1, 2, 3}) EXPECT_EQ(RecordAfterJob(forwarder, 10s, 1), "1");
}

TEST(DroppedResults, SoIsOneAfterOthersLargeReplies) {
  EXPECT_EQ(RecordAfterJob(3, 2s, 1'000'000), "1");
}

TEST(HeldResults, ALockWithATtlIsAnsweredAfterAResetOrAKill) {
  for (const bool kill : {false, true}) {
    for (Duration offset{}; offset < 8ms; offset += 500us) {
      Failover story(3);
      sim::Machine& primary = story.cluster.machine(0);
      story.client.Send({"SET", "lock", "v", "NX", "EX", "60"});
      story.cluster.world().RunFor(offset);
      kill ? primary.Kill() : primary.network().ResetConnections();
      EXPECT_EQ(story.client.Receive(), "OK") << ToSeconds(offset);
      EXPECT_EQ(story.client.Do({"GET", "lock"}), "v");
    }
  }
}

// The lock's life began 0.7 s before it was asked for, and the reply is lost.
TEST(HeldResults, ButNotIfThePrimarysClocksHadStoodStill) {
  for (Duration offset{}; offset < 8ms; offset += 250us) {
    Failover story(3);
    sim::World& world = story.cluster.world();
    sim::Machine& primary = story.cluster.machine(0);
    primary.runtime().PauseWithClocks(/*wall_too=*/true);
    world.RunFor(700ms);
    primary.runtime().Resume();
    const Instant asked = world.WallTime();
    story.client.Send({"SET", "lock", "v", "NX", "EX", "60"});
    world.RunFor(offset);
    story.cluster.machine(3).network().OrphanConnectionsWith(primary.network());
    const std::string reply = story.client.Receive();
    primary.runtime().SetClockError(0s);
    EXPECT_THAT(reply, testing::AnyOf("OK", HasSubstr("outcome unknown")));
    world.RunFor(asked + 59700ms - world.WallTime());
    if (reply == "OK") EXPECT_EQ(story.client.Do({"GET", "lock"}), "v") << ToSeconds(offset);
  }
}

TEST(HeldResults, APopThatCommitsSlowlyIsAnsweredAfterAReset) {
  Failover story(3);
  Cluster& cluster = story.cluster;
  cluster.machine(2).disk().conditions().sync_latency = {500ms, 500ms};
  story.client.Send({"LPOP", "jobs"});
  cluster.world().RunFor(20ms);
  cluster.machine(0).network().ResetConnections();
  EXPECT_EQ(story.client.Receive(), "a");
  cluster.world().RunFor(2s);
  EXPECT_NE(cluster.replica(0).primary(), nullptr);
  EXPECT_EQ(story.client.Do({"LRANGE", "jobs", "0", "-1"}), "[b c]");
}

// The forwarder's link stays up, and brings the old primary's own "outcome unknown".
TEST(HeldResults, SoIsOneWhosePrimaryLosesItsBackupsAndStepsDown) {
  for (Duration offset{}; offset < 6ms; offset += 500us) {
    Failover story(3);
    Cluster& cluster = story.cluster;
    story.client.Send({"LPOP", "jobs"});
    cluster.world().RunFor(offset);
    for (const std::size_t backup : {1, 2}) {
      cluster.machine(0).network().Cut(cluster.machine(backup).network());
      cluster.machine(backup).network().Cut(cluster.machine(0).network());
    }
    cluster.machine(0).consensus().conditions().reachable = false;
    cluster.world().RunFor(2s);
    cluster.world().Heal();
    EXPECT_EQ(story.client.Receive(), "a") << ToSeconds(offset);
    EXPECT_EQ(story.client.Do({"LRANGE", "jobs", "0", "-1"}), "[b c]") << ToSeconds(offset);
  }
}

// The worker is connected to the primary itself, which is replaced while it stands still.
TEST(HeldResults, AWorkerAtAPausedPrimaryGetsItsJobAndFilesIt) {
  for (Duration offset{}; offset < 5ms; offset += 250us) {
    for (const bool filing : {false, true}) {
      Failover story(0);
      Cluster& cluster = story.cluster;
      if (filing) {
        ASSERT_EQ(story.client.Do({"LPOP", "jobs"}), "a");
        story.client.Do({"MULTI"});
        story.client.Do({"ZADD", "index", "1", "tag"});
        story.client.Do({"HSET", "unacked", "tag", "a"});
      }
      filing ? story.client.Send({"EXEC"}) : story.client.Send({"BLPOP", "jobs", "0"});
      cluster.world().RunFor(offset);
      cluster.machine(0).runtime().Pause();
      cluster.world().RunFor(offset % 500us == 0us ? 2s : 6s);
      cluster.machine(0).runtime().Resume();
      EXPECT_EQ(story.client.Receive(), filing ? "[1 1]" : "[jobs a]") << ToSeconds(offset);
      EXPECT_EQ(story.client.Do({"LRANGE", "jobs", "0", "-1"}), "[b c]") << ToSeconds(offset);
    }
  }
}

TEST(KeptResults, ABackupsLogDoesNotKeepTheRepliesThatCameWithIt) {
  Cluster cluster;
  ASSERT_EQ(cluster.Do(0, {"INCR", "hits"}), "1");
  replication::Store& store = cluster.replica(1).store();
  const LogIndex last = store.history().last().index;
  replication::Entry entry = store.history().at(last);
  auto message =
      std::make_shared<std::string>(std::string(entry.body.view()) + std::string(kKiB, 'r'));
  const std::weak_ptr<std::string> kept = message;
  entry.body = Bytes(message, std::string_view(*message).substr(0, entry.body.size()));
  replication::Append append{Cluster::kDb, last};
  append.entries.push_back(std::move(entry));
  append.results = {{{1, last + 1, Bytes(message, *message)}}};
  message.reset();
  replication::Replica& replica = cluster.replica(1);
  replica.OnAppend(replica.following()->session().channel(), std::move(append));
  ASSERT_EQ(store.history().last().index, last + 1);
  EXPECT_TRUE(kept.expired());
}

TEST(KeptResults, AHostsStayWithinItsBudgetAndTheLargestGiveWay) {
  using replication::KeptResults;
  sim::World world;
  io::Runtime& runtime = world.AddMachine("host").runtime();
  KeptResults::Budget budget;
  KeptResults quiet(runtime, budget);
  quiet.Take({{{.request = 1, .index = 1, .reply = Bytes(std::string("job"))}}}, 1);
  std::list<KeptResults> loud;
  const Bytes large(std::string(KeptResults::kMostReplyBytes, 'v'));
  for (int database = 0; database < 100; ++database) {
    loud.emplace_back(runtime, budget).Take({{{1, 1, large}, {2, 2, large}}}, 2);
    ASSERT_LE(budget.used_bytes(), KeptResults::Budget::kMostBytes);
  }
  std::size_t kept_bytes = 0;
  for (const KeptResults& results : loud) {
    for (const LogIndex index : {1, 2}) {
      const bool kept = results.Find(index, 0) != nullptr;
      EXPECT_EQ(results.CompleteAfter(index - 1), kept);
      kept_bytes += kept ? large.size() : 0;
    }
  }
  EXPECT_LE(kept_bytes, KeptResults::Budget::kMostBytes);
  EXPECT_NE(quiet.Find(1, 0), nullptr);
  loud.pop_back();
  world.RunFor(KeptResults::kLife + 5s);
  EXPECT_EQ(budget.used_bytes(), 0);
}

}  // namespace
}  // namespace neap::host
