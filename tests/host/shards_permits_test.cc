// With shards a host has as many permits and connections as with one loop. Bugs 32.102 and 32.103.
#include <gmock/gmock.h>

#include "host/descriptors.h"
#include "host/shards/permits.h"
#include "redis/client.h"
#include "tests/host/sharded.h"

namespace neap::host {
namespace {

using testing::ElementsAre;

TEST(DividePermits, TheBusyShareWhatTheIdleLeave) {
  EXPECT_THAT(DividePermits(32, {false, false, false, false}), ElementsAre(8, 8, 8, 8));
  EXPECT_THAT(DividePermits(32, {false, true, false, false}), ElementsAre(2, 26, 2, 2));
  EXPECT_THAT(DividePermits(32, {true, true, false, true}), ElementsAre(10, 10, 2, 10));
  EXPECT_THAT(DividePermits(4, {true, false, false}), ElementsAre(2, 1, 1));
  EXPECT_THAT(DividePermits(2, {true, false, false}), ElementsAre(1, 1, 1));
}

class ShardsPermits : public Sharded {
 protected:
  // On the database's shard of host 0, `work(Shard&)` begins.
  template <class Work>
  void Begin(DbId id, Work work) {
    const replication::Shards& shards = cluster.host(0).replicas().shards();
    Shard& shard = cluster.host(0).shards().Peek(shards.Of(id));
    cluster.machine(0).Spawn(
        shards.Ask(shards.Of(id), [&shard, work](replication::Replicas&) { return work(shard); }));
  }
  // Counts in `held` the permit that it gets, and keeps that for a minute.
  void Take(DbId id, Semaphore& (*choose)(Shard&)) {
    Begin(id, [this, choose](Shard& shard) -> Task<> {
      const Semaphore::Permit permit = co_await choose(shard).Acquire();
      ++held;
      co_await io::Sleep(shard.replicas().context().runtime, 1min);
    });
  }
  void ClaimHalfOfTheMemoryForJobs(DbId id, Duration length) {
    Begin(id, [this, id, length](Shard& shard) -> Task<> {
      const replication::Context& context = shard.replicas().context();
      engine::HeavyJobs::Claim claim(*context.engines.heavy_jobs, context.runtime, {.tenant = id},
                                     engine::HeavyJobs::kBudgetBytes / 2, [](Duration) {});
      const auto hold = [&]() -> Task<Result<>> {
        co_await claim.Await();
        ++held;
        co_await io::Sleep(context.runtime, 1h);
        co_return {};
      };
      std::ignore = co_await io::WithTimeout(context.runtime, length, hold());
    });
    world.RunFor(10ms);
  }

  std::size_t held = 0;
};

Semaphore& Replays(Shard& shard) { return shard.replicas().context().commons.long_replays; }
Semaphore& Uploads(Shard& shard) { return shard.archivist().shared().uplink.parts; }

TEST_F(ShardsPermits, TogetherTheyHaveTheHosts) {
  for (const auto choose : {Replays, Uploads}) {
    held = 0;
    for (int i = 0; i < 100; ++i) Take(i % 2 == 0 ? kZeta : Cluster::kDb, choose);
    world.RunFor(5s);
    EXPECT_EQ(held, choose(cluster.host(0).shards().main()).permits());
  }
}

TEST_F(ShardsPermits, OneThatIsBusyAloneGetsMost) {
  for (int i = 0; i < 100; ++i) Take(kZeta, Uploads);
  world.RunFor(1s);
  EXPECT_EQ(held, archive::Uplink::kPartsAtOnce - 1);
}

TEST_F(ShardsPermits, JobsOnLargeValuesShareOneBudget) {
  ClaimHalfOfTheMemoryForJobs(Cluster::kDb, 10s);
  ClaimHalfOfTheMemoryForJobs(Cluster::kDb, 1min);
  ClaimHalfOfTheMemoryForJobs(kZeta, 2s);  // It gives up its place in the line.
  ClaimHalfOfTheMemoryForJobs(kZeta, 1min);
  ClaimHalfOfTheMemoryForJobs(kZeta, 1min);
  world.RunFor(5s);
  EXPECT_EQ(held, 2);
  world.RunFor(10s);
  EXPECT_EQ(held, 3);
}

class ShardsConnections : public Sharded {
 protected:
  static constexpr std::uint64_t kOpenFiles = 600;
  static constexpr std::size_t kTotal = ShareOutDescriptors(kOpenFiles).tenants;

  ShardsConnections() {
    Options options = cluster.OptionsOf(0);
    options.open_file_limit = kOpenFiles;
    cluster.machine(0).Kill();
    cluster.Start(0, options);
    world.RunFor(5s);
  }
  // Returns how many were let in, of more than there is room for.
  std::size_t Crowd(const std::string& database, const std::string& password = "secret") {
    std::size_t count = 0;
    for (std::size_t i = 0; i < kTotal; ++i) {
      redis::Client& client =
          clients.emplace_back(outside.runtime(), outside.network(), "host-0:1");
      if (password.empty()) {
        client.Send({"HELLO", "1", "AUTH", database, "none"});
        world.RunFor(1ms);
      } else if (world.Run(client.LogIn(database, password, 5s))) {
        ++count;
      } else {
        clients.pop_back();
      }
    }
    world.RunFor(1s);
    return count;
  }

  std::list<redis::Client> clients;
};

TEST_F(ShardsConnections, OneTenantMayHaveMostAndAnotherStillGetsSome) {
  EXPECT_GT(Crowd("zeta"), kTotal * 2 / 3);
  EXPECT_GT(Crowd("acme"), kTotal / 8);
  EXPECT_LE(clients.size(), kTotal);
  clients.clear();
  world.RunFor(1s);
  EXPECT_GT(Crowd("acme"), kTotal * 2 / 3);
}

TEST_F(ShardsConnections, ThoseThatNeverLogInTakeNoMoreThanAnEqualPart) {
  Crowd("zeta", "");
  EXPECT_EQ(cluster.Report(0).tenants.connections, kTotal / 3);
  EXPECT_GT(Crowd("acme"), kTotal / 3);
}

}  // namespace
}  // namespace neap::host
