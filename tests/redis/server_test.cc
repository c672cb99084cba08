// What transcripts can't show: cursors, limits, fairness and draining.
#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "redis/client.h"
#include "redis/cursors.h"
#include "redis/limits.h"
#include "tests/redis/rig.h"

namespace neap::redis {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

std::string Request(std::initializer_list<std::string_view> words) {
  std::string bytes;
  Writer(bytes, Protocol::kResp2).Bulks(words);
  return bytes;
}

std::string Repeat(std::string_view text, std::size_t times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

class LoggedIn {
 public:
  LoggedIn(Rig& rig, const std::string& database)
      : rig_(rig), client_(rig.laptop.runtime(), rig.laptop.network(), Rig::kAddress) {
    EXPECT_TRUE(rig.world.Run(client_.LogIn(database, "secret", 1s)));
  }
  Reply operator()(std::initializer_list<std::string_view> command) {
    return rig_.world.Run(client_.Call(command, 1s)).value();
  }

 private:
  Rig& rig_;
  Client client_;
};

TEST(Scan, SeesEveryLastingKeyOnceFromANewConnectionEachTime) {
  Rig rig;
  LoggedIn writer(rig, "acme");
  for (int i = 0; i < 200; ++i)
    writer({"SET", fmt::format("{}:{}", i, i % 2 ? "stays" : "goes"), ""});
  std::multiset<std::string> seen;
  std::string cursor = "0";
  int round = 0;
  do {
    const Reply page = LoggedIn(rig, "acme")({"SCAN", cursor, "MATCH", "*stays"});
    cursor = page.items.at(0).text;
    EXPECT_LT(std::stoull(cursor), 1ULL << 53);
    for (const Reply& key : page.items.at(1).items) seen.insert(key.text);
    writer({"DEL", fmt::format("{}:goes", 2 * round++)});
  } while (cursor != "0");
  EXPECT_GT(round, 10);
  EXPECT_EQ(seen.size(), 100);
  EXPECT_EQ(std::set(seen.begin(), seen.end()).size(), 100);
}

TEST(Scan, ACursorIsGoodOnlyForItsTenantAndFamily) {
  Rig rig;
  LoggedIn acme(rig, "acme");
  acme({"MSET", "a", "", "b", ""});
  const std::string cursor = acme({"SCAN", "0", "COUNT", "1"}).items.at(0).text;
  EXPECT_THAT(LoggedIn(rig, "other")({"SCAN", cursor}).text, StartsWith("ERR invalid cursor"));
  for (int retry = 0; retry < 2; ++retry) {
    EXPECT_EQ(acme({"SCAN", cursor}).items.at(1).items.at(0).text, "b");
  }
  acme({"SELECT", "1"});
  EXPECT_THAT(acme({"SCAN", cursor}).text, StartsWith("ERR invalid cursor"));
}

TEST(Cursors, ForgetUsedOnesFirstAndNeverForAnotherTenant) {
  Rig rig;
  Cursors cursors(rig.host.runtime(), rig.shares);
  const DbId acme{1};
  const DbId other{2};
  const std::array shares{rig.shares.Of("acme", acme), rig.shares.Of("other", other)};
  cursors.Save(acme, {1, 0, "slow"});
  cursors.Save(other, {2, 0, "quiet"});
  const std::string key(kKiB, 'k');
  for (std::uint64_t cursor = 10; cursor < 5000; ++cursor) {
    cursors.Save(acme, {cursor, 0, key});
    ASSERT_TRUE(cursors.Use(acme, 0, cursor));
  }
  EXPECT_FALSE(cursors.Use(acme, 0, 10));
  EXPECT_EQ(cursors.Use(acme, 0, 1).value_or(Bookmark{}).next_key, "slow");
  EXPECT_EQ(cursors.Use(other, 0, 2).value_or(Bookmark{}).next_key, "quiet");

  rig.world.RunFor(Cursors::kLifetime + 1s);
  cursors.Save(acme, {3, 0, ""});
  EXPECT_FALSE(cursors.Use(other, 0, 2));
}

TEST(Cursors, AreOfNoUseToALaterDatabaseWithTheSameName) {
  Rig rig;
  Cursors cursors(rig.host.runtime(), rig.shares);
  const std::array shares{rig.shares.Of("acme", DbId{1}), rig.shares.Of("acme", DbId{2})};
  cursors.Save(DbId{1}, {1, 0, "half-way"});
  cursors.Save(DbId{2}, {2, 0, "own"});
  EXPECT_FALSE(cursors.Use(DbId{2}, 0, 1));
  EXPECT_EQ(cursors.Use(DbId{2}, 0, 2).value_or(Bookmark{}).next_key, "own");
}

TEST(Pipeline, KeepsItsOrderAcrossManyBatchesAndLargeReplies) {
  Rig rig;
  rig.acme().delay = 1ms;
  Wire wire(rig, "acme");
  const std::string value(100 * kKiB, 'v');
  std::string requests = Request({"SET", "big", value});
  std::string replies = "+OK\r\n";
  for (int i = 1; i <= 3000; ++i) {
    requests += i % 40 == 0 ? "GET big\r\nINCR n\r\n" : "INCR n\r\n";
    if (i % 40 == 0) Writer(replies, Protocol::kResp2).Bulk(value);
    replies += fmt::format(":{}\r\n", i);
  }
  EXPECT_TRUE(wire.Exchange(requests) == replies);
  EXPECT_LT(rig.acme().batches, 30);
}

TEST(Pipeline, AFloodTakesTurnsWithAQuietTenant) {
  Rig rig;
  Wire flood(rig, "acme");
  Wire quiet(rig, "other");
  std::size_t flood_batches_before = SIZE_MAX;
  rig.backend.databases.at("other").fault = [&](const Batch&) {
    flood_batches_before = rig.acme().batches;
    return Result<>();
  };
  // Simulated work takes no time, so both must arrive at the same instant.
  rig.laptop.network().conditions() = {.latency = {100us, 100us}, .split_chance = 0};
  flood.Send(Repeat("GET k\n", 20 * kTurnCommands));
  EXPECT_EQ(quiet.Exchange("GET k\n"), "$-1\r\n");
  EXPECT_EQ(rig.acme().batches, 20);
  EXPECT_LE(flood_batches_before, 2);
}

class FastWriters : public testing::Test {
 protected:
  static constexpr std::size_t kWriters = 100;

  FastWriters() {
    rig_.acme().fault = [this](const Batch&) -> Result<> {
      if (stalled_) return Fail(ErrorKind::kUnavailable, "planted");
      return {};
    };
    for (std::size_t i = 0; i < kWriters; ++i) wires_.emplace_back(rig_, "acme");
  }

  Rig rig_;
  std::deque<Wire> wires_;
  bool stalled_ = false;
};

TEST_F(FastWriters, AreLetInOnlyAsFastAsTheyAreAnswered) {
  rig_.acme().delay = 500ms;
  for (Wire& wire : wires_) wire.Send(Request({"SET", "k", std::string(kMiB, 'v')}));
  rig_.world.RunFor(5s);
  const std::size_t before = rig_.acme().batches;
  rig_.world.RunFor(5s);
  EXPECT_EQ(rig_.acme().batches - before, 10);
  EXPECT_LT(rig_.server.counters().buffered_bytes, 40 * kMiB);
  for (Wire& wire : wires_) {
    rig_.acme().delay = 1ms;
    EXPECT_EQ(wire.Take(), "+OK\r\n");
  }
}

TEST_F(FastWriters, AreAllToldSoonWhenTheDatabaseTakesNothing) {
  rig_.acme().delay = 1500ms;
  stalled_ = true;
  for (Wire& wire : wires_) wire.Send(Request({"SET", "k", std::string(kMiB, 'v')}));
  rig_.world.RunFor(2500ms);
  EXPECT_EQ(wires_.back().Take(), "-TRYAGAIN planted\r\n");
}

TEST(Limits, KeysAndValuesMayBeAsLargeAsStatedAndNoLarger) {
  Rig rig;
  Wire wire(rig, "acme");
  const std::string key(engine::kMaxKeyBytes, 'k');
  const std::string value(engine::kMaxValueBytes, 'v');
  EXPECT_EQ(wire.Exchange(Request({"SET", key, value})), "+OK\r\n");
  EXPECT_THAT(wire.Exchange(Request({"MSET", "a", "1", key + "k", "2"})),
              StartsWith("-ERR key is too long"));
  EXPECT_THAT(wire.Exchange(Request({"SET", "a", value + "v"})),
              StartsWith("-ERR value is too large"));
  EXPECT_THAT(wire.Exchange(Request({"APPEND", key, "v"})), StartsWith("-ERR string exceeds"));
  EXPECT_EQ(wire.Exchange("DBSIZE\n"), ":1\r\n");
  EXPECT_EQ(rig.server.counters().buffered_bytes, 0);
}

TEST(Limits, ATransactionThatIsTooLongIsDiscarded) {
  Rig rig;
  Wire wire(rig, "acme");
  EXPECT_THAT(wire.Exchange("MULTI\n" + Repeat("INCR n\n", kMaxTransactionCommands + 1)),
              HasSubstr("+QUEUED\r\n-ERR transaction is too large"));
  EXPECT_THAT(wire.Exchange("EXEC\nGET n\n"), EndsWith("previous errors.\r\n$-1\r\n"));
}

TEST(Limits, TooManyWatchedKeysStopTheTransaction) {
  Rig rig;
  Wire wire(rig, "acme");
  std::string requests;
  for (std::size_t i = 0; i <= kMaxWatchedKeys; ++i) requests += fmt::format("WATCH {}\n", i);
  EXPECT_THAT(wire.Exchange(requests),
              StartsWith(Repeat("+OK\r\n", kMaxWatchedKeys) + "-ERR too many watched keys"));
  EXPECT_THAT(wire.Exchange("MULTI\nINCR n\nEXEC\n"), EndsWith("*-1\r\n"));
}

TEST(Limits, WatchingAKeyAgainCostsNothing) {
  Rig rig;
  Wire wire(rig, "acme");
  std::string requests;
  for (std::size_t i = 0; i < kMaxWatchedKeys; ++i) requests += fmt::format("WATCH {}\n", i);
  EXPECT_EQ(wire.Exchange(requests + requests), Repeat("+OK\r\n", 2 * kMaxWatchedKeys));
  EXPECT_THAT(wire.Exchange("MULTI\nINCR n\nEXEC\n"), EndsWith("*1\r\n:1\r\n"));
}

TEST(Limits, ManyOpenTransactionsCostOnlyTheirOwnTenantAndCanStillFinish) {
  Rig rig({.max_buffered_bytes = 8 * kMiB});
  std::deque<Wire> hoarders;
  for (int i = 0; i < 200; ++i) {
    hoarders.emplace_back(rig, "acme")
        .Send("MULTI\n" + Request({"SET", "k", std::string(60'000, 'v')}));
  }
  rig.world.RunFor(tenancy::kMemoryPatience);
  EXPECT_THAT(hoarders.back().Take(), HasSubstr("-OOM this database has used up"));
  EXPECT_LE(rig.server.counters().buffered_bytes, 2 * kMiB);
  const std::string value(200'000, 'v');
  EXPECT_THAT(Wire(rig, "other").Exchange(Request({"SET", "k", value}) + "GET k\n"),
              EndsWith("vvv\r\n"));
  EXPECT_THAT(hoarders.front().Exchange("EXEC\n"), EndsWith("*1\r\n+OK\r\n"));
}

TEST(Limits, UnreadRepliesStillCountOnceTheirClientHasLoggedOut) {
  Rig rig;
  Wire wire(rig, "acme");
  wire.stream().PauseReceiving(true);
  wire.Exchange("SETRANGE k 9999999 v\nGET k\nRESET\n");
  EXPECT_GT(rig.server.counters().buffered_bytes, 9'000'000);
}

TEST(Limits, CursorsCountTowardTheSizeOfAReply) {
  Rig rig;
  Wire wire(rig, "acme");
  wire.Exchange(Request({"MSET", "a", "", std::string(engine::kMaxKeyBytes, 'b'), ""}));
  EXPECT_THAT(wire.Exchange("MULTI\n" + Repeat("SCAN 0 COUNT 1\n", 1100) + "EXEC\n"),
              EndsWith("-ERR reply is too large: the limit is 64 MiB\r\n"));
}

TEST(Limits, AClientThatNeverReadsHoldsLittleAndIsDisconnected) {
  Rig rig({.max_buffered_bytes = 8 * kMiB});
  Wire stuck(rig, "acme");
  Wire neighbour(rig, "other");
  const std::string value(256 * kKiB, 'v');
  stuck.Exchange(Request({"SET", "k", value}));
  stuck.stream().PauseReceiving(true);
  stuck.Exchange(Repeat("GET k\n", 100'000));
  EXPECT_LT(rig.server.counters().buffered_bytes, 6 * kMiB);
  EXPECT_THAT(neighbour.Exchange(Request({"SET", "k", value}) + "GET k\n"), EndsWith("vvv\r\n"));

  rig.world.RunFor(3 * kReadPatience);
  EXPECT_EQ(rig.server.counters().connections, 1);
  EXPECT_EQ(rig.server.counters().buffered_bytes, 0);
}

TEST(Limits, TheWorkThatAClientLeftBehindIsDroppedUnlessItIsSoonDone) {
  Rig rig;
  const auto leave = [&rig](const std::string& key, Duration delay) {
    Wire wire(rig, "acme");
    rig.acme().delay = delay;
    wire.Send(Repeat("INCR " + key + "\n", 20 * kTurnCommands));
  };
  leave("quick", 10ms);
  rig.world.RunFor(10s);
  leave("slow", 500ms);
  rig.world.RunFor(3 * kPatrolPause);
  EXPECT_EQ(rig.server.counters().connections, 0);
  EXPECT_EQ(Wire(rig, "acme").Exchange("GET quick\n"), "$4\r\n5120\r\n");
}

TEST(Limits, RepliesInFlightCountAndLargeOnesTakeTurns) {
  Rig rig({.max_buffered_bytes = 16 * kMiB});
  const std::string value(kMiB, 'v');
  Wire(rig, "acme").Exchange(Request({"SET", "k", value}));
  std::deque<Wire> readers;
  for (int i = 0; i < 40; ++i) readers.emplace_back(rig, "acme");
  rig.acme().delay = 5ms;
  for (Wire& reader : readers) reader.Send("MULTI\nINCR n\nGET k\nEXEC\n");
  EXPECT_FALSE(
      rig.world.RunUntil([&] { return rig.server.counters().buffered_bytes > 9 * kMiB; }, 1s));
  for (Wire& reader : readers) EXPECT_TRUE(reader.Take().ends_with(value + "\r\n"));
  EXPECT_EQ(readers[0].Exchange("GET n\n"), "$2\r\n40\r\n");
}

TEST(Limits, AReplyThatFindsNoRoomIsRefusedAloneAndChangesNothing) {
  Rig rig({.max_buffered_bytes = kMiB});
  Wire wire(rig, "acme");
  EXPECT_EQ(wire.Exchange("SETRANGE k 999999 v\nGETDEL k\nSTRLEN k\n"), ":1000000\r\n");
  rig.world.RunFor(tenancy::kMemoryPatience);
  EXPECT_THAT(wire.Take(), testing::MatchesRegex("-OOM [^\r]*\r\n:1000000\r\n"));
}

TEST(Limits, ASlowReaderGetsEverything) {
  Rig rig({.max_buffered_bytes = 2 * kMiB});
  Wire slow(rig, "acme");
  const std::string value(100 * kKiB, 'v');
  slow.Exchange(Request({"SET", "k", value}));
  slow.stream().PauseReceiving(true);
  slow.Exchange(Repeat("GET k\n", 100));
  rig.world.RunFor(kReadPatience / 2);
  slow.stream().PauseReceiving(false);
  EXPECT_TRUE(slow.Take() == Repeat("$102400\r\n" + value + "\r\n", 100));
}

TEST(Limits, UnfinishedRequestsShareOneTenantsAllowance) {
  Rig rig({.max_buffered_bytes = 8 * kMiB});
  const std::string request = Request({"SET", "k", std::string(kMiB + (kMiB / 2), 'v')});
  std::deque<Wire> hoarders;
  std::string refusals;
  for (int i = 0; i < 10; ++i) {
    refusals += hoarders.emplace_back(rig, "acme").Exchange(request.substr(0, request.size() - 5));
  }
  rig.world.RunFor(tenancy::kMemoryPatience);
  EXPECT_THAT(refusals + hoarders.back().Take(), StartsWith("-OOM "));
  EXPECT_LE(rig.server.counters().buffered_bytes, 4 * kMiB);
  EXPECT_EQ(Wire(rig, "other").Exchange(request), "+OK\r\n");
  EXPECT_EQ(hoarders.front().Exchange("vvv\r\n"), "+OK\r\n");
  EXPECT_EQ(hoarders.back().Exchange("vvv\r\nPING\n"), "+PONG\r\n");
}

TEST(Limits, OneTenantAndGuestsLeaveConnectionsForOthers) {
  Rig rig({.max_connections = 8});
  std::deque<Wire> wires;
  for (int i = 0; i < 4; ++i) wires.emplace_back(rig, "acme");
  Wire fifth(rig);
  EXPECT_EQ(fifth.Exchange("AUTH acme secret\n"), "-ERR max number of clients reached\r\n");
  EXPECT_TRUE(fifth.closed());

  for (int i = 0; i < 20; ++i) wires.emplace_back(rig).Take();
  EXPECT_EQ(Wire(rig, "other").Exchange("PING\n"), "+PONG\r\n");
  EXPECT_EQ(wires.front().Exchange("PING\n"), "+PONG\r\n");
  rig.world.RunFor(kLoginTime);
  EXPECT_EQ(rig.server.counters().connections, 4);
}

TEST(Sentinel, LooksForANewPrimaryOnlyWhileSomeoneListens) {
  Rig rig;
  Wire(rig, "acme").Exchange("SUBSCRIBE +switch-master\n");
  const Wire idle(rig, "acme");
  EXPECT_GT(std::exchange(rig.backend.locates, 0), 0);
  rig.world.RunFor(10s);
  EXPECT_EQ(rig.backend.locates, 0);
}

TEST(Drain, AnswersWhatHasArrivedAndThenCloses) {
  Rig rig;
  Wire idle(rig, "acme");
  Wire busy(rig, "acme");
  Wire stalled(rig, "acme");
  stalled.Exchange("MULTI\n");
  rig.acme().delay = 100ms;
  busy.Send("INCR n\nPING\nINCR n\n");
  rig.world.RunFor(10ms);

  rig.world.Run(rig.server.Drain());
  EXPECT_EQ(busy.Take(), ":1\r\n+PONG\r\n:2\r\n");
  Wire late(rig);
  late.Take();
  EXPECT_TRUE(idle.closed() && busy.closed() && stalled.closed() && late.closed());
}

TEST(Client, TellsAnUnknownOutcomeFromARefusalAndClosesOnATimeout) {
  Rig rig;
  Client client(rig.laptop.runtime(), rig.laptop.network(), Rig::kAddress);
  EXPECT_EQ(rig.world.Run(client.LogIn("acme", "wrong", 1s)).error().kind, ErrorKind::kInvalid);
  ASSERT_TRUE(rig.world.Run(client.LogIn("acme", "secret", 1s)));
  for (const ErrorKind kind : {ErrorKind::kUnknown, ErrorKind::kUnavailable}) {
    rig.acme().fault = [kind](const Batch&) { return Fail(kind, "planted"); };
    EXPECT_EQ(rig.world.Run(client.Call({"INCR", "n"}, 1s)).value().outcome_unknown(),
              kind == ErrorKind::kUnknown);
  }
  rig.acme().delay = 2s;
  EXPECT_EQ(rig.world.Run(client.Call({"GET", "n"}, 1s)).error().kind, ErrorKind::kUnknown);
  EXPECT_TRUE(client.closed());
}

}  // namespace
}  // namespace neap::redis
