// What logins cost the catalog.
#include <gmock/gmock.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::HasSubstr;

constexpr std::size_t kHosts = 40;
// Calls that a host may make meanwhile for reasons of its own.
constexpr std::uint64_t kChores = 5;

class LoginLoad : public testing::Test {
 protected:
  // The reads of the catalog that each host has made.
  std::vector<std::uint64_t> Calls() {
    std::vector<std::uint64_t> calls;
    calls.reserve(kHosts);
    for (std::size_t host = 0; host < kHosts; ++host) {
      calls.push_back(cluster.machine(host).consensus().calls());
    }
    return calls;
  }

  // Every host that runs is asked for a name that nobody has, all at once.
  void AskForNobody(int times) {
    cluster.Use("nobody");
    for (int time = 0; time < times; ++time) {
      std::vector<Task<std::string>> logins;
      for (std::size_t host = 0; host < kHosts; ++host) {
        if (cluster.machine(host).running()) logins.push_back(cluster.Send(host, {"PING"}));
      }
      for (const std::string& reply : world.Run(WhenAll(std::move(logins)))) {
        ASSERT_THAT(reply, HasSubstr("WRONGPASS"));
      }
    }
  }

  std::size_t CountCallersWhile(const std::function<void()>& work) {
    const std::vector<std::uint64_t> before = Calls();
    work();
    const std::vector<std::uint64_t> after = Calls();
    std::size_t callers = 0;
    for (std::size_t host = 0; host < kHosts; ++host)
      callers += after[host] > before[host] + kChores ? 1 : 0;
    return callers;
  }

  Cluster cluster{kHosts};
  sim::World& world = cluster.world();
};

TEST_F(LoginLoad, ThatAreRepeatedCostItNothing) {
  ASSERT_EQ(cluster.Do(9, {"SET", "k", "v"}), "OK");
  const auto repeat = [&] {
    for (int login = 0; login < 100; ++login) ASSERT_EQ(cluster.Do(9, {"GET", "k"}), "v");
  };
  EXPECT_EQ(CountCallersWhile(repeat), 0);
}

TEST_F(LoginLoad, ThatFailAreGatheredByOneHostAndThenByTheNext) {
  AskForNobody(5);
  EXPECT_EQ(CountCallersWhile([&] { AskForNobody(20); }), 1);

  cluster.Change([](catalog::Database& record) { record.wanted[0] = "host-3"; });
  ASSERT_TRUE(cluster.Settle());
  cluster.machine(0).LosePower();
  for (const Duration until = world.elapsed() + 15s; world.elapsed() < until;) AskForNobody(1);
  EXPECT_EQ(CountCallersWhile([&] { AskForNobody(20); }), 1);
}

TEST_F(LoginLoad, FindADatabaseAtOnceThoughItsNameWasJustRefused) {
  AskForNobody(10);
  catalog::Catalog catalog(cluster.worker().runtime(), cluster.worker().consensus());
  const catalog::Database acme = cluster.Record();
  ASSERT_TRUE(world.Run(catalog.Create({.id = DbId{2},
                                        .name = "nobody",
                                        .settings = acme.settings,
                                        .passwords = acme.passwords,
                                        .wanted = acme.wanted})));
  EXPECT_EQ(cluster.Do(9, {"PING"}), "PONG");
}

}  // namespace
}  // namespace neap::host
