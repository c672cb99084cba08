#include "admin/usage.h"

#include <gmock/gmock.h>

#include "base/checksum.h"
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
  std::vector<std::size_t> Holders() {
    std::vector<std::size_t> holders;
    for (std::size_t host = 0; host < Rig::kHosts; ++host) {
      const auto is_sheet = [](const std::string& path) { return path.starts_with("usage/"); };
      if (std::ranges::any_of(rig.machine(host).disk().Paths(), is_sheet)) holders.push_back(host);
    }
    return holders;
  }
  void Wipe(std::size_t host) {
    rig.machine(host).Kill();
    sim::Disk::Image image = rig.machine(host).disk().TakeImage();
    std::erase_if(image.files, [](const auto& file) { return file.first.starts_with("usage/"); });
    std::erase_if(image.folders, [](const auto& folder) { return folder.starts_with("usage"); });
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
    world.RunFor(host::SheetCopies::kRepairPause + (2 * UsageRecorder::kPeriod));
    Wipe(host);
  }
  ASSERT_TRUE(rig.Settle());
  EXPECT_EQ(Sum().requests, 100);
}

// Bug 30.152.
TEST_F(Usage, AnEmptyDiskFetchesItsSheetsAtOnce) {
  for (std::size_t host = 0; host < Rig::kHosts; ++host) Read(host, 20);
  world.RunFor(3 * UsageRecorder::kPeriod);
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    Wipe(host);
    world.RunFor(3s);
  }
  EXPECT_EQ(Sum().requests, 100);
}

// Bug 30.151.
TEST_F(Usage, HasLeftAHostOnceThatIsRemoved) {
  for (const std::size_t host : {3, 4}) Read(host, 20);
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  for (const std::size_t host : {3, 4}) {
    rig.Must(RemoveNode(rig.admin(), rig.machine(host).name()));
    rig.machine(host).LosePower();
  }
  for (const std::size_t host : {0, 1, 2}) rig.machine(host).LosePower();
  rig.Start(0);
  world.RunFor(500ms);
  EXPECT_EQ(Sum().requests, 40);
}

TEST_F(Usage, AHostThatStaysAwayIsReplaced) {
  Read(4, 20);
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  world.RunFor(3 * UsageRecorder::kPeriod);
  ASSERT_EQ(Holders().size(), 3);
  rig.machine(4).LosePower();
  world.RunFor(rig.admin().directory().settings().replace_after + 3min);
  EXPECT_EQ(Holders().size(), 4);
}

TEST_F(Usage, ABillThatLacksASheetFails) {
  Read(4, 20);
  world.RunFor(3 * UsageRecorder::kPeriod);
  EXPECT_TRUE(rig.Must(SumUsage(rig.admin(), 0, UINT64_MAX)).checked);
  for (std::size_t host = 0; host < Rig::kHosts; ++host) Wipe(host);
  ASSERT_TRUE(rig.Settle());
  const Result<FleetUsage> bill = world.Run(SumUsage(rig.admin(), 0, UINT64_MAX));
  ASSERT_FALSE(bill);
  EXPECT_THAT(bill.error().message, testing::HasSubstr("is lost"));
  const host::Day today = host::DayOf(world.WallTime());
  EXPECT_THAT(rig.Must(SumUsage(rig.admin(), 0, UINT64_MAX, /*accept_loss=*/true)).lost_days,
              testing::ElementsAre(today));
  EXPECT_EQ(Sum(today + 1).requests, 0);
}

