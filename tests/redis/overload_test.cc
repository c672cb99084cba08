// Clients that send more than their database can take. Only a crowd that won't wait is refused.
#include <gmock/gmock.h>

#include <deque>

#include "redis/client.h"
#include "redis/limits.h"
#include "tests/redis/rig.h"

namespace neap::redis {
namespace {

constexpr std::size_t kConnections = 6;
constexpr Duration kBatchTime = 50ms;
constexpr Duration kTick = 5ms;
// Of one connection.
constexpr std::size_t kCapacityPerTick = kTurnCommands * kTick / kBatchTime;

std::string Key(std::size_t connection) { return fmt::format("{:0100}", connection); }

class OverloadTest : public testing::Test {
 protected:
  struct Tally {
    std::size_t in_time = 0;
    std::size_t refused = 0;
    Duration slowest_refusal{};
  };
  struct Offer {
    std::string database = "acme";
    std::size_t per_tick = 3 * kCapacityPerTick;
    Duration length = 6s;
    std::size_t connections = kConnections;
    bool transactions = false;  // Every other count is in one.
  };

  OverloadTest() { rig.acme().delay = kBatchTime; }

  void Start(const Offer& offer, Tally& counted) {
    for (std::size_t i = 0; i < offer.connections; ++i)
      clients.Spawn(Count(offer, Key(++keys), counted));
  }
  void Finish() {
    while (!clients.empty()) rig.world.RunFor(100ms);
  }

  // It sends at a fixed rate, and checks that what was refused has not counted.
  Task<> Count(Offer offer, std::string key, Tally& counted) {
    Client client(runtime, rig.laptop.network(), Rig::kAddress);
    EXPECT_TRUE(co_await client.LogIn(offer.database, "secret", 1s));
    const Uptime began = runtime.Now();
    const std::size_t steps = offer.length / kTick * offer.per_tick;
    const auto due = [&](std::size_t step) {
      return began + static_cast<int>(step / offer.per_tick) * kTick;
    };
    const auto in_block = [&](std::size_t step) { return offer.transactions && step % 2 == 0; };
    const auto send = [&]() -> Task<> {
      for (std::size_t step = 0; step < steps; ++step) {
        if (due(step) > runtime.Now()) co_await io::Sleep(runtime, due(step) - runtime.Now());
        if (in_block(step)) client.Send({"MULTI"});
        client.Send({"INCR", key});
        if (in_block(step)) client.Send({"EXEC"});
      }
    };
    Scope sending;
    sending.Spawn(send());
    std::int64_t count = 0;
    for (std::size_t step = 0; step < steps && !HasFailure(); ++step) {
      if (in_block(step)) {
        EXPECT_EQ((co_await client.Receive(1min)).value().text, "OK");
        EXPECT_EQ((co_await client.Receive(1min)).value().text, "QUEUED");
      }
      const Reply reply = (co_await client.Receive(1min)).value();
      if (reply.text.starts_with("TRYAGAIN")) {
        ++counted.refused;
        counted.slowest_refusal = std::max(counted.slowest_refusal, runtime.Now() - due(step));
        continue;
      }
      EXPECT_EQ((in_block(step) ? reply.items.at(0) : reply).integer, ++count);
      if (runtime.Now() - due(step) <= 1s) ++counted.in_time;
    }
    EXPECT_EQ((co_await client.Call({"INCR", key}, 1min)).value().integer, count + 1);
  }

  // Each connection sends the same pipeline, `block_bytes` at each tick. Returns the replies.
  std::string Pipe(std::size_t block_bytes) {
    std::string commands;
    for (int i = 0; i < 20'000; ++i) commands += fmt::format("SET {:0120} v\r\n", i % 100);
    std::deque<Wire> wires;
    while (wires.size() < kConnections) wires.emplace_back(rig, "acme");
    for (std::size_t at = 0; at < commands.size(); at += block_bytes, rig.world.RunFor(kTick)) {
      for (Wire& wire : wires) wire.Send(commands.substr(at, block_bytes));
    }
    rig.world.RunFor(10s);
    std::string replies;
    for (Wire& wire : wires) replies += wire.Take();
    return replies;
  }

  Rig rig;
  io::Runtime& runtime = rig.laptop.runtime();
  std::size_t keys = 0;
  Tally tally;
  Scope clients;
};

TEST_F(OverloadTest, NineTenthsOfCapacityIsAnsweredInTimeAndALightTenantIsNotRefused) {
  rig.backend.databases["light"].delay = kBatchTime;
  Tally light;
  Start({}, tally);
  Start({.database = "light", .per_tick = 2}, light);
  Finish();
  EXPECT_GE(tally.in_time, kConnections * kCapacityPerTick * (6s / kTick) * 9 / 10);
  EXPECT_LT(tally.slowest_refusal, 1s);
  EXPECT_EQ(light.refused, 0);
  rig.world.RunFor(1s);
  EXPECT_EQ(rig.shares.held_bytes(), 0);
}

TEST_F(OverloadTest, ATransactionIsRefusedWholeOrNotAtAll) {
  Start({.length = 2s, .transactions = true}, tally);
  Finish();
  EXPECT_GT(tally.refused, 0);
}

TEST_F(OverloadTest, DeepPipelinesAreOnlySlowed) {
  // All at once; as `redis-cli --pipe` sends a program's output; and that, cut up by a network.
  for (const std::size_t block_bytes : {4 * kMiB, 16 * kKiB, std::size_t{7} * 1448})
    EXPECT_EQ(Pipe(block_bytes).size(), kConnections * 20'000 * 5) << block_bytes;
}

TEST_F(OverloadTest, SoIsOneConnectionThatNeverWaits) {
  Start({.length = 3s, .connections = 1}, tally);
  Finish();
  EXPECT_EQ(tally.refused, 0);
}

TEST_F(OverloadTest, AStallIsNoOverload) {
  Start({.per_tick = kCapacityPerTick * 7 / 10}, tally);
  for (const Duration stall : {2s, 1s}) {
    rig.world.RunFor(2s);
    rig.acme().delay = stall;
    rig.world.RunFor(stall / 2);
    rig.acme().delay = kBatchTime;
  }
  Finish();
  EXPECT_EQ(tally.refused, 0);
}

TEST_F(OverloadTest, ALightLoadIsNotRefusedHoweverSlowTheHostGets) {
  Start({.per_tick = 1, .length = 4s, .connections = 4}, tally);
  for (Duration delay = 100ms; delay < 2s; delay += delay / 2)
    rig.world.RunFor(rig.acme().delay = delay);
  Finish();
  EXPECT_EQ(tally.refused, 0);
}

}  // namespace
}  // namespace neap::redis
