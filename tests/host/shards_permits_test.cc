// Shards give a host no more permits than it has with one loop. Bug 32.102.
#include <gmock/gmock.h>

#include "host/shards/permits.h"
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

}  // namespace
}  // namespace neap::host
