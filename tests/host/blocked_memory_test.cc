// What blocked clients keep while they wait is on their tenant's account.
#include <gtest/gtest.h>

#include <deque>

#include "redis/client.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

TEST(BlockedClients, ClaimWhatTheyKeepOnTheirHostAndOnThePrimary) {
  constexpr std::size_t kClients = 5;
  constexpr std::size_t kKeys = 1500;
  // A string, a digest and a node of a map come to more than this.
  constexpr std::size_t kLeastBytes = kClients * kKeys * 100;
  Cluster cluster;
  sim::World& world = cluster.world();
  sim::Machine& laptop = world.AddMachine("laptop");
  std::vector<std::string> words{"BLPOP"};
  for (std::size_t key = 0; key < kKeys; ++key) words.push_back(std::to_string(key));
  words.emplace_back("5");

  std::deque<redis::Client> clients;
  for (std::size_t i = 0; i < kClients; ++i) {
    redis::Client& client = clients.emplace_back(laptop.runtime(), laptop.network(), "host-1:1");
    ASSERT_TRUE(world.Run(client.LogIn("acme", "secret", 5s)));
    client.Send(std::vector<std::string_view>(words.begin(), words.end()));
  }
  world.RunFor(1s);
  for (const std::size_t host : {0, 1})
    EXPECT_GT(cluster.Report(host).tenants.buffered_bytes, kLeastBytes) << host;
  for (redis::Client& client : clients) {
    EXPECT_EQ(world.Run(client.Receive(10s)).value().kind, redis::Reply::Kind::kNull);
  }
  for (const std::size_t host : {0, 1})
    EXPECT_LT(cluster.Report(host).tenants.buffered_bytes, kLeastBytes / 10) << host;
}

}  // namespace
}  // namespace neap::host
