#include "feed/backlog.h"

#include <gtest/gtest.h>

#include "feed/source_link.h"

namespace neap::feed {
namespace {

constexpr std::string_view kPing = "*1\r\n$4\r\nping\r\n";
constexpr std::string_view kBlock = "*1\r\n$5\r\nMULTI\r\n*1\r\n$4\r\nping\r\n*1\r\n$4\r\nEXEC\r\n";

TEST(Backlog, GivesABlockOnlyOnceItIsWhole) {
  Backlog backlog(100);
  backlog.Append(kPing);
  for (const char& byte : kBlock) {
    EXPECT_EQ(backlog.Whole(), kPing);
    backlog.Append({&byte, 1});
  }
  backlog.DropThrough(100 + kPing.size());
  EXPECT_EQ(backlog.Whole(), kBlock);
}

TEST(Backlog, PassesOverWhatAnotherHasApplied) {
  Backlog backlog(0);
  backlog.Append(kBlock.substr(0, 7));
  backlog.DropThrough(kBlock.size());
  backlog.Append(std::string(kBlock.substr(7)).append(kPing));
  EXPECT_EQ(backlog.Whole(), kPing);
}

TEST(Backlog, FailsOnlyAfterWhatCameBeforeAFlaw) {
  for (const char* flaw :
       {"ping\r\n", "*0\r\n", "*-1\r\n", "*1\r\n$1\r\nab\r\n", "\r\n", "*99999999\r\n",
        "*1\r\n$9223372036854775807\r\n", "*1111111111111111111111111111111"}) {
    Backlog backlog(0);
    backlog.Append(std::string(kPing) + flaw);
    EXPECT_EQ(backlog.Whole(), kPing);
    backlog.DropThrough(kPing.size());
    EXPECT_FALSE(backlog.Whole()) << flaw;
  }
}

TEST(SourceUrl, IsReadAsRedisCliReadsIt) {
  using Server = catalog::SourceServer;
  EXPECT_EQ(ParseSourceUrl("redis://old"), Server{"old:6379"});
  EXPECT_EQ(ParseSourceUrl("rediss://[::1]/"), (Server{"[::1]:6379", ""}));
  EXPECT_EQ(ParseSourceUrl("redis://pass@old:1"), (Server{"old:1", std::nullopt, "", "pass"}));
  EXPECT_EQ(ParseSourceUrl("redis://me:a%2f:@%z@old:1"),
            (Server{"old:1", std::nullopt, "me", "a/:@%z"}));
  for (const char* url : {"http://:hush@old", "redis://:hush@old/1", "redis://:hush@"})
    EXPECT_EQ(ParseSourceUrl(url).error().message.find("hush"), std::string::npos);
}

}  // namespace
}  // namespace neap::feed
