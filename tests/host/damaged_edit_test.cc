// An edit that has not committed, and whose new file has one copy, which is then damaged.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

constexpr Duration kRecovery = 20s;  // "Once faults stop, every database serves within 20 s."

class DamagedEdit : public testing::TestWithParam<std::uint64_t> {};

// Stops where host 0 has logged an edit, and has the only copy of the file that it adds. The
// followers fetched that file, and let it go while the edit was on its way. Returns the file's
// path.
std::string LogAnEditWhoseFileHasOneCopy(Cluster& cluster) {
  sim::World& world = cluster.world();
  cluster.Fill(0, 20, "kept");
  world.RunFor(Cluster::kInterval / 3);
  cluster.Change([](auto& record) { record.settings.interval = 2s; });
  const replication::History& log = cluster.replica(0).store().history();
  std::string path;
  EXPECT_TRUE(world.RunUntil([&] {
    if (log.committed() == log.last().index || !log.at(log.last().index).is_edit) return false;
    const std::vector<FileInfo> files =
        engine::NewFiles(replication::EditOf(log.at(log.last().index)));
    if (files.empty()) return false;
    path = fmt::format("files/{:016x}-{:016x}", static_cast<std::uint64_t>(Cluster::kDb),
                       static_cast<std::uint64_t>(files.front().id));
    return true;
  }));
  for (const std::size_t host : {1, 2}) {
    cluster.machine(0).network().Cut(cluster.machine(host).network());
  }
  world.RunFor(600ms);
  for (const std::size_t host : {1, 2}) {
    EXPECT_THAT(cluster.machine(host).disk().Paths(), testing::Not(testing::Contains(path)));
  }
  return path;
}

void ExpectRecovery(Cluster& cluster) {
  cluster.world().Heal();
  for (const std::size_t host : {0, 1, 2}) cluster.Start(host);
  cluster.world().RunFor(kRecovery);
  ASSERT_EQ(cluster.Do(1, {"SET", "k", "v"}), "OK");
  cluster.ExpectFilled(1, 20, "kept");
}

// Host 0 has the longest log and seems to have the file, so it leads. It inherited the edit, and
// its followers can't take over, because they restarted.
TEST_P(DamagedEdit, IsDroppedThoughAllHaveRestarted) {
  Cluster cluster(3, GetParam());
  const std::string path = LogAnEditWhoseFileHasOneCopy(cluster);
  for (const std::size_t host : {0, 1, 2}) cluster.machine(host).LosePower();
  cluster.machine(0).disk().FlipBit(path, 0);
  ExpectRecovery(cluster);
}

// The same, but a follower has the longest log, and host 0 is the only other witness. The follower
// can't get the file, so host 0's damaged copy must count as one that it lacks.
TEST_P(DamagedEdit, IsDroppedThoughTheOnlyOtherWitnessHasADamagedCopyOfItsFile) {
  Cluster cluster(3, GetParam());
  sim::World& world = cluster.world();
  cluster.machine(2).Kill();
  world.RunFor(3s);
  const std::string path = LogAnEditWhoseFileHasOneCopy(cluster);
  cluster.machine(0).disk().FlipBit(path, 0);
  world.Heal();
  world.RunFor(100ms);

  // One more write reaches the follower's disk, and not the primary's.
  cluster.machine(0).disk().Stall(1s);
  Scope writing;
  writing.Spawn([](Task<std::string> send) -> Task<> {
    co_await send;
  }(cluster.Send(0, {"SET", "unconfirmed", "v"})));
  world.RunFor(100ms);
  for (const std::size_t host : {0, 1}) cluster.machine(host).LosePower();
  world.RunFor(1s);
  ExpectRecovery(cluster);
}

TEST_P(DamagedEdit, IsDroppedIfItsFileCanNeverBeReadAndBothFollowersLackIt) {
  Cluster cluster(3, GetParam());
  const std::string path = LogAnEditWhoseFileHasOneCopy(cluster);
  for (const std::size_t host : {0, 1, 2}) cluster.machine(host).LosePower();
  cluster.machine(0).disk().conditions().failing_paths = path;
  cluster.machine(0).disk().conditions().read_error_chance = 1;
  for (const std::size_t host : {0, 1, 2}) {
    cluster.machine(host).network().HealAll();
    cluster.Start(host);
  }
  cluster.world().RunFor(kRecovery);
  ASSERT_EQ(cluster.Do(1, {"SET", "k", "v"}), "OK");
  cluster.ExpectFilled(1, 20, "kept");
}

// The one follower that lacks the file might have gone back in time, and the read might yet
// succeed.
TEST_P(DamagedEdit, IsKeptIfItsFileOnlyFailsToBeReadAndOneFollowerLacksIt) {
  Cluster cluster(3, GetParam());
  sim::World& world = cluster.world();
  const std::string path = LogAnEditWhoseFileHasOneCopy(cluster);
  for (const std::size_t host : {0, 1, 2}) cluster.machine(host).LosePower();
  world.Heal();
  sim::Disk::Conditions& conditions = cluster.machine(0).disk().conditions();
  conditions.failing_paths = path;
  conditions.read_error_chance = 1;
  for (const std::size_t host : {0, 1}) cluster.Start(host);
  world.RunFor(kRecovery);
  EXPECT_TRUE(cluster.replica(0).store().FirstLostEdit());

  conditions.read_error_chance = 0;
  world.RunFor(kRecovery);
  ASSERT_EQ(cluster.Do(1, {"SET", "k", "v"}), "OK");
  cluster.ExpectFilled(1, 20, "kept");
}

// Version 0.5 would have acknowledged the write that follows it.
TEST_P(DamagedEdit, IsKeptWithTheWritesAfterItByADatabaseThatHadOneReplica) {
  Cluster cluster(3, GetParam());
  sim::World& world = cluster.world();
  const std::string path = LogAnEditWhoseFileHasOneCopy(cluster);
  const replication::Store& store = cluster.replica(0).store();
  Scope writing;
  writing.Spawn([](Task<std::string> send) -> Task<> {
    co_await send;
  }(cluster.Send(0, {"SET", "later", "v"})));
  world.RunFor(50ms);
  ASSERT_TRUE(store.history().at(store.history().last().index).has_writes());
  for (const std::size_t host : {0, 1, 2}) cluster.machine(host).LosePower();
  for (const std::size_t host : {1, 2}) cluster.machine(host).disk().Restore({});
  cluster.Change([](auto& record) { record.wanted = record.config.in_sync = {"host-0"}; });
  // One flipped bit would be mended.
  for (std::size_t at = 0; at < 64; ++at) cluster.machine(0).disk().FlipBit(path, at, at % 8);
  world.Heal();
  for (const std::size_t host : {0, 1, 2}) cluster.Start(host);
  world.RunFor(kRecovery);
  EXPECT_EQ(cluster.Do(0, {"GET", "later"}), "v");
}

INSTANTIATE_TEST_SUITE_P(Seeds, DamagedEdit, testing::Range<std::uint64_t>(1, 6));

}  // namespace
}  // namespace neap::host
