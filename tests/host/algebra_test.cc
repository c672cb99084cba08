// Intersections and differences of sets that are gone through in many parts.
#include <gtest/gtest.h>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

class Algebra : public ::testing::Test {
 protected:
  // The multiples of `step` that are below `end`. In a sorted set each is its own score.
  void Fill(const std::string& adder, const std::string& key, int step, int end) {
    for (int member = 0; member < end;) {
      std::vector<std::string> command{adder, key};
      for (; member < end && command.size() < 2000; member += step) {
        command.insert(command.end(), adder == "ZADD" ? 2 : 1, std::to_string(member));
      }
      ASSERT_FALSE(client_.Do(command).starts_with('-'));
    }
  }

  Cluster cluster_;
  Tenant client_{cluster_, cluster_.world().AddMachine("laptop"), 0};
};

TEST_F(Algebra, LargeSetsAreReadInOrderAndNotMemberByMember) {
  Fill("SADD", "twos", 2, 24'000);
  Fill("SADD", "threes", 3, 36'000);
  cluster_.world().RunFor(Cluster::kPurgeBound);
  cluster_.machine(0).disk().conditions().latency = {2ms, 2ms};
  EXPECT_EQ(client_.Do({"SINTERCARD", "2", "twos", "threes"}), "4000");
  EXPECT_EQ(client_.Do({"SDIFF", "twos", "twos"}), "[]");
  EXPECT_EQ(client_.Do({"SDIFFSTORE", "rest", "twos", "threes"}), "8000");
}

TEST_F(Algebra, EachMemberCountsOnceWhicheverWayAnOperandIsRead) {
  Fill("ZADD", "ones", 1, 6000);
  Fill("SADD", "twos", 2, 6000);
  Fill("ZADD", "threes", 3, 9000);
  Fill("SADD", "few", 1000, 9000);
  EXPECT_EQ(client_.Do({"ZINTERCARD", "3", "ones", "twos", "threes"}), "1000");
  EXPECT_EQ(client_.Do({"ZINTERCARD", "2", "ones", "twos", "LIMIT", "2500"}), "2500");
  EXPECT_EQ(client_.Do({"ZINTERCARD", "1", "ones", "LIMIT", "7"}), "7");
  EXPECT_EQ(client_.Do({"ZINTER", "3", "ones", "few", "threes"}), "[0 3000]");
  EXPECT_EQ(client_.Do({"ZDIFFSTORE", "out", "4", "ones", "few", "none", "threes"}), "3996");
  EXPECT_EQ(
      client_.Do({"ZINTERSTORE", "out", "3", "ones", "twos", "threes", "WEIGHTS", "1", "5", "10"}),
      "1000");
  EXPECT_EQ(client_.Do({"ZRANGE", "out", "-2", "-1", "WITHSCORES"}), "[5988 65873 5994 65939]");
  EXPECT_EQ(client_.Do({"SDIFFSTORE", "twos", "twos", "few"}), "2994");
  EXPECT_EQ(client_.Do({"SMISMEMBER", "twos", "1000", "1002"}), "[0 1]");
  EXPECT_EQ(client_.Do({"SINTERCARD", "1", "twos"}), "2994");
}

}  // namespace
}  // namespace neap::host
