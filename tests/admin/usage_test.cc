#include "admin/usage.h"

#include <gmock/gmock.h>

#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using host::UsageRecorder;

class Usage : public testing::Test {
 protected:
  void Read(std::size_t host, int times) {
    while (times-- > 0) rig.Do(host, {"GET", "k"});
  }
  tenancy::BilledUsage Sum(host::Day first = 0, host::Day end = UINT64_MAX) {
    const FleetUsage usage = rig.Must(SumUsage(rig.admin(), first, end));
    return usage.rows.empty() ? tenancy::BilledUsage() : usage.rows.front().usage;
  }
  void Wipe(std::size_t host) {
    rig.machine(host).Kill();
    sim::Disk::Image image = rig.machine(host).disk().TakeImage();
    std::erase_if(image.files, [](const auto& file) { return file.first.starts_with("usage/"); });
    rig.machine(host).disk().Restore(image);
    rig.Start(host);
  }

  Rig rig;
  sim::World& world = rig.world();
};

TEST_F(Usage, CountsEachRequestOnceWhereverItCameIn) {
  for (std::size_t host = 0; host < Rig::kHosts; ++host) Read(host, 20);
  EXPECT_EQ(Sum().requests, 100);
  EXPECT_EQ(Sum().sent_bytes, 100 * std::string_view("+OK\r\n$-1\r\n").size());
  world.RunFor(5min);
  Read(4, 2);
  EXPECT_EQ(Sum().requests, 102);
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  EXPECT_EQ(Sum().requests, 102);
}

TEST_F(Usage, APowerLossTakesOnlyTheLastMoments) {
  Read(3, 20);
  world.RunFor(UsageRecorder::kPeriod + 1s);
  EXPECT_EQ(rig.host(3).busiest().rows.at(0).name, "acme");
  rig.RestartEverything();
  ASSERT_TRUE(rig.Settle());
  Read(3, 10);
  EXPECT_EQ(Sum().requests, 30);
}

TEST_F(Usage, AnOrderlyStopTakesNothing) {
  Read(3, 20);
  world.Run(rig.host(3).HandOver());
  rig.machine(3).Kill();
  EXPECT_EQ(Sum().requests, 20);
}

TEST_F(Usage, IsWholeWithTwoHostsDownAndRefusedWithThree) {
  for (std::size_t host = 0; host < Rig::kHosts; ++host) Read(host, 20);
  world.RunFor(UsageRecorder::kPeriod + 1s);
  rig.machine(0).Kill();
  rig.machine(3).Kill();
  EXPECT_EQ(Sum().requests, 100);
  rig.machine(4).Kill();
  EXPECT_FALSE(world.Run(SumUsage(rig.admin(), 0, UINT64_MAX)));
}

TEST_F(Usage, OutlastsTheLossOfEveryCopyInTurn) {
  for (std::size_t host = 0; host < Rig::kHosts; ++host) Read(host, 20);
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    world.RunFor(UsageRecorder::kRepairPause + (2 * UsageRecorder::kPeriod));
    Wipe(host);
  }
  ASSERT_TRUE(rig.Settle());
  EXPECT_EQ(Sum().requests, 100);
}

TEST_F(Usage, ADamagedCopyIsPassedOverAndNoSoundOneIsAnError) {
  Read(0, 20);
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  const auto flip = [this](std::size_t host) {
    sim::Disk& disk = rig.machine(host).disk();
    for (const std::string& path : disk.Paths()) {
      if (path.starts_with("usage/")) disk.FlipBit(path, 40);
    }
  };
  for (std::size_t host = Rig::kHosts; host-- > 0; flip(host)) {
    ASSERT_EQ(Sum().requests, 20);
    world.RunFor(1s);
  }
  for (int tries = 0; tries < 2; ++tries)
    EXPECT_FALSE(world.Run(SumUsage(rig.admin(), 0, UINT64_MAX)));
}

TEST_F(Usage, StorageIsCountedOnceThroughFailoversAndPauses) {
  rig.Fill(0, Rig::kKeys, "a tenant's secret");
  world.RunFor(3 * Rig::kInterval);
  const auto bytes = static_cast<double>(host::FileBytes(rig.replica(0)));
  const tenancy::BilledUsage before = Sum();
  const Duration began = world.elapsed();
  world.RunFor(2min);
  rig.machine(0).runtime().Pause();
  world.RunFor(4min);
  rig.machine(0).runtime().Resume();
  world.RunFor(4min);
  const tenancy::BilledUsage after = Sum();
  const double hours = ToSeconds(world.elapsed() - began) / 3600;
  const double counted_hours = (after.stored_byte_hours - before.stored_byte_hours) / bytes;
  EXPECT_LE(counted_hours, hours);
  EXPECT_GE(counted_hours, hours - (2.0 / 60));  // The role went, and came back.
  EXPECT_NEAR(static_cast<double>(after.pool_bytes - before.pool_bytes) / bytes, 30, 3);
  EXPECT_THAT(rig.Search("key-1"), testing::Each(testing::Not(testing::HasSubstr("usage/"))));
}

TEST_F(Usage, EachDayHasItsOwn) {
  const host::Day first = host::DayOf(world.WallTime());
  Read(4, 2);
  ASSERT_EQ(Sum().requests, 2);
  rig.machine(4).runtime().SetClockError(24h);
  Read(4, 4);
  ASSERT_EQ(Sum().requests, 6);
  rig.machine(4).runtime().SetClockError(0h);
  Read(4, 8);
  EXPECT_EQ(Sum(first, first + 1).requests, 10);
  EXPECT_EQ(Sum(first + 1).requests, 4);
}

TEST_F(Usage, TopNamesTheTenantThatFloods) {
  std::vector<Created> created;
  rig.Must(CreateDatabases(rig.admin(), {.names = {"flood"}, .password = "secret"}, created));
  Read(0, 100);
  rig.Use("flood");
  for (const std::size_t host : {3, 4}) {
    rig.desk().Spawn([](Rig& in, std::size_t to) -> Task<> {
      for (const std::vector<std::string> command = {"INCR", "n"};;) co_await in.Send(to, command);
    }(rig, host));
  }
  const Top top = rig.Must(WatchTop(rig.admin(), 1s, 5));
  ASSERT_EQ(top.databases.size(), 1);
  const auto& [name, connections, traffic] = top.databases.front();
  EXPECT_EQ(name, "flood");
  EXPECT_NEAR(traffic.requests, std::stod(rig.Do(0, {"GET", "n"})), traffic.requests * 0.1);
  EXPECT_FALSE(Percentile(traffic.read_times, 0.99));
  EXPECT_THAT(Percentile(traffic.write_times, 0.99), testing::Optional(testing::Lt(100ms)));
  EXPECT_EQ(top.hosts.size(), Rig::kHosts);
  rig.desk().Kill();
}

}  // namespace
}  // namespace neap::admin
