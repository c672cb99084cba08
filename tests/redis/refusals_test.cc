// A refusal is neither forgotten nor passed on to other commands.
#include <gmock/gmock.h>

#include "redis/limits.h"
#include "redis/writer.h"
#include "tests/redis/rig.h"

namespace neap::redis {
namespace {

using ::testing::EndsWith;
using ::testing::StartsWith;

constexpr const char* kBlock = "MULTI\r\nSET balance stale\r\nEXEC\r\n";

std::string Request(std::string_view name, std::size_t count, std::string_view argument) {
  std::vector<std::string_view> words(2 + count, argument);
  words[0] = name;
  words[1] = "balance";
  std::string bytes;
  Writer(bytes, Protocol::kResp2).Bulks(words);
  return bytes;
}

TEST(Refusals, AnyOfAWatchAbortsItsExecAndNoneOfAnotherCommandDoes) {
  Rig rig({.max_buffered_bytes = 32 * kMiB});
  Wire wire(rig, "acme");
  for (const auto& [count, bytes] :
       {std::pair<std::size_t, std::size_t>{1, engine::kMaxKeyBytes + 1},
        {1, engine::kMaxValueBytes + 1},
        {1, engine::kMaxValueBytes},  // There is no memory for it.
        {kMaxArguments, 1}}) {
    for (const std::string_view name : {"watch", "EXISTS"}) {
      SCOPED_TRACE(fmt::format("{} with {} of {} bytes", name, count, bytes));
      wire.Send(Request(name, count, std::string(bytes, 'k')));
      rig.world.RunFor(5s);
      ASSERT_THAT(wire.Take(), StartsWith("-"));
      EXPECT_THAT(wire.Exchange(kBlock), EndsWith(name == "watch" ? "*-1\r\n" : "*1\r\n+OK\r\n"));
    }
  }
}

TEST(Refusals, AVisitToAnotherDatabaseEndsNoWatch) {
  Rig rig;
  Wire wire(rig, "acme");
  wire.Exchange("WATCH balance\r\nAUTH other secret\r\nAUTH acme secret\r\n");
  Wire(rig, "acme").Exchange("SET balance changed\r\n");
  EXPECT_THAT(wire.Exchange(kBlock), EndsWith("*-1\r\n"));
}

// Bug 20.23.
TEST(Refusals, OneOfALoginClosesTheConnectionIfItWasForAnotherDatabase) {
  for (const std::string from : {"default", "acme"}) {
    for (const std::string to : {"default", "acme"}) {
      for (const std::string& login :
           {"AUTH " + to + " secret", "AUTH " + to + ":secret", "AUTH default " + to + ":secret",
            "HELLO 2 AUTH default " + to + ":secret"}) {
        SCOPED_TRACE(fmt::format("{} from {}", login, from));
        Rig rig;
        rig.backend.databases["default"];
        Wire wire(rig, from);
        rig.backend.out_of_reach = to;
        const std::string replies = wire.Exchange(login + "\r\nSET k v\r\n");
        EXPECT_THAT(replies, StartsWith("-TRYAGAIN"));
        EXPECT_EQ(replies.ends_with("+OK\r\n"), from == to);
        EXPECT_EQ(wire.closed(), from != to);
      }
    }
  }
}

TEST(Refusals, AuthKeepsTheFamilysNumber) {
  Rig rig;
  Wire(rig, "acme").Exchange("SELECT 2\r\nAUTH other secret\r\nSET k v\r\n");
  EXPECT_EQ(Wire(rig, "other").Exchange("EXISTS k\r\nSELECT 2\r\nEXISTS k\r\n"),
            ":0\r\n+OK\r\n:1\r\n");
}

}  // namespace
}  // namespace neap::redis
