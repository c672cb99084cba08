// A client can't tell whether its connection is on the loop or at a desk.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>

#include "redis/client.h"
#include "redis/notes.h"
#include "tests/redis/rig.h"

namespace neap::redis {
namespace {

using testing::HasSubstr;

constexpr RigOptions kRestless{.max_desks = 3, .restless = true};
constexpr Duration kLimit = 20s;

std::string AnyCommand(Random& random) {
  const std::string key = fmt::format("k{}", random.Below(6));
  if (random.Chance(0.8)) {
    const std::array<std::string, 6> reads = {"GET " + key,    "HGETALL " + key, "LLEN list",
                                              "STRLEN " + key, "MGET k0 " + key, "TTL " + key};
    return reads[random.Below(reads.size())];
  }
  const std::size_t size = random.Chance(0.1) ? random.Below(50'000) : random.Below(20);
  const std::array<std::string, 14> others = {
      fmt::format("SET {} {}{}", key, random.Next(), std::string(size, 'v')),
      fmt::format("SET {} {}", key, random.Next()),
      fmt::format("SELECT {}", random.Below(3)),
      fmt::format("MULTI\r\nGET {}\r\nINCR n\r\nEXEC", key),
      fmt::format("HSET {} field {}", key, random.Next()),
      "RPUSH list item\r\nBLPOP list 1",
      "MULTI",
      "EXEC",
      "DISCARD",
      "DEL " + key,
      "GET",
      "KEYS *",
      "AUTH other secret",
      "AUTH acme secret"};
  return others[random.Below(others.size())];
}

// Sends the same bytes for a seed, cut up and spaced at random, and returns all the replies.
std::string Converse(Rig& rig, std::uint64_t seed) {
  Random random(seed);
  Wire wire(rig, "acme");
  std::string pending;
  for (int i = 0; i < 1000; ++i) {
    const bool deep = random.Chance(0.02);
    const std::size_t commands = 1 + random.Below(deep ? 2000 : random.Chance(0.5) ? 20 : 3);
    for (std::size_t j = 0; j < commands; ++j)
      pending += (deep ? "STRLEN k0" : AnyCommand(random)) + "\r\n";
    const std::size_t cut = random.Chance(0.1) ? random.Below(pending.size()) : pending.size();
    wire.Send(pending.substr(0, cut));
    pending.erase(0, cut);
    rig.world.RunFor(random.Between(0us, random.Chance(0.5) ? 100us : 3ms));
  }
  return wire.Exchange(pending + "QUIT\r\n") + (wire.closed() ? "(closed)" : "");
}

TEST(Desks, RepliesAreThoseOfTheLoopAlone) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Rig plain;
    Rig restless({.max_desks = 3, .restless = true, .seed = seed});
    ASSERT_TRUE(Converse(restless, seed) == Converse(plain, seed)) << seed;
    restless.world.RunFor(3s);
    EXPECT_GT(restless.server.desk_counters().commands, 0) << seed;
    EXPECT_EQ(restless.server.counters().commands, plain.server.counters().commands) << seed;
    EXPECT_EQ(restless.server.counters().buffered_bytes, 0) << seed;
  }
}

TEST(Desks, CommandstatsCountsEachCallOnceAndForItsOwnTenant) {
  Rig rig(kRestless);
  Wire wire(rig, "acme");
  for (int i = 0; i < 2000; ++i) {
    wire.Send("GET k\r\nTTL k\r\nget j\r\n");
    rig.world.RunFor(1ms);
    if (i % 20 != 0) continue;
    wire.Send("SET k v\r\nMULTI\r\nINCR n\r\nEXEC\r\nSCAN 0\r\nGET\r\nNOPE\r\nTIME\r\n");
    wire.Send(
        "MULTI\r\nINCR n\r\nPING\r\nEXEC\r\nAUTH other secret\r\nDEL k\r\nAUTH acme secret\r\n");
  }
  rig.world.RunFor(3s);
  EXPECT_GT(rig.server.desk_counters().commands, 0);
  const std::string stats = wire.Exchange("INFO commandstats\r\n");
  const std::map<std::string, int> expected{{"get", 4000},  {"ttl", 2000}, {"set", 100},
                                            {"multi", 200}, {"incr", 200}, {"exec", 200},
                                            {"scan", 100},  {"time", 100}, {"ping", 100}};
  for (const auto& [name, calls] : expected)
    EXPECT_THAT(stats, HasSubstr(fmt::format("cmdstat_{}:calls={},usec=", name, calls)));
  EXPECT_THAT(stats, Not(AnyOf(HasSubstr("cmdstat_del"), HasSubstr("nope"))));
  EXPECT_THAT(wire.Exchange("INFO\r\n"), Not(HasSubstr("cmdstat")));
  EXPECT_THAT(Wire(rig, "other").Exchange("INFO all\r\n"),
              AllOf(HasSubstr("cmdstat_del:calls=100,"), Not(HasSubstr("cmdstat_get"))));
}

// Reads until the connection is at a desk.
void Lend(Rig& rig, Wire& wire) {
  do {
    wire.Send("EXISTS nothing\r\n");
    rig.world.RunFor(1ms);
  } while (rig.server.desk_counters().connections == 0);
}

TEST(Desks, AClientThatStopsReadingIsOnItsTenantsAccountAndThenDropped) {
  Rig rig(kRestless);
  Wire wire(rig, "acme");
  wire.Exchange(fmt::format("SET k {}\r\n", std::string(20'000, 'v')));
  Lend(rig, wire);
  wire.stream().PauseReceiving(true);
  for (int i = 0; i < 5000; ++i) {
    wire.Send("GET k\r\n");
    rig.world.RunFor(200us);
  }
  EXPECT_EQ(rig.server.desk_counters().connections, 0);
  EXPECT_GT(rig.server.counters().buffered_bytes, 30 * kMiB);
  rig.world.RunFor(2 * kReadPatience);
  EXPECT_EQ(rig.server.counters().connections, 0);
  EXPECT_EQ(rig.server.counters().buffered_bytes, 0);
}

TEST(Desks, AClientThatHangsUpHasItsLastWriteDone) {
  Rig rig(kRestless);
  {
    Wire wire(rig, "acme");
    Lend(rig, wire);
    wire.Send("SET k last\r\n");
  }
  rig.world.RunFor(1s);
  EXPECT_EQ(rig.server.counters().connections, 0);
  EXPECT_EQ(Wire(rig, "acme").Exchange("GET k\r\n"), "$4\r\nlast\r\n");
}

TEST(Desks, DrainingAnswersWhatADeskHasRead) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Rig rig({.max_desks = 3, .restless = true, .seed = seed});
    rig.host.network().conditions().split_chance = 0;
    rig.laptop.network().conditions() = {.latency = {100us, 100us}, .split_chance = 0};
    Wire wire(rig, "acme");
    Lend(rig, wire);
    wire.Send("SET k v\r\n");
    rig.world.RunFor(101us);
    rig.world.Run(rig.server.Drain());
    EXPECT_TRUE(wire.Take().ends_with("+OK\r\n")) << seed;
    EXPECT_TRUE(wire.closed());
  }
}

// Clients that each read again as soon as they have been answered, or after a pause.
class Readers {
 public:
  Readers(Rig& rig, const std::string& database, int count, Duration pause = {}) {
    for (int i = 0; i < count; ++i) scope_.Spawn(Read(rig, database, pause));
  }

  std::size_t answered = 0;

 private:
  Task<> Read(Rig& rig, std::string database, Duration pause) {
    Client client(rig.laptop.runtime(), rig.laptop.network(), Rig::kAddress);
    NEAP_CHECK(co_await client.LogIn(database, "secret", kLimit));
    for (; co_await client.Call({"GET", "k"}, kLimit); ++answered) {
      co_await io::Sleep(rig.laptop.runtime(), pause);
    }
  }

  Scope scope_;
};

TEST(Desks, TheyOpenUnderLoadForTheBusyTenantAloneAndCloseAfterIt) {
  Rig rig({.max_desks = 4});
  const Readers quiet(rig, "other", 2, 20ms);
  {
    const Readers busy(rig, "acme", 12);
    rig.world.RunFor(200ms);
    EXPECT_TRUE(rig.host.network().annexes().empty());

    rig.host.runtime().SetLoad(0.9);
    rig.world.RunFor(500ms);
    EXPECT_EQ(rig.server.desk_counters().open, 4);
    EXPECT_EQ(rig.server.desk_counters().connections, 12);
  }
  rig.host.runtime().SetLoad(0.05);
  rig.world.RunFor(2s);
  EXPECT_EQ(rig.server.desk_counters().open, 0);
  EXPECT_EQ(rig.server.desk_counters().connections, 0);
}

TEST(Desks, TheReadsAtBothEndsOfAPipelineStayAtTheDesk) {
  Rig rig({.max_desks = 1});
  rig.laptop.network().conditions().split_chance = 0;
  rig.host.runtime().SetLoad(0.9);
  const Readers crowd(rig, "other", 8);
  Wire wire(rig, "acme");
  const std::string reads = "STRLEN k\r\nSTRLEN k\r\nSTRLEN k\r\nSTRLEN k\r\n";
  while (rig.server.desk_counters().connections < 9) {
    wire.Send(reads);
    rig.world.RunFor(1ms);
  }
  rig.world.RunFor(10ms);
  const std::size_t reads_on_loop = rig.acme().reads;
  wire.Send(reads + "SET k 1\r\nGET k\r\nSET k 22\r\n" + reads);
  EXPECT_TRUE(wire.Take().ends_with(":0\r\n+OK\r\n$1\r\n1\r\n+OK\r\n:2\r\n:2\r\n:2\r\n:2\r\n"));
  EXPECT_EQ(rig.acme().reads, reads_on_loop + 1);
}

TEST(Desks, ReadsThatComeWhileAWriteCommitsStayAtTheDesk) {
  Rig rig({.max_desks = 1});
  rig.laptop.network().conditions().split_chance = 0;
  rig.host.runtime().SetLoad(0.9);
  const Readers crowd(rig, "other", 8);
  Wire wire(rig, "acme");
  while (rig.server.desk_counters().connections < 9) {
    wire.Send("STRLEN k\r\nSTRLEN k\r\nSTRLEN k\r\nSTRLEN k\r\n");
    rig.world.RunFor(1ms);
  }
  rig.world.RunFor(10ms);
  rig.acme().delay = 20ms;
  const std::size_t reads_on_loop = rig.acme().reads;
  for (const char* command : {"SET k 1\r\n", "GET k\r\n", "STRLEN k\r\n"}) {
    wire.Send(command);
    rig.world.RunFor(3ms);
  }
  rig.acme().delay = 0ms;
  EXPECT_TRUE(wire.Take().ends_with(":0\r\n+OK\r\n$1\r\n1\r\n:1\r\n"));
  EXPECT_EQ(rig.acme().reads, reads_on_loop);
}

TEST(Desks, OneThatIsStuckGetsNoMoreConnections) {
  Rig rig({.max_desks = 2});
  rig.host.runtime().SetLoad(0.9);
  const Readers early(rig, "acme", 12);
  rig.world.RunFor(300ms);
  ASSERT_EQ(rig.server.desk_counters().open, 2);
  rig.host.network().annexes().front()->Stick(5s);
  rig.world.RunFor(300ms);

  std::list<Readers> late;
  for (int i = 0; i < 12; ++i) late.emplace_back(rig, "acme", 1);
  rig.world.RunFor(200ms);
  for (const Readers& each : late) EXPECT_GT(each.answered, 100);
}

}  // namespace
}  // namespace neap::redis
