// Tenants fill the hosts' disks. Nothing may exit, and deleting must be all that it takes.
#include <gmock/gmock.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kDiskBytes = 8 * kMiB;
constexpr std::size_t kValueBytes = 8 * kKiB;

// At Neap's defaults the interval and the memory are far beyond anything that happens here, and one
// slice has all of the data.
class FullDisk : public testing::Test {
 protected:
  explicit FullDisk(std::size_t hosts = 3) : cluster_(hosts) {
    cluster_.Change([](catalog::Database& record) {
      record.settings.interval = 168h;
      record.settings.slice_bytes = kGiB;
    });
    for (std::size_t host = 0; host < 3; ++host) Restart(host, kDiskBytes);
    EXPECT_TRUE(cluster_.Settle());
  }

  void Restart(std::size_t host, std::uint64_t disk_bytes) {
    cluster_.machine(host).Kill();
    cluster_.machine(host).disk().conditions().capacity_bytes = disk_bytes;
    Options options = cluster_.OptionsOf(host);
    options.memory_bytes = 64 * kMiB;
    cluster_.Start(host, options);
  }

  static std::string Key(std::size_t key) { return fmt::format("key-{:05}", key); }
  static std::string Value(std::size_t key) { return fmt::format("{:0{}}", key, kValueBytes); }
  std::string Set(std::size_t key) { return cluster_.Do(0, {"SET", Key(key), Value(key)}); }

  // Whether the write is taken within `patience`. It may be refused only for lack of space.
  bool Insist(std::size_t key, Duration patience) {
    const Duration deadline = cluster_.world().elapsed() + patience;
    for (std::string reply; (reply = Set(key)) != "OK"; cluster_.world().RunFor(100ms)) {
      EXPECT_THAT(reply, HasSubstr("short of disk space"));
      if (cluster_.world().elapsed() > deadline) return false;
    }
    return true;
  }

  std::size_t FillUp() {
    std::size_t keys = 0;
    while (Insist(keys, 10s)) ++keys;
    return keys;
  }

  void ExpectKeys(std::size_t first, std::size_t end, std::size_t step) {
    for (std::size_t key = first; key < end; key += step) {
      ASSERT_EQ(cluster_.Do(0, {"GET", Key(key)}), Value(key));
    }
    for (std::size_t host = 0; host < 3; ++host) EXPECT_TRUE(cluster_.machine(host).running());
  }

  Cluster cluster_;
};

TEST_F(FullDisk, OverwritingALittleDataNeverFillsItForGood) {
  for (std::size_t write = 0; write < 4 * kDiskBytes / kValueBytes; ++write) {
    ASSERT_TRUE(Insist(write % 10, 30s)) << "write " << write;
  }
  ExpectKeys(0, 10, 1);
}

TEST_F(FullDisk, DeletingHalfIsAllThatItTakes) {
  const std::size_t keys = FillUp();
  EXPECT_GT(keys * kValueBytes, kDiskBytes / 3);
  for (std::size_t key = 0; key < keys; key += 2) ASSERT_EQ(cluster_.Do(0, {"DEL", Key(key)}), "1");
  for (std::size_t key = keys; key < keys + (keys / 4); ++key) ASSERT_TRUE(Insist(key, 30s));
  ExpectKeys(1, keys, 2);
  EXPECT_EQ(cluster_.InSync().size(), 3);
}

TEST_F(FullDisk, AFullHostStartsAndPurges) {
  const std::size_t keys = FillUp();
  for (std::size_t host = 0; host < 3; ++host) Restart(host, kDiskBytes);
  ASSERT_TRUE(cluster_.Settle());
  ASSERT_EQ(cluster_.Do(0, {"DEL", Key(7)}), "1");
  cluster_.world().RunFor(100ms);
  cluster_.Change([&](catalog::Database& record) {
    record.settings.purge_before = cluster_.world().WallTime();
  });
  cluster_.world().RunFor(30s);
  EXPECT_THAT(cluster_.Search(Key(7)), testing::IsEmpty());
  ExpectKeys(8, keys, 1);
  EXPECT_EQ(cluster_.InSync().size(), 3);
}

// Its disk has no room for its old files and the new ones together.
class AwayThroughARewrite : public FullDisk, public testing::WithParamInterface<bool> {};

TEST_P(AwayThroughARewrite, AHostThatIsOverHalfFullCatchesUpAndPurges) {
  constexpr std::size_t kKeys = 600;
  cluster_.Change([](catalog::Database& record) { record.settings.slice_bytes = 256 * kKiB; });
  const auto purge = [&] {
    cluster_.world().RunFor(100ms);
    cluster_.Change([&](catalog::Database& record) {
      record.settings.purge_before = cluster_.world().WallTime();
    });
    cluster_.world().RunFor(30s);
  };
  for (std::size_t key = 0; key < kKeys; ++key) {
    ASSERT_TRUE(Insist(key, 10s));
    if (key % 100 == 99) purge();
  }
  sim::Disk& disk = cluster_.machine(2).disk();
  ASSERT_GT(disk.UsedBytes(), kDiskBytes / 2);
  cluster_.machine(2).Kill();
  if (GetParam()) {
    disk.RemoveAll("log/");
    disk.RemoveAll("checkpoints/");
  }
  cluster_.world().RunFor(5s);
  ASSERT_EQ(cluster_.Do(0, {"DEL", Key(7)}), "1");
  purge();
  Restart(2, kDiskBytes);
  cluster_.world().RunFor(30s);
  EXPECT_EQ(cluster_.InSync().size(), 3);
  EXPECT_THAT(cluster_.Search(Key(7)), testing::IsEmpty());
  ExpectKeys(8, kKeys, 1);
}

