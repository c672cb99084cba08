// The commands that draw at random.
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <set>

#include "tests/redis/rig.h"

namespace neap::redis {
namespace {

class Chance : public ::testing::Test {
 protected:
  static constexpr int kMembers = 500;

  // `command` has a place for each number.
  void Fill(const char* command) {
    for (int i = 0; i < kMembers; ++i) wire_.Send(fmt::format(fmt::runtime(command), i) + "\r\n");
    wire_.Take();
  }
  // The names in the replies to that many of the command.
  std::vector<std::string> Draw(const std::string& command, int times) {
    for (int i = 0; i < times; ++i) wire_.Send(command + "\r\n");
    rig_.world.RunFor(30s);
    std::vector<std::string> names = absl::StrSplit(wire_.Take(), "\r\n");
    std::erase_if(names, [](const std::string& line) { return !line.starts_with("player"); });
    return names;
  }

  Rig rig_;
  Wire wire_{rig_, "acme"};
};

TEST_F(Chance, MembersOfALargeSetAreDrawnApart) {
  Fill("SADD all player:{}");
  const std::vector<std::string> names = Draw("SRANDMEMBER all 2", 20'000);
  ASSERT_EQ(names.size(), 40'000);
  std::set<std::pair<std::string, std::string>> pairs;
  for (std::size_t i = 0; i < names.size(); i += 2) {
    ASSERT_NE(names[i], names[i + 1]);
    pairs.emplace(names[i], names[i + 1]);
  }
  EXPECT_GT(pairs.size(), 18'500);  // Independent draws give about 19,200.
  for (const int count : {20, 200, kMembers}) {
    const std::vector<std::string> many = Draw(fmt::format("SRANDMEMBER all {}", count), 1);
    EXPECT_EQ(std::set(many.begin(), many.end()).size(), count);
  }
}

TEST_F(Chance, DrawsThatMayRepeatDoSoAsOftenAsByChance) {
  Fill("SADD all player:{}");
  Fill("ZADD ranked 1 player:{}");
  for (const char* command : {"SRANDMEMBER all -5", "ZRANDMEMBER ranked -5"}) {
    const std::vector<std::string> names = Draw(command, 4000);
    ASSERT_EQ(names.size(), 20'000);
    int repeats = 0;
    for (auto at = names.begin(); at != names.end(); at += 5) {
      repeats += std::set(at, at + 5).size() < 5 ? 1 : 0;
    }
    EXPECT_NEAR(repeats, 80, 40) << command;
  }
}

TEST_F(Chance, RandomKeyGivesEveryKey) {
  Fill("SET player:{} v");
  const std::vector<std::string> names = Draw("RANDOMKEY", 10'000);
  EXPECT_EQ(std::set(names.begin(), names.end()).size(), kMembers);
}

}  // namespace
}  // namespace neap::redis
