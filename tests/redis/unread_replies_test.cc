// Replies that wait for a slow reader take no more memory than their tenant is charged, or may
// have.
#include <gmock/gmock.h>
#include <malloc.h>

#include <deque>

#include "redis/writer.h"
#include "tests/redis/rig.h"

namespace neap::redis {
namespace {

// Always zero under a sanitizer, which has an allocator of its own.
std::size_t AllocatedBytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

// Each of these writes far more than it leaves to be sent.
class TakenBack : public testing::TestWithParam<std::string (*)()> {};

TEST_P(TakenBack, IsNotKeptBehindASlowReader) {
  constexpr int kTimes = 6;
  Rig rig;
  Wire slow(rig, "acme");
  slow.Exchange("SETRANGE large 15999999 v\nSETRANGE small 4999 v\n");
  slow.stream().PauseReceiving(true);
  slow.Exchange("GET large\n");
  const std::size_t allocated = AllocatedBytes();
  const std::size_t charged = rig.server.counters().buffered_bytes;
  for (int i = 0; i < kTimes; ++i) slow.Exchange(GetParam()() + "GET small\nINCR done\n");
  ASSERT_EQ(Wire(rig, "acme").Exchange("INCRBY done 0\n"), fmt::format(":{}\r\n", kTimes));
  EXPECT_LT(AllocatedBytes(), allocated + kMiB);
  EXPECT_LT(rig.server.counters().buffered_bytes, charged + kMiB);
}

std::string TooLargeAReply() { return "MGET large large large large large\n"; }

std::string WatchOfLongKeys() {
  std::vector<std::string> words{"WATCH"};
  while (words.size() < 100) words.push_back(fmt::format("{:30000}", words.size()));
  std::string request;
  Writer(request, Protocol::kResp2).Bulks(words);
  return request + "UNWATCH\n";
}

INSTANTIATE_TEST_SUITE_P(Replies, TakenBack, testing::Values(TooLargeAReply, WatchOfLongKeys));

TEST(UnreadReplies, GetNoRoomFromTheSentPartOfOneThatIsStillInMemory) {
  Rig rig({.max_buffered_bytes = 64 * kMiB});
  Wire(rig, "acme").Exchange("SETRANGE large 2999999 v\nSETRANGE small 2999 v\n");
  std::deque<Wire> readers;
  while (readers.size() < 4) {
    readers.emplace_back(rig, "acme").stream().PauseReceiving(true);
  }
  for (Wire& reader : readers) reader.Exchange("GET large\n");
  std::string requests;
  for (int i = 0; i < 10'000; ++i) requests += "GET small\n";
  for (Wire& reader : readers) reader.Exchange(requests);
  EXPECT_THAT(rig.server.counters().buffered_bytes,
              testing::AllOf(testing::Gt(16 * kMiB), testing::Lt(32 * kMiB)));
}

}  // namespace
}  // namespace neap::redis
