// One tenant fills the disks that it shares with others.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/host/unflushed.h"

namespace neap::host {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kDiskBytes = 16 * kMiB;
constexpr std::size_t kValueBytes = 8 * kKiB;

class FilledByOneTenant : public testing::Test {
 protected:
  FilledByOneTenant() {
    KeepWritesUnflushed(cluster, kDiskBytes);
    CreateBeside(cluster, DbId{2}, "middling", {"host-1", "host-2", "host-0"});
    CreateBeside(cluster, DbId{3}, "small", {"host-2", "host-0", "host-1"});
  }

  std::string Add(const std::string& database, std::size_t size_bytes) {
    cluster.Use(database);
    return cluster.Do(0, {"SET", std::to_string(++keys), std::string(size_bytes, 'v')});
  }
  // Returns how many bytes were taken before the refusals had lasted for 10 s.
  std::size_t FillUp(const std::string& database) {
    std::size_t bytes = 0;
    for (int refusals = 0; refusals < 100; ++refusals, world.RunFor(100ms)) {
      for (; Add(database, kValueBytes) == "OK"; world.RunFor(50ms)) {
        bytes += kValueBytes;
        refusals = 0;
      }
    }
    EXPECT_THAT(Add(database, kValueBytes), HasSubstr("short of disk space"));
    return bytes;
  }
  void ExpectToGrow(const std::string& database) {
    for (int write = 0; write < 100; ++write) ASSERT_EQ(Add(database, 100), "OK") << database;
  }
  void Shrink(std::size_t host, std::uint64_t bytes) {
    cluster.machine(host).disk().conditions().capacity_bytes -= bytes;
  }

  Cluster cluster;
  sim::World& world = cluster.world();
  int keys = 0;
};

TEST_F(FilledByOneTenant, TheLargestIsRefusedFirstAndTheSmallestLast) {
  for (int write = 0; write < 400; ++write, world.RunFor(50ms)) {
    ASSERT_EQ(Add("middling", kValueBytes), "OK");
  }
  FillUp("acme");
  ExpectToGrow("middling");
  ExpectToGrow("small");
  EXPECT_LT(FillUp("middling"), kDiskBytes / 16);
  ExpectToGrow("small");
  EXPECT_LT(FillUp("small"), kDiskBytes / 32);

  EXPECT_THAT(Add("acme", 1), HasSubstr("short of disk space"));
  EXPECT_EQ(cluster.Do(0, {"FLUSHALL"}), "OK");
  world.RunFor(30s);
  for (const char* database : {"acme", "middling", "small"}) ExpectToGrow(database);
}

TEST_F(FilledByOneTenant, AFastFloodGetsANeighbourRefused) {
  for (int write = 0; write < 100; ++write, world.RunFor(50ms)) {
    ASSERT_EQ(Add("middling", kValueBytes), "OK");
  }
  int floods_refused = 0;
  int neighbours_refused = 0;
  while (floods_refused < 100) {
    if (Add("acme", 32 * kValueBytes) != "OK") {
      ++floods_refused;
      world.RunFor(100ms);
    }
    if (const std::string reply = Add("middling", 100); reply != "OK") {
      ASSERT_THAT(reply, HasSubstr("short of disk space"));
      ++neighbours_refused;
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(neighbours_refused, 0) << "bug 13.6", "bug 13.6");
}

TEST_F(FilledByOneTenant, ANeighbourThatOnlyOverwritesDoesNotUseUpItsRoom) {
  FillUp("acme");
  cluster.Use("small");
  for (std::size_t write = 0; write < kDiskBytes / 4 / kValueBytes; ++write, world.RunFor(500ms)) {
    ASSERT_EQ(cluster.Do(0, {"SET", std::to_string(write % 4), std::string(kValueBytes, 'v')}),
              "OK")
        << write;
  }
}

// As when a flood has gone far past the point at which it should have stopped.
TEST_F(FilledByOneTenant, ASmallNeighbourHasALittleRoomOnADiskThatIsSpent) {
  FillUp("acme");
  for (std::size_t host = 0; host < 3; ++host) Shrink(host, 2 * kMiB);
  world.RunFor(5s);
  ASSERT_TRUE(cluster.replicas(2).context().condition.disk_spent);
  ExpectToGrow("small");
  EXPECT_THAT(Add("small", kDiskBytes / 128), HasSubstr("short of disk space"));
  EXPECT_LT(FillUp("small") + FillUp("middling"), kDiskBytes / 128);
}

TEST_F(FilledByOneTenant, ABackupsDiskSetsTheCeilingForAPrimaryWithRoom) {
  cluster.machine(2).disk().conditions().capacity_bytes = kGiB;
  FillUp("acme");
  ExpectToGrow("small");
  EXPECT_LT(FillUp("small"), kDiskBytes / 16);
}

}  // namespace
}  // namespace neap::host