INSTANTIATE_TEST_SUITE_P(LogLost, AwayThroughARewrite, testing::Bool());

// Another program has taken every byte, and the reserve with them.
class NoFreeBytes : public FullDisk, public testing::WithParamInterface<bool> {};

TEST_P(NoFreeBytes, HostsTakeDeletesAndReclaimThem) {
  constexpr std::size_t kKeys = 400;
  for (std::size_t key = 0; key < kKeys; ++key) ASSERT_TRUE(Insist(key, 10s));
  cluster_.replica(0).primary()->FlushSoon();
  cluster_.world().RunFor(30s);
  for (std::size_t host = 0; host < 3; ++host) {
    sim::Disk& disk = cluster_.machine(host).disk();
    disk.conditions().capacity_bytes = disk.UsedBytes();
    if (GetParam()) Restart(host, disk.UsedBytes());
  }
  cluster_.world().RunFor(2s);
  ASSERT_TRUE(cluster_.Settle());
  EXPECT_THAT(Set(kKeys), HasSubstr("short of disk space"));
  for (std::size_t key = 0; key < kKeys; ++key) {
    if (key % 40 != 0) ASSERT_EQ(cluster_.Do(0, {"DEL", Key(key)}), "1");
  }
  ASSERT_TRUE(Insist(kKeys, 30s));
  ExpectKeys(0, kKeys + 1, 40);
  EXPECT_EQ(cluster_.InSync().size(), 3);
}

INSTANTIATE_TEST_SUITE_P(Restarted, NoFreeBytes, testing::Bool());

TEST_F(FullDisk, ABulkLoadMakesNoHostExit) {
  constexpr std::size_t kLoaders = 16;
  std::vector<Task<bool>> loaders;
  loaders.reserve(kLoaders);
  for (std::size_t loader = 0; loader < kLoaders; ++loader) {
    loaders.push_back([](Cluster& cluster, std::size_t first) -> Task<bool> {
      for (std::size_t key = first; key < first + 200; ++key) {
        const std::string reply = co_await cluster.Send(0, {"SET", Key(key), Value(key)});
        if (reply != "OK") EXPECT_THAT(reply, HasSubstr("short of disk space"));
      }
      co_return true;
    }(cluster_, loader * 200));
  }
  cluster_.world().Run(WhenAll(std::move(loaders)));
  cluster_.world().RunFor(10s);
  EXPECT_EQ(cluster_.Do(0, {"DEL", Key(1)}), "1");
  ExpectKeys(0, 1, 1);
  EXPECT_EQ(cluster_.InSync().size(), 3);
}

// Another program takes every byte that comes free, the ballast's too.
TEST(AFullDisk, ThatLeavesAPrimaryNoRoomKeepsNothingOnTheOtherHosts) {
  Cluster cluster;
  cluster.Fill(0, 20, "value");
  ASSERT_EQ(cluster.Do(0, {"SET", "k", "a-doomed-value"}), "OK");
  cluster.world().RunFor(Cluster::kPurgeBound);
  ASSERT_EQ(cluster.Do(0, {"DEL", "k"}), "1");
  cluster.machine(0).disk().conditions().capacity_bytes = 1;
  cluster.world().RunFor(Cluster::kPurgeBound + 5s);
  for (const std::size_t host : {1, 2}) {
    EXPECT_THAT(cluster.machine(host).disk().Search("a-doomed-value"), testing::IsEmpty());
  }
}

class SpareHosts : public FullDisk {
 protected:
  SpareHosts() : FullDisk(5) { Restart(3, kDiskBytes / 8); }
};

TEST_F(SpareHosts, AReplicaThatDoesNotFitGoesElsewhere) {
  for (std::size_t key = 0; key < 150; ++key) ASSERT_TRUE(Insist(key, 10s));
  cluster_.replica(0).primary()->FlushSoon();
  cluster_.world().RunFor(1s);
  cluster_.Change([](catalog::Database& record) { record.wanted.back() = "host-3"; });
  ASSERT_TRUE(cluster_.Settle());
  EXPECT_THAT(cluster_.InSync(), testing::Not(testing::Contains("host-3")));
  EXPECT_LT(cluster_.machine(3).disk().UsedBytes(), kDiskBytes / 16);
  ExpectKeys(0, 150, 1);
}

TEST_F(SpareHosts, AReplicaThatOutgrowsItsHostIsMoved) {
  for (const std::size_t host : {0, 1}) Restart(host, 8 * kDiskBytes);
  ASSERT_TRUE(cluster_.Settle());
  const std::size_t keys = kDiskBytes / kValueBytes;
  for (std::size_t key = 0; key < keys; ++key) ASSERT_TRUE(Insist(key, 30s));
  EXPECT_THAT(cluster_.InSync(), testing::ElementsAre("host-0", "host-1", "host-4"));
  ExpectKeys(0, keys, 10);
}

}  // namespace
}  // namespace neap::host
