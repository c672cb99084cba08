#include "control/relief.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

namespace neap::control {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr DbId kA{1};
constexpr DbId kB{2};

bool LeadsAll(DbId /*id*/) { return true; }

TEST(CpuWindow, ABurstIsNotHeatAndOneStallDoesNotEndIt) {
  CpuWindow window;
  for (int sample = 0; sample < 100; ++sample) {
    window.Add(sample % 7 < 5 ? 1 : 0.3, {}, 8);
    ASSERT_FALSE(window.hot()) << sample;
  }
  EXPECT_GT(window.Summarize(LeadsAll).recent_cores, kHotCores) << "nor is it given more";
  for (const double cores : {0.9, 0.9, 0.9, 0.1, 0.9, 0.9, 0.9}) window.Add(cores, {}, 8);
  EXPECT_TRUE(window.hot());
}

TEST(CpuWindow, SmallTenantsAreNotBlamedForWhatTheHostDoesAsAFollower) {
  CpuWindow window;
  for (int sample = 0; sample < 7; ++sample) window.Add(0.9, {{kA, 0.001}, {kB, 0.002}}, 8);
  const CpuUse use = window.Summarize([](DbId id) { return id == kB; });
  EXPECT_NEAR(use.tenants_cores, 0.024, 1e-9);
  EXPECT_NEAR(use.CoresOf(kB), 0.016, 1e-9);
  EXPECT_EQ(use.CoresOf(kA), 0);
}

class ReliefTest : public testing::Test {
 protected:
  void AddHosts(std::size_t count) {
    std::map<NodeName, catalog::Node> nodes;
    for (std::size_t i = 0; i < count; ++i) {
      const NodeName name = fmt::format("h{:02}", i);
      nodes[name] = {.name = name, .zone = fmt::format("zone-{}", i % 3), .peer = name + ":1"};
    }
    map.SetNodes(nodes);
  }

  [[nodiscard]] catalog::Database Record(DbId id, const HostList& hosts = {0, 1, 2}) const {
    const std::vector<NodeName> names = map.Names(hosts);
    return {.id = id, .wanted = names, .config = {1, names.front(), names}};
  }

  // Host 0 leads a database for each of `cores`, and the others use `others`.
  Relief Plan(const std::vector<double>& cores, const std::vector<double>& others) {
    CpuUse use{.hot_for = hot_for};
    for (const double each : cores) {
      const DbId id{use.busiest.size() + 1};
      if (!map.databases().contains(id)) map.Set(Record(id));
      use.busiest.push_back({id, each});
      use.steady_cores = use.tenants_cores += each;
    }
    HostCores targets;
    for (HostIndex host = 0; const double each : others) targets[++host] = each;
    return PlanRelief(map, 0, use, targets);
  }

  static std::vector<HostIndex> Heirs(const Relief& relief) {
    std::vector<HostIndex> heirs(relief.moves.size());
    std::ranges::transform(relief.moves, heirs.begin(), [](auto& move) { return move.wanted[0]; });
    return heirs;
  }

  void SetUp() override { AddHosts(6); }

