#include "control/placement.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <cmath>
#include <ctime>
#include <numbers>

namespace neap::control {
namespace {

class PlacementTest : public testing::Test {
 protected:
  // Zones go round in turn, and `per_machine` hosts in a row share an address.
  void AddHosts(std::size_t count, std::size_t zones, std::size_t per_machine = 1) {
    for (std::size_t i = nodes.size(), end = i + count; i < end; ++i) {
      const NodeName name = fmt::format("host-{}", i);
      nodes[name] = {.name = name,
                     .zone = zones == 0 ? "" : fmt::format("zone-{}", i % zones),
                     .peer = fmt::format("machine-{}:{}", i / per_machine, i)};
    }
    map.SetNodes(nodes);
  }

  void AddDatabases(std::size_t count) {
    for (std::size_t i = 0; i < count; ++i)
      Put(DbId{random.Next()}, PlaceNew(map, 3, random).value());
  }

  void Put(DbId id, const HostList& hosts, bool pinned = false) {
    map.Set({.id = id,
             .wanted = map.Names(hosts),
             .config = {.in_sync = map.Names(hosts)},
             .pinned = pinned});
  }

  void GiveLogNormalSizes(double sigma, double median = kGiB, double most = 1e18) {
    for (const auto& [id, database] : map.databases()) {
      const double normal = std::sqrt(-2 * std::log(1 - random.Fraction())) *
                            std::cos(2 * std::numbers::pi * random.Fraction());
      const auto bytes =
          static_cast<std::uint64_t>(std::min(median * std::exp(sigma * normal), most));
      map.SetUsage(map.hosts()[database.wanted[0]].name, {.replicas = {{id, bytes}}});
    }
  }

  // Returns the number of replicas copied.
  std::size_t BalanceToTheEnd() {
    std::size_t copied = 0;
    for (bool moved = true; std::exchange(moved, false);) {
      for (const auto& [id, database] : map.databases()) {
        if (const auto better = PlaceBetter(map, id)) {
          copied += std::ranges::is_permutation(*better, database.wanted) ? 0 : 1;
          Put(id, *better, database.pinned);
          moved = true;
        }
      }
    }
    return copied;
  }

  // The least and the most that a host has, over the mean.
  template <class Measure>
  std::pair<double, double> Spread(Measure measure) const {
    std::vector<double> values;
    double mean = 0;
    for (const auto& host : map.hosts()) {
      values.push_back(static_cast<double>(std::invoke(measure, host)));
      mean += values.back() / static_cast<double>(map.hosts().size());
    }
    return {std::ranges::min(values) / mean, std::ranges::max(values) / mean};
  }
  static auto Within(double share) {
    return testing::Pair(testing::Ge(1 - share), testing::Le(1 + share));
  }
  static std::size_t Replicas(const FleetMap::Host& host) { return host.databases.size(); }

  [[nodiscard]] std::size_t MostPeers() const {
    std::size_t most = 0;
    for (const auto& host : map.hosts()) most = std::max(most, host.peers.size());
    return most;
  }

  [[nodiscard]] std::size_t CountSharing(std::uint32_t FleetMap::Host::* label) const {
    return std::ranges::count_if(map.databases(), [&](const auto& entry) {
      std::set<std::uint32_t> labels;
      for (const HostIndex host : entry.second.wanted) labels.insert(map.hosts()[host].*label);
      return labels.size() < entry.second.wanted.size();
    });
  }

