// KEYS, SCAN and RANGE on a real engine.
#include <gtest/gtest.h>

#include "redis/client.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

class Listing : public testing::Test {
 protected:
  Listing() { NEAP_CHECK(world_.Run(client_.LogIn("acme", "secret", 5s))); }

  redis::Reply Do(std::initializer_list<std::string_view> command) {
    return world_.Run(client_.Call(command, 10s)).value();
  }

  Cluster cluster_;
  sim::World& world_ = cluster_.world();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
  redis::Client client_{laptop_.runtime(), laptop_.network(), "host-0:1"};
};

TEST_F(Listing, GoesByKeysAndNotByTheirValues) {
  constexpr std::size_t kKeys = 12;
  for (std::size_t key = 0; key < kKeys; ++key) {
    ASSERT_EQ(Do({"SETRANGE", fmt::format("{:02}", key), "1048575", "v"}).integer, kMiB);
    world_.RunFor(2s);
  }
  Do({"DEL", "03"});
  Do({"PEXPIRE", "04", "100"});
  world_.RunFor(2s);
  EXPECT_EQ(Do({"KEYS", "*"}).items.size(), kKeys - 2);
  const redis::Reply page = Do({"SCAN", "0", "COUNT", "1000"});
  EXPECT_EQ(page.items.at(0).text, "0");
  EXPECT_EQ(page.items.at(1).items.size(), kKeys - 2);
}

}  // namespace
}  // namespace neap::host
