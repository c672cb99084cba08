// Placement by load, on whole hosts whose loops say that they are as busy as their tenants make
// them.
#include <gmock/gmock.h>

#include "admin/splitting.h"
#include "admin/survey.h"
#include "redis/client.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

class HotHostsTest : public testing::Test {
 protected:
  static constexpr double kTenantCores = 0.5;

  void AddDatabase(const std::string& name, const std::vector<std::size_t>& hosts) {
    catalog::Database record{.id = DbId{++ids}, .name = name};
    record.settings = rig.Record().settings;
    record.passwords = rig.Record().passwords;
    for (const std::size_t host : hosts) record.wanted.push_back(rig.machine(host).name());
    rig.Must(rig.admin().catalog().Create(record));
  }

  // It stays with host 0, and checks every answer.
  Task<> Flood(std::string name) {
    std::optional<redis::Client> client;
    for (std::int64_t count = 0;; co_await io::Sleep(rig.desk().runtime(), 100ms)) {
      client.emplace(rig.desk().runtime(), rig.desk().network(), rig.OptionsOf(0).self.client);
      EXPECT_TRUE(co_await client->LogIn(name, "secret", 10s));
      const Result<redis::Reply> reply = co_await client->Call(
          {"EVAL",
           "if redis.call('EXISTS', 'k') == 0 then redis.call('SET', 'k', string.rep('v', 1e5)) "
           "end "
           "for i = 1, 80 do redis.call('GET', 'k') end return redis.call('INCR', '{k}count')",
           "1", "k"},
          10s);
      EXPECT_EQ(reply.value().integer, ++count) << reply->text;
    }
  }

  void RunWithLoad(Duration length) {
    for (; length > 0s; length -= 1s) {
      std::map<NodeName, double> cores;
      for (const std::string& name : hot) cores[PrimaryOf(name)] += kTenantCores;
      for (std::size_t host = 0; host < Rig::kHosts; ++host)
        rig.machine(host).runtime().SetLoad(std::min(cores[rig.machine(host).name()], 1.0));
      rig.world().RunFor(1s);
    }
  }

  std::vector<catalog::Database> Records() { return rig.Must(rig.admin().catalog().List()); }

  NodeName PrimaryOf(const std::string& name) {
    const std::vector<catalog::Database> records = Records();
    return std::ranges::find(records, name, &catalog::Database::name)->config.primary;
  }

  // Every host leads as many, so that counts are against any move.
  void HeatHostZero(std::size_t tenants) {
    for (std::size_t host = 0; host < Rig::kHosts; ++host) {
      for (std::size_t i = host == 0 ? 1 : 0; i < tenants; ++i) {
        const std::string name = fmt::format("db-{}-{}", host, i);
        AddDatabase(name, {host, (host + 1) % Rig::kHosts, (host + 2) % Rig::kHosts});
        if (host == 0) hot.push_back(name);
      }
    }
    rig.world().RunFor(5s);
    for (const std::string& name : hot) floods.Spawn(Flood(name));
    ASSERT_EQ(CountHotPrimaries(), 1);
  }

  std::size_t CountHotPrimaries() {
    std::set<NodeName> hosts;
    for (const std::string& name : hot) hosts.insert(PrimaryOf(name));
    return hosts.size();
  }

  Rig rig;
  std::uint64_t ids = 1;
  std::vector<std::string> hot{"acme"};
  Scope floods;
};

TEST_F(HotHostsTest, TenantsAreApartWithinThirtySecondsAndStaySoUnderANewController) {
  HeatHostZero(4);
  RunWithLoad(30s);
  EXPECT_EQ(CountHotPrimaries(), 4);

  const auto epochs = [this] {
    std::uint64_t sum = 0;
    for (const catalog::Database& record : Records())
      sum += std::ranges::count(hot, record.name) * record.config.epoch;
    return sum;
  };
  RunWithLoad(10s);
  const std::uint64_t before = epochs();
  const NodeName controller = rig.admin().directory().controller();
  rig.Must(rig.admin().catalog().ReplaceController(
      controller, rig.machine(controller == rig.machine(4).name() ? 3 : 4).name()));
  RunWithLoad(20s);
  EXPECT_EQ(epochs(), before);
}

TEST_F(HotHostsTest, OneThatIsHotByItselfIsSplitAndItsHalvesGoApart) {
  rig.Must(ChangePartitions(rig.admin(), "acme", {.automatic = true}));
  floods.Spawn(Flood("acme"));
  rig.machine(0).runtime().SetLoad(0.95);
  rig.world().RunFor(30s);
  const std::vector<catalog::Database> halves = Records();
  ASSERT_EQ(halves.size(), 2);
  rig.machine(0).runtime().SetLoad(0);
  rig.world().RunFor(5s);
  EXPECT_NE(PrimaryOf(halves[0].name), PrimaryOf(halves[1].name));
}

TEST_F(HotHostsTest, ASurveyFindsTheSlotThatKeepsAPartitionHot) {
  rig.Must(ChangePartitions(rig.admin(), "acme", {.automatic = true}));
  floods.Spawn(Flood("acme"));
  rig.machine(0).runtime().SetLoad(0.95);
  rig.world().RunFor(5s);
  EXPECT_TRUE(rig.Must(SurveyAround(rig.admin(), "acme")).hot_partitions.empty());
  rig.world().RunFor(11s);
  const std::vector<HotPartition> found =
      rig.Must(SurveyAround(rig.admin(), "acme")).hot_partitions;
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(found[0].slots.busiest, SlotOf("k"));
  EXPECT_GT(found[0].slots.commands, 5);
  EXPECT_EQ(found[0].slots.commands_of_busiest, found[0].slots.commands);
}

TEST_F(HotHostsTest, ABurstMovesNothing) {
  HeatHostZero(2);
  RunWithLoad(8s);
  rig.machine(0).runtime().SetLoad(0);
  rig.world().RunFor(15s);
  EXPECT_EQ(CountHotPrimaries(), 1);
}

}  // namespace
}  // namespace neap::admin
