// No reply rests on the clock of a machine that may have been paused with it.
#include <gmock/gmock.h>

#include <list>

#include <deque>

#include "redis/client.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::AnyOf;
using testing::HasSubstr;

constexpr Duration kLimit = 15s;

class ConfirmedReads : public testing::TestWithParam<Format> {
 protected:
  ConfirmedReads() {
    for (const std::size_t host : {0, 1, 2}) cluster.machine(host).runtime().set_format(GetParam());
    NEAP_CHECK(world.Run(client.LogIn("acme", "secret", kLimit)));
    EXPECT_EQ(cluster.Do(0, {"SET", "k", "old"}), "OK");
    EXPECT_EQ(cluster.Do(0, {"GET", "k"}), "old");
  }

  // The primary is paused, and another takes over and acknowledges `write`.
  void DeposeFor(const std::vector<std::string>& write) {
    primary.PauseWithClocks(/*wall_too=*/true);
    cluster.CutOff(0);
    while (cluster.Do(1, {"PING"}) != "PONG" || cluster.Do(1, {"GET", "k"}) != "old") {
    }
    ASSERT_THAT(cluster.Do(1, write), AnyOf("OK", "1"));
  }
  redis::Reply WakeAndAnswer() {
    world.RunFor(10ms);
    primary.Resume();
    return world.Run(client.Receive(kLimit)).value();
  }
  void SetLatencyOfFollowers(Duration latency) {
    for (const std::size_t host : {1, 2}) {
      cluster.machine(host).network().conditions().latency = {latency, latency};
    }
  }
  Duration TimeARead() {
    const Duration asked = world.elapsed();
    EXPECT_EQ(cluster.Do(0, {"GET", "k"}), "old");
    return world.elapsed() - asked;
  }

  Cluster cluster;
  sim::World& world = cluster.world();
  sim::Runtime& primary = cluster.machine(0).runtime();
  sim::Machine& outside = world.AddMachine("reader");
  redis::Client client{outside.runtime(), outside.network(), "host-0:1"};
};

INSTANTIATE_TEST_SUITE_P(Formats, ConfirmedReads,
                         testing::Values(kOldestLiveFormat, kNewestFormat));

TEST_P(ConfirmedReads, APrimaryWhoseClocksStoodStillServesNoOldValue) {
  DeposeFor({"SET", "k", "new"});
  client.Send({"GET", "k"});
  EXPECT_THAT(WakeAndAnswer().text, HasSubstr("TRYAGAIN"));
}

TEST_P(ConfirmedReads, NorDoesItsScript) {
  constexpr const char* kScript = "return redis.call('GET', KEYS[1])";
  // Its first two runs store it.
  for (int run = 0; run < 2; ++run) ASSERT_EQ(cluster.Do(0, {"EVAL", kScript, "1", "k"}), "old");
  DeposeFor({"SET", "k", "new"});
  client.Send({"EVAL", kScript, "1", "k"});
  EXPECT_THAT(WakeAndAnswer().text, HasSubstr("TRYAGAIN"));
}

TEST_P(ConfirmedReads, NorDoesAConditionFailOnOne) {
  DeposeFor({"DEL", "k"});
  client.Send({"SETNX", "k", "mine"});
  EXPECT_THAT(WakeAndAnswer().text, HasSubstr("TRYAGAIN"));
}

