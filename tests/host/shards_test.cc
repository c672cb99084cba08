// Hosts whose databases are on several loops. See docs/cores.md.
#include <gmock/gmock.h>

#include "catalog/layout.h"
#include "catalog/password.h"
#include "control/messages.h"
#include "host/shards/destinations.h"
#include "host/shards/memory_parts.h"
#include "redis/client.h"
#include "redis/first_login.h"
#include "replication/relayed_swap.h"
#include "tests/host/sharded.h"

namespace neap::host {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Shards : public Sharded {
 protected:
  // Its first command names no database, so such connections go to each shard in turn.
  std::unique_ptr<redis::Client> ConnectAnywhere(const std::string& database) {
    auto client = std::make_unique<redis::Client>(outside.runtime(), outside.network(),
                                                  cluster.OptionsOf(0).self.client);
    EXPECT_THAT(Say(*client, {"PING"}), HasSubstr("NOAUTH"));
    EXPECT_TRUE(world.Run(client->LogIn(database, "secret", 5s)));
    return client;
  }
  std::string Say(redis::Client& client, std::initializer_list<std::string_view> command) {
    const Result<redis::Reply> reply = world.Run(client.Call(command, 15s));
    if (!reply) return "(closed)";
    return reply->kind == redis::Reply::Kind::kInteger ? std::to_string(reply->integer)
                                                       : reply->text;
  }
  std::vector<std::uint64_t> CommandsByShard() {
    return {cluster.host(0).shards().Peek(0).tenants().counters().commands,
            cluster.host(0).shards().Peek(1).tenants().counters().commands};
  }
};

TEST(Stretch, ShardsDivideTheIdsAmongThem) {
  for (const std::uint32_t count : {1U, 2U, 3U, 7U, 14U, kMostShards}) {
    EXPECT_EQ(ShardOf(DbId{UINT64_MAX}, count), count - 1);
    for (std::uint32_t index = 0; index < count; ++index) {
      const DbId first = Stretch{index, count}.first();
      EXPECT_EQ(ShardOf(first, count), index);
      if (index == 0) continue;
      EXPECT_EQ(ShardOf(DbId{static_cast<std::uint64_t>(first) - 1}, count), index - 1);
    }
  }
}

TEST(MemoryParts, TheyFollowDemandAndNeverPassTheTotal) {
  MemoryParts parts(kGiB, 4);
  const auto settle = [&](const std::vector<std::size_t>& wanted) {
    std::vector<std::size_t> mib(4);
    for (int step = 0; step < 100; ++step) {
      const std::size_t before = parts.of(0);
      parts.Review(wanted);
      EXPECT_GE(parts.of(0) + (16 * kMiB), before);
      EXPECT_LE(parts.of(0) + parts.of(1) + parts.of(2) + parts.of(3), kGiB);
    }
    for (std::size_t shard = 0; shard < 4; ++shard) mib[shard] = parts.of(shard) / kMiB;
    return mib;
  };
  EXPECT_THAT(settle({9 * kGiB, 0, 0, 0}), ElementsAre(832, 64, 64, 64));
  EXPECT_THAT(settle({9 * kGiB, 2 * kGiB, 100 * kMiB, 0}), ElementsAre(430, 430, 100, 64));
  EXPECT_THAT(settle({0, 0, 0, 0}), ElementsAre(256, 256, 256, 256));
}

struct Unlisted {
  static constexpr rpc::Type kType = 255;
};

TEST(Destinations, AHandlerThatHasNoneFailsACheck) {
  rpc::Handlers handlers;
  handlers.On<replication::Pong>([](rpc::Channel&, const replication::Pong&) {});
  CheckListed(handlers);
  handlers.On<Unlisted>([](rpc::Channel&, Unlisted) {});
  EXPECT_DEATH(CheckListed(handlers), "the message of type 255");
}

TEST(Reports, AHostThatHasJustStartedHasSeenLittleOfItsLoad) {
  for (const std::uint32_t shards : {1, 3}) {
    Cluster cluster(3, 1, shards);
    EXPECT_LT(cluster.Report(0).spending.seen, 0.5);
  }
}

TEST(FirstLogin, ItIsFoundInEachFormThatClientsSend) {
  using redis::GuessDatabase;
  EXPECT_EQ(GuessDatabase("*3\r\n$4\r\nAUTH\r\n$4\r\nacme\r\n$1\r\nx\r\n"), "acme");
  EXPECT_EQ(GuessDatabase("auth acme:x\r\n"), "acme");
  EXPECT_EQ(GuessDatabase("AUTH default acme/cluster/2:x\r\n"), "acme");
  EXPECT_EQ(GuessDatabase("PING\r\nHELLO 3 SETNAME auth AUTH acme x\r\n"), "acme");
  EXPECT_EQ(GuessDatabase("HELLO 3 AUTH acme\r\n"), std::nullopt);
  EXPECT_EQ(GuessDatabase("*3\r\n$4\r\nAUTH\r\n$4\r\nac"), std::nullopt);
  EXPECT_EQ(GuessDatabase("*0\r\n\r\n*-5\r\n"), std::nullopt);
}

TEST_F(Shards, EachDatabaseAndItsConnectionsAreOnItsOwnShard) {
  EXPECT_TRUE(cluster.host(0).replicas().all().empty());
  EXPECT_THAT(cluster.replicas(0).ids(), ElementsAre(Cluster::kDb));
  EXPECT_THAT(cluster.replicas(0, kZeta).ids(), ElementsAre(kZeta));
  for (int i = 0; i < 5; ++i) EXPECT_EQ(Do("zeta", 0, {"SET", "k", "z"}), "OK");
  EXPECT_EQ(CommandsByShard().front(), 0);
  EXPECT_EQ(Do("acme", 3, {"SET", "k", "a"}), "OK");
  EXPECT_EQ(Do("zeta", 3, {"GET", "k"}), "z");
  const HostReport report = cluster.Report(0);
  EXPECT_EQ(report.primaries, 2);
  EXPECT_EQ(report.folders.at(0).replicas, 2);
  EXPECT_EQ(report.tenants.accepted_connections, 5);
}

TEST_F(Shards, ALoneBusyShardGetsMostOfTheCache) {
  cluster.Use("zeta");
  cluster.Fill(0, 1000, "value");
  world.RunFor(Cluster::kInterval);
  // A rewrite may empty it at any moment.
  const std::uint64_t limit_bytes = cluster.OptionsOf(0).cache_bytes;
  int passes_over_half = 0;
  for (int pass = 0; pass < 8; ++pass) {
    cluster.ExpectFilled(0, 1000, "value");
    const std::uint64_t bytes = cluster.Report(0).cache_bytes;
    EXPECT_LE(bytes, limit_bytes);
    passes_over_half += bytes > limit_bytes / 2 ? 1 : 0;
    world.RunFor(1s);
  }
  EXPECT_GE(passes_over_half, 4);
}

TEST_F(Shards, AnyStartMayHaveAnotherNumber) {
  Create("mid", DbId{0x6000'0000'0000'0000});
  int count = 0;
  for (const std::array<std::uint32_t, 3> shards :
       {std::array{3U, 1U, 4U}, {1U, 5U, 2U}, {4U, 4U, 3U}, {1U, 1U, 1U}, {2U, 3U, 7U}}) {
    ++count;
    for (std::size_t host = 0; host < shards.size(); ++host) Restart(host, shards.at(host));
    world.RunFor(count % 2 == 0 ? 5s : 30s);  // With flushes and rewrites, or without.
    for (const DbId id : {Cluster::kDb, DbId{0x6000'0000'0000'0000}, kZeta}) {
      ASSERT_TRUE(Settle(id));
      EXPECT_EQ(Do(Record(id).name, count % 4, {"INCR", "n"}), std::to_string(count));
    }
  }
}

TEST_F(Shards, APrimaryFindsAFollowerThatReturnsWithAnotherNumber) {
  for (const std::uint32_t shards : {5, 1, 3, 2}) {
    Restart(1, shards);
    world.RunFor(5s);
    ASSERT_TRUE(Settle(kZeta));
    EXPECT_EQ(Do("zeta", 0, {"SET", "k", std::to_string(shards)}), "OK");
    const replication::Replica& follower = *cluster.replicas(1, kZeta).Find(kZeta);
    EXPECT_NE(follower.following(), nullptr) << shards;
    EXPECT_EQ(follower.store().history().last(),
              cluster.replicas(0, kZeta).Find(kZeta)->store().history().last());
  }
}

TEST_F(Shards, LinksThatWereDialledBeforeFormat6AreDialledAgain) {
  // As a host that has yet to hear of the upgrade, when its peers have started again.
  Restart(0, 1);
  ASSERT_TRUE(world.RunUntil([&] { return cluster.host(0).replicas().listed(); }));
  sim::Runtime& runtime = cluster.machine(0).runtime();
  replication::Links& links = cluster.host(0).replicas().context().links;
  std::ignore = links.To("host-3");
  world.RunFor(100ms);
  runtime.set_format(Format::kV5);
  const std::shared_ptr<replication::Link> first = links.To("host-3");
  ASSERT_NE(first->channel(), nullptr);
  const std::shared_ptr<replication::Link> further = links.To("host-3", kZeta);
  ASSERT_NE(further, first);
  runtime.set_format(Format::kV6);
  world.RunFor(1s);

  cluster.machine(3).runtime().Work(1h, kZetasLoop);
  world.RunFor(3s);
  EXPECT_NE(first->channel(), nullptr);
  EXPECT_EQ(further->channel(), nullptr);
}

// Such a report takes a holder off the record, and counts as a purge.
TEST_F(Shards, NoLoopSaysThatTheHostLacksAnothersReplica) {
  const auto at_main = Dial(0);
  const auto at_first = Dial(0);
  at_first->Send(replication::ForShard{Cluster::kDb});
  for (const auto& channel : {at_main, at_first}) {
    const auto described = [&](std::vector<DbId> ids) {
      const auto reports = world.Run(channel->Call(DescribeReplicas{std::move(ids)}, 1s));
      std::vector<DbId> found;
      for (const ReplicaReport& report : reports.value()) found.push_back(report.id);
      return found;
    };
    EXPECT_THAT(described({kZeta}), ElementsAre(kZeta));
    EXPECT_THAT(described({kZeta, DbId{7}, Cluster::kDb}), ElementsAre(kZeta, Cluster::kDb));
    EXPECT_THAT(described({}), ElementsAre(Cluster::kDb, kZeta));
    EXPECT_EQ(world.Run(channel->Call(FindDatabase{"zeta"}, 1s)).value().id, kZeta);
    EXPECT_EQ(world.Run(channel->Call(control::GetUsage{}, 1s)).value().replicas.size(), 2);
    EXPECT_EQ(world.Run(channel->Call(DescribeLoad{}, 1s)).value().load.replicas, 2);
    EXPECT_TRUE(world.Run(channel->Call(replication::Poll{Record(kZeta)}, 1s)).value().led);
  }
}

TEST_F(Shards, AStuckShardIsUnknownAndNeverEmpty) {
  const auto channel = Dial(1);
  cluster.machine(1).runtime().Work(30s, kZetasLoop);
  EXPECT_FALSE(world.Run(channel->Call(DescribeReplicas{}, 5s)));
  EXPECT_FALSE(world.Run(channel->Call(DescribeHost{}, 5s)));
  EXPECT_FALSE(world.Run(channel->Call(control::GetUsage{}, 5s)));
  EXPECT_EQ(world.Run(channel->Call(FindDatabase{"zeta"}, 5s)).error().kind, ErrorKind::kUnknown);
  EXPECT_TRUE(world.Run(channel->Call(DescribeReplicas{{Cluster::kDb}}, 1s)));
  world.RunFor(2min);
  EXPECT_EQ(cluster.exit(1), "");
  EXPECT_EQ(world.Run(channel->Call(DescribeReplicas{}, 1s)).value().size(), 2);
}

TEST_F(Shards, OnlyAStuckShardsDatabasesFailOverAndThenItsHostExits) {
  const std::uint64_t epoch = cluster.Record().config.epoch;
  cluster.machine(0).runtime().Work(1h, kZetasLoop);
  world.RunFor(10s);
  EXPECT_EQ(Do("zeta", 1, {"SET", "k", "z"}), "OK");
  EXPECT_EQ(Do("acme", 0, {"SET", "k", "a"}), "OK");
  EXPECT_EQ(cluster.Record().config.epoch, epoch);
  world.RunFor(1min);
  EXPECT_THAT(cluster.exit(0), HasSubstr("shard 1 has not answered"));
}

TEST_F(Shards, AMachineThatStandsStillAsAWholeIsNotTakenForAStuckShard) {
  cluster.machine(1).runtime().Work(1s, kZetasLoop);
  world.RunFor(500ms);
  cluster.machine(1).runtime().Pause();
  world.RunFor(5min);
  cluster.machine(1).runtime().Resume();
  world.RunFor(5s);
  EXPECT_EQ(cluster.exit(1), "");
}

// Another shard would answer ahead of this one's Detach, and so confirm a stale read.
TEST_F(Shards, OnlyTheShardThatALinkBeganWithAnswersItsHeartbeats) {
  int pongs = 0;
  rpc::Handlers handlers;
  handlers.On<replication::Pong>([&](rpc::Channel&, const replication::Pong&) { ++pongs; });
  const auto link = Dial(1, &handlers);
  link->Send(replication::ForShard{kZeta});
  link->Send(replication::Ping{});
  world.RunFor(100ms);
  ASSERT_EQ(pongs, 1);

  link->Send(replication::ForShard{Cluster::kDb});
  world.RunFor(100ms);
  cluster.machine(1).runtime().Work(300ms, kZetasLoop);
  link->Send(replication::Ping{});
  world.RunFor(200ms);
  EXPECT_EQ(pongs, 1);
  world.RunFor(200ms);
  EXPECT_EQ(pongs, 2);
}

TEST_F(Shards, AReadWaitsForTheFollowersShardThatHasItsDatabase) {
  ASSERT_EQ(Do("zeta", 0, {"SET", "k", "z"}), "OK");
  cluster.machine(1).runtime().Work(400ms, kZetasLoop);
  const Duration began = world.elapsed();
  EXPECT_EQ(Do("acme", 0, {"GET", "k"}), "(nil)");
  EXPECT_LT(world.elapsed() - began, 100ms);
  EXPECT_EQ(Do("zeta", 0, {"GET", "k"}), "z");
  EXPECT_GE(world.elapsed() - began, 400ms);
}

// The catalog's record of acme goes back, and then all start again, so that zeta needs an election.
class WoundBack : public Shards {
 protected:
  WoundBack() {
    const std::string prefix = "neap/";
    const auto earlier = world.consensus().List(prefix).items;
    for (int i = 0; i < 20; ++i)
      cluster.Change([](catalog::Database& record) { record.settings.interval += 1s; });
    world.RunFor(1s);
    for (std::size_t host = 0; host < 4; ++host) cluster.machine(host).Kill();
    world.consensus().Swap({"no such key"}, earlier);
    zetas_epoch = Record(kZeta).config.epoch;
    for (std::size_t host = 0; host < 3; ++host) cluster.Start(host);
  }

  void HoldUpAcmesLoopsBeforeTheyLook() {
    std::set<std::size_t> stuck;
    ASSERT_TRUE(world.RunUntil([&] {
      for (std::size_t host = 0; host < 3; ++host) {
        if (cluster.host(host).replicas().listed() && stuck.insert(host).second)
          cluster.machine(host).runtime().Work(10s, kAcmesLoop);
      }
      return stuck.size() == 3;
    }));
  }

  std::uint64_t zetas_epoch = 0;
};

TEST_F(WoundBack, WhatOneShardFindsStopsEveryShardsChanges) {
  world.RunFor(30s);
  EXPECT_TRUE(cluster.Report(0).wound_back);
  EXPECT_EQ(Record(kZeta).config.epoch, zetas_epoch);
}

TEST_F(WoundBack, NoShardChangesAnythingUntilAllHaveLooked) {
  HoldUpAcmesLoopsBeforeTheyLook();
  world.RunFor(30s);
  EXPECT_EQ(Record(kZeta).config.epoch, zetas_epoch);
}

// Bug 32.100.
TEST_F(WoundBack, NorForAPeer) {
  HoldUpAcmesLoopsBeforeTheyLook();
  const catalog::Database before = Record(kZeta);
  catalog::Database next = before;
  next.settings.interval += 1s;
  const catalog::Start start = cluster.host(1).replicas().context().incarnation.own().value();
  const auto link = Dial(0);
  link->Send(replication::ForShard{kZeta});
  EXPECT_FALSE(world.Run(link->Call(replication::RelayedSwap{"host-1", start, before, next}, 30s)));
  EXPECT_EQ(Record(kZeta), before);
}

// Bug 32.100. Host 3 has no replica, so it can't know.
TEST_F(WoundBack, NorThroughOne) {
  HoldUpAcmesLoopsBeforeTheyLook();
  cluster.Start(3);
  world.RunFor(1s);
  ASSERT_TRUE(world.Run(catalog.Update(kZeta, [](catalog::Database& record) {
    record.holders = {{"host-3"}};
    return Result<>();
  })));
  const catalog::Database before = Record(kZeta);
  catalog::Database next = before;
  next.settings.interval += 1s;
  const replication::Shards& shards = cluster.host(0).replicas().shards();
  cluster.machine(0).Spawn(shards.Ask(shards.Of(kZeta), [=](replication::Replicas& own) -> Task<> {
    EXPECT_FALSE(co_await SwapThroughPeer(own.context(), before, next));
  }));
  world.RunFor(30s);
  EXPECT_EQ(Record(kZeta).settings.interval, before.settings.interval);
}

TEST_F(Shards, AConnectionOnAnotherShardIsServedAsAnyOther) {
  const std::array clients = {ConnectAnywhere("zeta"), ConnectAnywhere("zeta")};
  for (int count = 1; count <= 6; ++count)
    EXPECT_EQ(Say(*clients.at(count % 2), {"INCR", "n"}), std::to_string(count));
  EXPECT_THAT(CommandsByShard(), testing::Each(testing::Ge(3)));
  EXPECT_NE(Say(*clients[0], {"CLIENT", "ID"}), Say(*clients[1], {"CLIENT", "ID"}));
  for (const auto& client : clients) {
    EXPECT_EQ(std::ranges::count(Say(*client, {"CLIENT", "LIST"}), '\n'), 2);
    EXPECT_THAT(Say(*client, {"INFO", "memory"}), testing::Not(HasSubstr("not its primary")));
  }
  EXPECT_EQ(std::ranges::count(Do("zeta", 3, {"CLIENT", "LIST"}), '\n'), 3);
}

TEST_F(Shards, AConnectionOnAnotherShardHearsOfANewPasswordFromItsOwnHost) {
  const std::array clients = {ConnectAnywhere("zeta"), ConnectAnywhere("zeta")};
  ASSERT_TRUE(world.Run(catalog.Update(kZeta, [&](catalog::Database& record) {
    record.passwords = {catalog::HashPassword("other", 1, world.random())};
    return Result<>();
  })));
  // Only the primary, on this host, is then left to tell it.
  ASSERT_TRUE(world.RunUntil([&] {
    return cluster.replicas(0, kZeta).Find(kZeta)->record().passwords != cluster.Record().passwords;
  }));
  cluster.CutOff(0);
  world.RunFor(10s);
  for (const auto& client : clients) EXPECT_TRUE(client->closed());
}

}  // namespace
}  // namespace neap::host
