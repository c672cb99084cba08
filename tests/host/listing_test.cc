// KEYS, SCAN and RANGE on a real engine.
#include <gtest/gtest.h>

#include <algorithm>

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

// Writers keep swapping keys from one end of the range to the other, in transactions.
class ListingBesideWriters : public Listing {
 protected:
  static constexpr std::size_t kKeys = 20'000;

  ListingBesideWriters() {
    for (std::size_t key = 0; key < kKeys; ++key) {
      client_.Send(std::vector<std::string_view>{"SET", fmt::format("m{:05}", key), "v"});
      if (key % 500 != 499) continue;
      for (int i = 0; i < 500; ++i) NEAP_CHECK(world_.Run(client_.Receive(10s))->text == "OK");
      world_.RunFor(500ms);
    }
    Do({"MSET", "a0", "v", "z1", "v"});
    scope_.Spawn(Swap("a0", "z0", false));
    scope_.Spawn(Swap("z1", "a1", true));
    world_.RunFor(100ms);
  }

  Task<> Swap(std::string here, std::string there, bool by_range) {
    redis::Client client(laptop_.runtime(), laptop_.network(), "host-0:1");
    NEAP_CHECK(co_await client.LogIn("acme", "secret", 5s));
    for (;; std::swap(here, there)) {
      const std::string after = here + "!";
      using Words = std::vector<std::string_view>;
      for (const Words& command :
           {Words{"MULTI"}, by_range ? Words{"DELRANGE", here, after} : Words{"DEL", here},
            Words{"SET", there, "v"}, Words{"EXEC"}}) {
        client.Send(command);
      }
      for (int i = 0; i < 4; ++i) NEAP_CHECK(co_await client.Receive(10s));
      ++swaps_;
    }
  }

  [[nodiscard]] std::uint64_t reruns() { return cluster_.Report(0).engines.transactions_rerun; }

  std::size_t swaps_ = 0;
  Scope scope_;
};

TEST_F(ListingBesideWriters, IsOfOneMomentAndHoldsNoneOfThemUp) {
  const std::uint64_t reruns_before = reruns();
  const std::size_t swaps_before = swaps_;
  constexpr std::size_t kRounds = 10;
  for (std::size_t round = 0; round < kRounds; ++round) {
    const redis::Reply keys = Do({"KEYS", "*"});
    EXPECT_EQ(keys.items.size(), kKeys + 2);
    EXPECT_TRUE(std::ranges::is_sorted(keys.items, {}, &redis::Reply::text));
    EXPECT_EQ(Do({"RANGE", "", "~"}).items.size(), 2 * (kKeys + 2));
  }
  EXPECT_GT(swaps_ - swaps_before, 4 * kRounds);
  EXPECT_EQ(reruns(), reruns_before);
}

TEST_F(ListingBesideWriters, FillsItsLimitThoughKeysAreDeletedMeanwhile) {
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(Do({"RANGE", "", "~", "LIMIT", "9000"}).items.size(), 18'000);
  }
}

}  // namespace
}  // namespace neap::host