TEST_P(ConfirmedReads, NorIsAWriteRefusedForAQuotaThatHasBeenFreed) {
  cluster.Change([](catalog::Database& record) { record.settings.max_bytes = kMiB; });
  std::string value(50'000, 0);
  for (char& byte : value) byte = static_cast<char>(world.random().Next());
  for (int key = 0; cluster.Do(0, {"SET", std::to_string(key), value}) == "OK"; ++key) {
    ASSERT_LT(key, 1000);
  }
  world.RunFor(1s);
  DeposeFor({"FLUSHALL"});
  client.Send({"SET", "n", value});
  EXPECT_THAT(WakeAndAnswer().text, HasSubstr("TRYAGAIN"));
}

TEST_P(ConfirmedReads, NorIsABlockedClientToldThatNothingCame) {
  client.Send({"BLPOP", "queue", "0.1"});
  world.RunFor(80ms);
  DeposeFor({"RPUSH", "queue", "job"});
  EXPECT_THAT(WakeAndAnswer().text, HasSubstr("TRYAGAIN"));
}

// The pause is too short for it to be deposed.
TEST_P(ConfirmedReads, AKeyThatExpiredWhileTheClocksStoodStillIsNotServed) {
  ASSERT_EQ(cluster.Do(0, {"PEXPIRE", "k", "300"}), "1");
  primary.PauseWithClocks(/*wall_too=*/true);
  world.RunFor(700ms);
  client.Send({"GET", "k"});
  EXPECT_EQ(WakeAndAnswer().text, "");
}

TEST_P(ConfirmedReads, NorIsALockGrantedThatHasExpiredAlready) {
  primary.PauseWithClocks(/*wall_too=*/true);
  world.RunFor(700ms);
  client.Send({"SET", "lock", "mine", "PX", "500"});
  const std::string told = WakeAndAnswer().text;
  if (told == "OK") {
    world.RunFor(320ms);  // For the next heartbeat.
    EXPECT_EQ(cluster.Do(0, {"GET", "lock"}), "mine");
  } else {
    EXPECT_THAT(told, HasSubstr("outcome unknown"));
  }
}

TEST_P(ConfirmedReads, APauseWithClocksThatRunOnFailsNoWrite) {
  primary.Pause();
  world.RunFor(700ms);
  client.Send({"SET", "lock", "mine", "PX", "500"});
  EXPECT_EQ(WakeAndAnswer().text, "OK");
}

TEST_P(ConfirmedReads, ManyShareAFewHeartbeatsAndWaitOneRoundTrip) {
  constexpr std::size_t kReaders = 200;
  std::list<redis::Client> readers;
  for (std::size_t i = 0; i < kReaders; ++i) {
    readers.emplace_back(outside.runtime(), outside.network(), "host-0:1");
    ASSERT_TRUE(world.Run(readers.back().LogIn("acme", "secret", kLimit)));
  }
  SetLatencyOfFollowers(10ms);
  const replication::Beat& beats = cluster.replicas(0).context().commons.last_beat;
  const replication::Beat before = beats;
  const Duration asked = world.elapsed();
  for (redis::Client& reader : readers) reader.Send({"GET", "k"});
  for (redis::Client& reader : readers) ASSERT_EQ(world.Run(reader.Receive(kLimit))->text, "old");
  EXPECT_LT(beats - before, kReaders / 10);
  EXPECT_GT(world.elapsed() - asked, 10ms);
  EXPECT_LT(world.elapsed() - asked, 15ms);
}

// With many heartbeats under way on a distant link, the next leaves well after its write.
TEST(Confirmations, AMoveWaitsForThoseOfWritesThatHaveCommitted) {
  Cluster cluster;
  sim::World& world = cluster.world();
  sim::Machine& outside = world.AddMachine("writers");
  std::deque<redis::Client> clients;
  for (int i = 0; i < 700; ++i) {
    clients.emplace_back(outside.runtime(), outside.network(), "host-0:1");
    ASSERT_TRUE(world.Run(clients.back().LogIn("acme", "secret", kLimit)));
  }
  for (const std::size_t host : {0, 1, 2}) {
    sim::Machine& machine = cluster.machine(host);
    machine.disk().conditions().sync_latency = {1us, 1us};
    machine.disk().conditions().latency = {1us, 1us};
    machine.consensus().conditions().latency = {1us, 1us};
    const Duration latency = host == 0 ? Duration(1us) : Duration(75ms);
    machine.network().conditions().latency = {latency, latency};
  }
  world.RunFor(1min);
  cluster.Change([](catalog::Database& record) { std::swap(record.wanted[0], record.wanted[1]); });
  for (int key = 0; redis::Client & client : clients) {
    world.RunFor(250us);
    client.Send({"SET", std::to_string(key++), "v"});
  }
  for (redis::Client& client : clients) {
    EXPECT_EQ(world.Run(client.Receive(kLimit)).value().text, "OK");
  }
  world.RunFor(100ms);
  EXPECT_EQ(cluster.Record().config.primary, "host-1");
}

TEST_P(ConfirmedReads, ByLeaseTheyWaitForNone) {
  Options options = cluster.OptionsOf(0);
  options.reads_by_lease = true;
  cluster.machine(0).Kill();
  cluster.Start(0, options);
  ASSERT_TRUE(cluster.Settle());
  SetLatencyOfFollowers(20ms);
  TimeARead();
  for (int read = 0; read < 10; ++read) {
    world.RunFor(130ms);
    EXPECT_LT(TimeARead(), 10ms);
  }
}

}  // namespace
}  // namespace neap::host