  FleetMap map;
  Duration hot_for = 1min;
};

TEST_F(ReliefTest, AQuietFollowerComesBeforeAnIdleStranger) {
  EXPECT_THAT(Heirs(Plan({0.5, 0.5}, {0.3, 0.2, 0, 0, 0})), ElementsAre(2));
}

TEST_F(ReliefTest, EachOfFourThatFillAHostGetsOneToItself) {
  EXPECT_THAT(Heirs(Plan({0.25, 0.25, 0.25, 0.25}, {0.2, 0.2, 0.1, 0, 0.1})),
              UnorderedElementsAre(1, 2, 4));
}

TEST_F(ReliefTest, ManySmallOnesLeaveUntilItIsWellUnderTheLine) {
  EXPECT_THAT(Plan(std::vector(40, 0.02), {0.1, 0.1, 0, 0, 0}).moves.size(),
              testing::AllOf(testing::Ge(18), testing::Le(22)));
}

TEST_F(ReliefTest, NothingMovesThatWouldGainLittle) {
  EXPECT_THAT(Plan({0.95, 0.02, 0.02}, {0, 0, 0, 0, 0}).moves, IsEmpty());
  EXPECT_THAT(Plan({0.5, 0.5}, {0.5, 0.5, 0.5, 0.5, 0.5}).moves, IsEmpty());
  EXPECT_THAT(Plan({0.25, 0.25}, {0, 0, 0, 0, 0}).moves, IsEmpty());
}

TEST_F(ReliefTest, APinnedPrimaryStays) {
  catalog::Database pinned = Record(kA);
  pinned.pinned = true;
  map.Set(pinned);
  EXPECT_THAT(Plan({0.6, 0.4}, {0, 0}).moves, ElementsAre(testing::Field(&Relief::Move::id, kB)));
}

TEST_F(ReliefTest, ACopyKeepsZonesApartAndWaitsUntilTheHeatHasLastedAsLongAsItWill) {
  for (const DbId id : {kA, kB}) map.Set(Record(id));
  map.SetUsage("h00", {.replicas = {{kA, 100 * kGiB}, {kB, 10 * kGiB}}});
  EXPECT_THAT(Plan({0.5, 0.5}, {0.7, 0.7, 0.2, 0.1, 0.2}).moves, IsEmpty());
  hot_for = 6min;
  const Relief relief = Plan({0.5, 0.5}, {0.7, 0.7, 0.2, 0.1, 0.2});
  ASSERT_EQ(relief.moves.size(), 1);
  EXPECT_EQ(relief.moves[0].id, kB);
  EXPECT_THAT(relief.moves[0].wanted, ElementsAre(4, 0, 2));

  map.SetWanted(kB, relief.moves[0].wanted);
  hot_for = 2h;
  EXPECT_THAT(Plan({0.5, 0.5}, {0, 0, 0, 0, 0}).moves, IsEmpty()) << "one is on its way already";
}

TEST_F(ReliefTest, OneThatIsHotByItselfIsSplitIfItMayBeAndThereIsRoom) {
  catalog::Database first = Record(kA);
  first.partition = {kA, 0};
  first.partitioning.emplace();
  map.Set(first);
  EXPECT_FALSE(Plan({1}, {0.1, 0.1}).split);
  first.partitioning.emplace().automatic = true;
  map.Set(first);
  EXPECT_FALSE(Plan({1}, {0.5, 0.5}).split);
  EXPECT_EQ(Plan({1}, {0.1, 0.1}).split, kA);

  catalog::Database child = Record(kB);
  child.partition = {.first = kA, .number = 1, .parent = 0};
  map.Set(child);
  const Relief meanwhile = Plan({0.5, 0.5}, {0.1, 0.1});
  EXPECT_FALSE(meanwhile.split);
  EXPECT_THAT(meanwhile.moves, IsEmpty());
}

// Each busy tenant's demand swings by half in every sample, and balancing by counts goes on.
TEST_F(ReliefTest, ANoisyFleetSettles) {
  constexpr HostIndex kHosts = 30;
  constexpr int kSamples = 1800;
  AddHosts(kHosts);
  Random random(1);
  std::map<DbId, double> demands;
  for (std::uint64_t id = 1; id <= 300; ++id) {
    const HostList hosts = PlaceNew(map, 3, random).value();
    map.Set(Record(DbId{id}, hosts));
    demands[DbId{id}] = hosts.front() < 4 ? 0.3 * random.Fraction() : 0.01;
  }
  std::vector<CpuWindow> windows(kHosts);
  std::vector<int> ignored_until(kHosts);
  std::vector<int> moved_at;
  std::set<std::pair<DbId, HostIndex>> fled;
  for (int sample = 0; sample < kSamples; ++sample) {
    std::vector<CpuUse> uses;
    HostCores targets;
    for (HostIndex host = 0; host < kHosts; ++host) {
      std::vector<DatabaseCpu> led;
      double cores = 0;
      for (const DbId id : map.hosts()[host].databases) {
        const double demand = demands[id] * (0.5 + random.Fraction());
        const bool leads = map.databases().at(id).wanted.front() == host;
        cores += leads ? demand : demand / 10;
        if (leads) led.push_back({id, demand / 4});
      }
      windows[host].Add(std::min(cores, 1.0), led, 8);
      targets[host] = uses.emplace_back(windows[host].Summarize(LeadsAll)).recent_cores;
    }
    const auto move = [&](DbId id, const HostList& wanted, double cores) {
      EXPECT_FALSE(fled.contains({id, wanted.front()}))
          << "it went back, with " << cores << " cores, at " << sample;
      map.Set(Record(id, wanted));
      targets[wanted.front()] += cores;
      moved_at.push_back(sample);
    };
    for (HostIndex host = 0; host < kHosts; ++host) {
      if (sample < ignored_until[host]) continue;
      for (const auto& [id, wanted, cores] : PlanRelief(map, host, uses[host], targets).moves) {
        move(id, wanted, cores);
        fled.emplace(id, host);
        ignored_until[host] = sample + 4;
      }
    }
    if (sample % 20 != 19) continue;
    for (const auto& [id, database] : map.databases()) {
      const CpuUse& from = uses[database.wanted.front()];
      std::optional<HostList> wanted = PlaceBetter(map, id);
      if (wanted && !LoadAllowsMove(from.CoresOf(id), from.steady_cores, targets[wanted->front()]))
        wanted = PlaceBetter(map, id, Primary::kStays);
      if (wanted) move(id, *wanted, from.CoresOf(id));
    }
  }
  EXPECT_TRUE(std::ranges::none_of(windows, &CpuWindow::hot));
  ASSERT_THAT(moved_at, testing::SizeIs(testing::AllOf(testing::Ge(12), testing::Le(80))));
  RecordProperty("moves", fmt::format("{}", fmt::join(moved_at, " ")));
}

}  // namespace
}  // namespace neap::control
