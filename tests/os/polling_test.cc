#include "os/polling.h"

#include <gtest/gtest.h>

#include "os/runtime.h"

namespace neap::os {
namespace {

constexpr Uptime kNow = Uptime{} + 1h;

// Of a thousand waits, of which one in so many is long.
int Polled(PollingRule& rule, int one_in) {
  int polled = 0;
  for (int i = 1; i <= 1000; ++i) {
    polled += rule.Pays(kNow) ? 1 : 0;
    rule.OnWaited(i % one_in == 0 ? 1ms : 50us);
  }
  return polled;
}

TEST(Polling, OnlyWhileNearlyAllWaitsAreShort) {
  PollingRule rule;
  EXPECT_EQ(Polled(rule, 30), 0);
  EXPECT_GT(Polled(rule, 500), 800);
  EXPECT_LT(Polled(rule, 1), 5);
}

TEST(Polling, StopsForAWhileOnACoreThatOthersWant) {
  PollingRule rule;
  Polled(rule, 500);
  rule.OnYielded(kNow, 100us);
  EXPECT_TRUE(rule.Pays(kNow));
  rule.OnYielded(kNow, 3ms);
  EXPECT_FALSE(rule.Pays(kNow + 300ms));
  EXPECT_TRUE(rule.Pays(kNow + 1s));
}

TEST(Polling, ALoopThatPollsMissesNoJobOrTimer) {
  Runtime runtime;
  runtime.AllowPolling();
  ThreadPool& pool = runtime.AddPool("commit", 2, Urgency::kCritical);
  int done = 0;
  const auto work = [&]() -> Task<> {
    for (int i = 0; i < 500; ++i) {
      done += co_await pool.Await([] { return 1; });
      co_await io::Sleep(runtime, i % 100 == 0 ? 2ms : 10us);
    }
  };
  runtime.Run(work());
  EXPECT_EQ(done, 500);
}

}  // namespace
}  // namespace neap::os
