// Jobs that take a good part of the interval.
#include <gmock/gmock.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

TEST(Handover, RewritesFinishThoughTheRoleMovesMoreOftenThanOneTakes) {
  Cluster cluster;
  cluster.Change([](catalog::Database& record) { record.settings.slice_bytes = kMiB; });
  cluster.Fill(0, 300, "kept");
  ASSERT_EQ(cluster.Do(0, {"SET", "doomed", "a-doomed-value"}), "OK");
  cluster.world().RunFor(Cluster::kInterval / 2);
  cluster.worker().Kill();
  const pool::Worker& worker = cluster.StartWorker(/*rate=*/12 * kKiB);
  ASSERT_EQ(cluster.Do(0, {"DEL", "doomed"}), "1");

  for (int round = 0; round < 20; ++round) {
    cluster.Change([](catalog::Database& record) {
      std::ranges::rotate(record.wanted, std::ranges::find(record.wanted, record.config.primary));
      std::ranges::rotate(record.wanted, record.wanted.begin() + 1);
    });
    cluster.world().RunFor(2s);
    ASSERT_EQ(cluster.Do(0, {"INCR", "n"}), std::to_string(round + 1));
  }
  EXPECT_THAT(cluster.Search("a-doomed-value"), testing::IsEmpty());
  EXPECT_GT(cluster.Record().config.epoch, 8);
  EXPECT_EQ(worker.stats().jobs_failed, 0);
}

}  // namespace
}  // namespace neap::host
