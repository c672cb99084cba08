#include "redis/parser.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "redis/limits.h"
#include "redis/writer.h"

namespace neap::redis {
namespace {

using testing::ElementsAre;
using Status = RequestParser::Status;

// Each request as its words in brackets, and each error as its text.
std::vector<std::string> Drain(RequestParser& parser, bool logged_in = true) {
  std::vector<std::string> events;
  for (Status status{}; status != Status::kBroken;) {
    status = parser.Next(logged_in);
    if (status == Status::kIncomplete) break;
    std::string& event = events.emplace_back(status == Status::kRequest ? "" : parser.error());
    for (const std::string_view word : parser.args()) event += fmt::format("[{}]", word);
  }
  return events;
}

std::vector<std::string> Parse(std::string_view bytes, bool logged_in = true) {
  RequestParser parser;
  parser.Feed(bytes);
  return Drain(parser, logged_in);
}

TEST(Parser, GivesTheSameRequestsHoweverTheBytesAreCut) {
  const std::string_view bytes =
      "*2\r\n$3\r\nGET\r\n$4\r\na\r\nb\r\n\r\n*0\r\n*-1\r\nSET k 'a b'\n*1\r\n$0\r\n\r\nPING\r\n";
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    RequestParser parser;
    std::vector<std::string> events;
    for (std::size_t at = 0; at < bytes.size();) {
      const std::string_view piece = bytes.substr(at, 1 + random.Below(1 + (seed % 20)));
      at += piece.size();
      parser.Feed(piece);
      std::ranges::copy(Drain(parser), std::back_inserter(events));
    }
    EXPECT_THAT(events, ElementsAre("[GET][a\r\nb]", "[SET][k][a b]", "[]", "[PING]"));
    EXPECT_TRUE(parser.empty());
  }
}

TEST(Parser, NamesWhatIsMalformed) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"*x\r\n", "invalid multibulk length"},
      {"*9999999999\r\n", "invalid multibulk length"},
      {"*" + std::string(40, '1'), "invalid multibulk length"},
      {"*1\r\n*1\r\n", "expected '$', got '*'"},
      {"*1\r\n$-1\r\n", "invalid bulk length"},
      {"*1\r\n$536870913\r\n", "invalid bulk length"},
      {"*1\r\n$1\r\nabc\r\n", "a bulk string exceeds its length"},
      {"GET \"a\"b\n", "unbalanced quotes in request"},
      {std::string(kMaxInlineBytes + 1, 'a'), "too big inline request"},
  };
  for (const auto& [bytes, why] : cases) {
    EXPECT_THAT(Parse(bytes), ElementsAre("ERR Protocol error: " + why));
  }
}

TEST(Parser, TakesLittleBeforeLogin) {
  EXPECT_THAT(Parse("*11\r\n", false),
              ElementsAre("ERR Protocol error: unauthenticated multibulk length"));
  EXPECT_THAT(Parse("*1\r\n$16384\r\n", false),
              ElementsAre("ERR Protocol error: unauthenticated bulk length"));
}

TEST(Parser, RefusesAHugeValueAtItsHeaderAndSkipsItInLittleMemory) {
  RequestParser parser;
  parser.Feed(fmt::format("*4\r\n$3\r\nSET\r\n$1\r\nk\r\n${}\r\n", 20 * kMiB));
  EXPECT_THAT(Drain(parser), ElementsAre("ERR value is too large: the limit is 16 MiB"));
  for (int i = 0; i < 20; ++i) {
    parser.Feed(std::string(kMiB, 'v'));
    EXPECT_THAT(Drain(parser), ElementsAre());
    EXPECT_LT(parser.held_bytes(), 16);
  }
  parser.Feed("\r\n$2\r\nNX\r\nPING\r\n");
  EXPECT_THAT(Drain(parser), ElementsAre("[PING]"));
}

TEST(Parser, RefusesTooManyArgumentsOrBytesOnce) {
  const std::string value(engine::kMaxValueBytes, 'v');
  std::string bytes;
  Writer writer(bytes, Protocol::kResp2);
  writer.Bulks(std::vector<std::string_view>(kMaxArguments + 1, "a"));
  writer.Bulks(std::vector<std::string_view>(5, value));
  EXPECT_THAT(Parse(bytes + "PING\n"),
              ElementsAre("ERR too many arguments: the limit is 262144",
                          "ERR request is too large: the limit is 64 MiB", "[PING]"));
}

}  // namespace
}  // namespace neap::redis
