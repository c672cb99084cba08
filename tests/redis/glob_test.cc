#include "redis/glob.h"

#include <gtest/gtest.h>

namespace neap::redis {
namespace {

bool Matches(std::string_view pattern, std::string_view text) {
  return Glob::Compile(pattern).value().Matches(text);
}

TEST(Glob, MatchesAsRedisDoes) {
  struct Case {
    std::string_view pattern, match, miss;
  };
  for (const auto& [pattern, match, miss] : std::initializer_list<Case>{
           {"", "", "a"},
           {"h?llo", "hello", "hllo"},
           {"h**o", "ho", "hop"},
           {"*a*b", "aabab", "aaba"},
           {"[ae]x", "ex", "bx"},
           {"[^ae]x", "bx", "ex"},
           {"[c-a]", "b", "d"},
           {"[\\]]", "]", "\\"},
           {"[ab", "b", "["},
           {"a\\*", "a*", "ab"},
           {"a\\", "a\\", "a"},
       }) {
    EXPECT_TRUE(Matches(pattern, match)) << pattern;
    EXPECT_FALSE(Matches(pattern, miss)) << pattern;
  }
}

TEST(Glob, KnowsItsPrefix) { EXPECT_EQ(Glob::Compile("user\\*:*x").value().prefix(), "user*:"); }

TEST(Glob, TakesPatternsUpToItsLimitWithoutBacktracking) {
  std::string pattern;
  for (std::size_t i = 1; i < Glob::kMaxPositions; ++i) pattern += "*a";
  EXPECT_FALSE(Matches(pattern + "b", std::string(60'000, 'a')));
  EXPECT_TRUE(Matches(pattern + "b", std::string(60'000, 'a') + "b"));
  EXPECT_FALSE(Glob::Compile(pattern + "bb"));
}

}  // namespace
}  // namespace neap::redis