// Bug 30.150.
TEST(SheetRing, SpreadsCopiesOverZonesAndThenMachines) {
  for (const std::size_t zones : {0, 1, 2, 3}) {
    std::map<NodeName, catalog::Node> nodes;
    for (std::size_t i = 0; i < 36; ++i) {
      const NodeName name = fmt::format("host-{}", i);
      nodes[name] = {.name = name,
                     .zone = zones == 0 ? "" : std::to_string(i % zones),
                     .peer = fmt::format("machine-{}:{}", i % 6, i)};
    }
    const host::SheetRing ring(nodes);
    for (const auto& [author, node] : nodes) {
      std::set<std::string> in_zones;
      std::set<std::string> on_machines;
      for (const NodeName& keeper : ring.KeepersOf(Checksum(author))) {
        in_zones.insert(nodes[keeper].zone);
        on_machines.insert(catalog::MachineOf(nodes[keeper]));
        EXPECT_TRUE(keeper == author || ring.PartnersOf(keeper).contains(author));
      }
      EXPECT_EQ(in_zones.size(), std::max<std::size_t>(zones, 1));
      EXPECT_EQ(on_machines.size(), 3);
    }
  }
}

TEST(SheetList, HasTheLatestVersionsOfTheLatestDays) {
  const host::SheetList list({{7, 1, 1, 1}, {9, 1, 1, 2}, {8, 2, 1, 1}, {9, 1, 1, 1}, {8, 1, 1, 1}},
                             /*days=*/2);
  EXPECT_EQ(list.ids(), (std::vector<host::SheetId>{{8, 1, 1, 1}, {8, 2, 1, 1}, {9, 1, 1, 2}}));
  EXPECT_FALSE(list.Lacks({7, 1, 1, 1}));
  EXPECT_FALSE(list.Lacks({9, 1, 1, 1}));
  EXPECT_TRUE(list.Lacks({9, 1, 1, 3}));
  EXPECT_TRUE(list.Lacks({8, 3, 1, 1}));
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
  EXPECT_EQ(rig.Must(SumUsage(rig.admin(), 0, UINT64_MAX, /*accept_loss=*/true)).lost_days.size(),
            1);
}

// Bug 31.145.
TEST_F(Usage, ADamagedCopyIsMendedThoughNobodyAsksForTheBill) {
  Read(0, 20);
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  world.RunFor(3 * UsageRecorder::kPeriod);
  for (const std::size_t host : Holders()) {
    sim::Disk& disk = rig.machine(host).disk();
    for (const std::string& path : disk.Paths()) {
      if (path.starts_with("usage/")) disk.FlipBit(path, 40);
    }
    world.RunFor(host::SheetCopies::kRepairPause + UsageRecorder::kPeriod);
  }
  EXPECT_EQ(Sum().requests, 20);
}

// Bug 31.144.
TEST_F(Usage, AFormerKeepersOldVersionDoesNotPassForTheWhole) {
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  std::vector<Created> created;
  rig.Must(CreateDatabases(rig.admin(), {.names = {"shop"}, .password = "secret"}, created));
  rig.Use("shop");
  Read(4, 20);
  world.RunFor(3 * UsageRecorder::kPeriod);
  const NodeName former = host::SheetRing(rig.admin().nodes()).KeepersOf(Checksum("host-4")).back();
  rig.Must(Drain(rig.admin(), former));
  world.RunFor(2 * UsageRecorder::kPeriod);
  Read(4, 20);
  world.RunFor(3 * UsageRecorder::kPeriod);
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    if (rig.machine(host).name() != former) Wipe(host);
  }
  world.RunFor(5s);
  const Result<FleetUsage> bill = world.Run(SumUsage(rig.admin(), 0, UINT64_MAX));
  ASSERT_FALSE(bill);
  EXPECT_THAT(bill.error().message, testing::HasSubstr("is lost"));
}

// Bug 31.146.
TEST_F(Usage, IsCopiedFromAHostThatCannotHandItOver) {
  Read(4, 20);
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  world.RunFor(3 * UsageRecorder::kPeriod);
  for (std::size_t host = 0; host < 4; ++host) Wipe(host);
  world.RunFor(500ms);  // Before they would fetch it.
  rig.Must(CheckUsageHasLeft(rig.admin(), "host-4", "0.6.0"));
  rig.machine(4).LosePower();
  EXPECT_EQ(Sum().requests, 20);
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
