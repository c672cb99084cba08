#include "catalog/password.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace neap::catalog {
namespace {

class PasswordTest : public testing::Test {
 protected:
  PasswordHash Hash(std::string_view password, std::uint32_t rounds = kRoundsIfChosen) {
    return HashPassword(password, rounds, world.random());
  }
  bool Accepts(const std::string& password) {
    return world.Run(checker.Accepts(hashes, password)).has_value();
  }

  sim::World world;
  PasswordChecker checker{world.AddMachine("host").runtime()};
  std::vector<PasswordHash> hashes;
};

TEST_F(PasswordTest, AcceptsOnlyTheRightOneBeforeAndAfterItIsKnown) {
  for (const std::uint32_t rounds : {kRoundsIfGenerated, kRoundsIfChosen}) {
    hashes = {Hash("secret", rounds)};
    for (int repeat = 0; repeat < 2; ++repeat) {
      EXPECT_FALSE(Accepts("Secret"));
      EXPECT_FALSE(Accepts(""));
      EXPECT_FALSE(Accepts(std::string("secret\0", 7)));
      EXPECT_TRUE(Accepts("secret"));
    }
  }
}

TEST_F(PasswordTest, IsSaltedAndGeneratedAfresh) {
  EXPECT_NE(Hash("secret").digest, Hash("secret").digest);
  EXPECT_NE(GeneratePassword(), GeneratePassword());
}

TEST_F(PasswordTest, WrongOnesForOneDatabaseDoNotHoldUpAnother) {
  std::size_t refused = 0;
  const auto guess = [&](PasswordHash hash) -> Task<> {
    refused += co_await checker.Accepts({hash}, "wrong") ? 0 : 1;
  };
  const PasswordHash besieged = Hash("forgotten", 2);
  Scope guesses;
  for (int i = 0; i < 1000; ++i) guesses.Spawn(guess(besieged));
  hashes = {Hash("secret", 2)};
  EXPECT_TRUE(Accepts("secret"));
  EXPECT_LT(refused, 50);
}

TEST_F(PasswordTest, TheOldOneWorksOnlyDuringTheOverlap) {
  hashes = {Hash("first")};
  ChangePassword(hashes, Hash("second"), world.WallTime(), 1min);
  world.RunFor(59s);
  EXPECT_TRUE(Accepts("first"));
  EXPECT_TRUE(Accepts("second"));
  world.RunFor(2s);
  EXPECT_FALSE(Accepts("first"));

  ChangePassword(hashes, Hash("third"), world.WallTime(), 0s);
  EXPECT_EQ(hashes.size(), 1);
  EXPECT_FALSE(Accepts("second"));
  EXPECT_TRUE(Accepts("third"));
}

TEST(GeneratedPassword, ComesFromTheSeedInASimulation) {
  const auto generate = [](std::uint64_t seed) {
    const sim::World world(seed);
    return GeneratePassword();
  };
  EXPECT_EQ(generate(1), generate(1));
  EXPECT_NE(generate(1), generate(2));
}

}  // namespace
}  // namespace neap::catalog