  Random random{1};
  std::map<NodeName, catalog::Node> nodes;
  FleetMap map;
};

TEST_F(PlacementTest, HarborIsEvenAcrossZonesWithFewPeers) {
  AddHosts(1200, 3, 5);
  AddDatabases(24'000);
  EXPECT_EQ(CountSharing(&FleetMap::Host::zone), 0);
  EXPECT_EQ(CountSharing(&FleetMap::Host::machine), 0);
  EXPECT_LE(MostPeers(), kMostPeers);
  EXPECT_THAT(Spread(Replicas), Within(0.1));
  EXPECT_THAT(Spread(&FleetMap::Host::primaries), Within(0.15));
}

// journal/repair.md works out the time from the properties that this records.
TEST_F(PlacementTest, ALostHostOfTenTerabytesIsRebuiltByDozensAtOnce) {
  constexpr std::uint64_t kLargest = 256 * kGiB;
  AddHosts(1200, 3, 1);
  AddDatabases(24'000);
  GiveLogNormalSizes(1, 150 * kGiB, kLargest);
  for (HostIndex lost = 0; lost < 10; ++lost) {
    map.SetUp(map.hosts()[lost].name, false);
    const std::uint64_t lost_bytes = map.hosts()[lost].bytes;
    Arrivals received;
    Arrivals sent;
    for (const DbId id : std::set(map.hosts()[lost].databases)) {
      const HostList hosts = PlaceWithout(map, id, lost, received).value();
      const std::uint64_t bytes = map.databases().at(id).bytes;
      received[hosts.back()] += bytes;
      for (const HostIndex source : {hosts[0], hosts[1]}) sent[source] += bytes / 2;
      Put(id, hosts);
    }
    const auto most = [](const Arrivals& bytes) {
      return std::ranges::max(bytes, {}, &Arrivals::value_type::second).second;
    };
    EXPECT_GE(received.size(), 45);
    EXPECT_LE(most(received), kLargest + (32 * kGiB));
    RecordProperty(
        map.hosts()[lost].name,
        fmt::format("{} GiB; {} receive up to {} GiB; {} send up to {} GiB", lost_bytes / kGiB,
                    received.size(), most(received) / kGiB, sent.size(), most(sent) / kGiB));
  }
  EXPECT_EQ(CountSharing(&FleetMap::Host::zone), 0);
  EXPECT_LE(MostPeers(), 2 * kUsualPeers);
}

TEST_F(PlacementTest, NeverGivesFewerCopiesThanAsked) {
  AddHosts(3, 0);
  nodes["host-0"].draining = true;
  map.SetNodes(nodes);
  EXPECT_THAT(PlaceNew(map, 3, random).error().message, testing::HasSubstr("needs 3 hosts"));
}

TEST_F(PlacementTest, UsesAHostThatIsDownOnlyIfItMustAndNeverToLead) {
  AddHosts(4, 0);
  map.SetUp("host-0", false);
  AddDatabases(10);
  EXPECT_THAT(map.hosts()[0].databases, testing::IsEmpty());
  map.SetUp("host-1", false);
  AddDatabases(10);
  EXPECT_EQ(map.hosts()[0].primaries, 0);
  EXPECT_FALSE(PlaceWithout(map, *map.hosts()[2].databases.begin(), 2));
}

TEST_F(PlacementTest, AddedHostsTakeTheirShareOfReplicasBytesAndPrimaries) {
  AddHosts(60, 3);
  AddDatabases(6000);
  GiveLogNormalSizes(1.5);
  AddHosts(15, 3);
  const std::size_t copied = BalanceToTheEnd();
  EXPECT_THAT(Spread(Replicas), Within(0.15));
  EXPECT_THAT(Spread(&FleetMap::Host::bytes), Within(0.25));
  EXPECT_THAT(Spread(&FleetMap::Host::primaries), Within(0.15));
  EXPECT_EQ(CountSharing(&FleetMap::Host::zone), 0);
  EXPECT_LE(MostPeers(), kMostPeers);
  EXPECT_LT(copied, 1.5 * 18'000 / 5) << "the added hosts' share is a fifth of the replicas";
}

TEST_F(PlacementTest, AnEvenFleetIsLeftAlone) {
  AddHosts(12, 0);
  AddDatabases(1000);
  EXPECT_EQ(BalanceToTheEnd(), 0);
}

TEST_F(PlacementTest, ReplicasLeaveASharedZoneOnceThereIsAThird) {
  AddHosts(4, 2);
  AddDatabases(50);
  nodes["late"] = {.name = "late", .zone = "third", .peer = "late:1"};
  map.SetNodes(nodes);
  BalanceToTheEnd();
  EXPECT_EQ(CountSharing(&FleetMap::Host::zone), 0);
}

TEST_F(PlacementTest, AnOperatorsMoveKeepsZonesApartAndIsNotUndone) {
  AddHosts(6, 3);
  AddDatabases(30);
  for (const auto& [id, database] : map.databases()) Put(id, PlaceLedBy(map, id, 4), true);
  EXPECT_EQ(CountSharing(&FleetMap::Host::zone), 0);
  BalanceToTheEnd();
  EXPECT_EQ(map.hosts()[4].primaries, 30);
}

TEST_F(PlacementTest, APinnedPrimaryLeavesAFullDiskToo) {
  AddHosts(4, 0);
  const HostList hosts = map.Indexes({"host-0", "host-1", "host-2"});
  Put(DbId{1}, hosts);
  Put(DbId{2}, hosts, true);
  map.SetUsage("host-0", {.nearly_full = true});
  EXPECT_TRUE(PlaceOffFullHost(map, DbId{1}));
  EXPECT_TRUE(PlaceOffFullHost(map, DbId{2}));
}

TEST_F(PlacementTest, APurgeFigureIsForgottenWhenAHostThatReportedItIsReplaced) {
  AddHosts(4, 0);
  constexpr DbId kId{1};
  const Instant reached = Instant{} + 1h;
  catalog::Database record{.id = kId, .wanted = {"host-0", "host-1", "host-2"}};
  record.config = {.epoch = 1, .primary = "host-0", .in_sync = record.wanted};
  map.Set(record);
  map.BeginRound();
  for (const NodeName& host : record.wanted) {
    map.SetUsage(host, {.replicas = {{.id = kId, .purged_through = reached}}});
  }
  ASSERT_EQ(map.databases().at(kId).purged_through, reached);
  record.wanted.back() = "host-3";
  record.holders = {{"host-0"}, {"host-1"}, {"host-2"}, {"host-3"}};
  map.Set(record);
  EXPECT_EQ(map.databases().at(kId).purged_through, Instant{});
}

TEST_F(PlacementTest, PartitionsSpreadOverAllHostsThoughSomeAreEmptier) {
  constexpr DbId kWhole{1};
  AddHosts(9, 3);
  AddDatabases(300);
  AddHosts(3, 3);
  for (std::uint32_t number = 0; number < 24; ++number) {
    map.Set({.id = DbId{1 + number},
             .wanted = map.Names(PlaceNew(map, 3, random, kWhole).value()),
             .partition = catalog::Partition{kWhole, number}});
  }
  for (const auto& host : map.hosts()) EXPECT_EQ(host.SiblingsOf(kWhole).primaries, 2);

  AddHosts(6, 3);
  BalanceToTheEnd();
  for (const auto& host : map.hosts()) {
    EXPECT_EQ(host.SiblingsOf(kWhole).replicas, 4);
    EXPECT_THAT(host.SiblingsOf(kWhole).primaries, testing::AnyOf(1, 2));
  }
}

TEST_F(PlacementTest, PartitionsThatWereSplitOnThreeHostsEndWithAHostEach) {
  constexpr DbId kWhole{1};
  AddHosts(12, 3);
  AddDatabases(60);
  Put(kWhole, {0, 1, 2});
  for (std::uint32_t number = 0; number < 12; ++number) {
    map.Set({.id = DbId{1 + number},
             .wanted = map.Names({0, 1, 2}),
             .partition = catalog::Partition{kWhole, number}});
  }
  EXPECT_EQ(map.hosts()[0].SiblingsOf(kWhole).primaries, 12);
  BalanceToTheEnd();
  EXPECT_EQ(CountSharing(&FleetMap::Host::zone), 0);
  for (const auto& host : map.hosts()) {
    EXPECT_EQ(host.SiblingsOf(kWhole).replicas, 3);
    EXPECT_EQ(host.SiblingsOf(kWhole).primaries, 1);
  }
}

TEST_F(PlacementTest, ALargeFleetTriesFewHostsForEachDatabaseAndStillFillsAddedOnes) {
  AddHosts(300, 3);
  AddDatabases(30'000);
  GiveLogNormalSizes(1.5);
  AddHosts(30, 3);
  EXPECT_LE(HostsToTry(map, map.databases().begin()->second), 80);
  BalanceToTheEnd();
  EXPECT_THAT(Spread(Replicas), Within(0.2));
  EXPECT_THAT(Spread(&FleetMap::Host::primaries), Within(0.2));
  EXPECT_EQ(CountSharing(&FleetMap::Host::zone), 0);
  EXPECT_LE(MostPeers(), kMostPeers);
}

// With NEAP_PLACEMENT_HOSTS=1200 it takes a minute, and gives the figures in journal/by-load.md.
TEST_F(PlacementTest, ASettledFleetsRoundMovesNothingAndTakesUnderASecond) {
  const char* const wanted = std::getenv("NEAP_PLACEMENT_HOSTS");  // NOLINT(concurrency-mt-unsafe)
  const std::size_t hosts = wanted == nullptr ? 30 : std::stoul(wanted);
  AddHosts(hosts, 3);
  AddDatabases(250 * hosts);
  GiveLogNormalSizes(1.5);
  for (const std::size_t added : {std::size_t{0}, hosts / 10}) {
    AddHosts(added, 3);
    const std::size_t copied = BalanceToTheEnd();
    const std::clock_t began = std::clock();
    EXPECT_EQ(BalanceToTheEnd(), 0);
    const double took_s = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
    EXPECT_LT(took_s, 1);
    fmt::print("{} hosts: {:.2f} s; {} copied; replicas {}; bytes {}\n", nodes.size(), took_s,
               copied, Spread(Replicas), Spread(&FleetMap::Host::bytes));
  }
}

}  // namespace
}  // namespace neap::control
