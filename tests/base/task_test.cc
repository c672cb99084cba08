#include "base/task.h"

#include <gtest/gtest.h>

#include <string>

#include "base/sync.h"

namespace neap {
namespace {

Task<> Visit(Semaphore& semaphore, Signal& leave, std::string& trace, char name) {
  const auto permit = co_await semaphore.Acquire();
  trace += name;
  co_await leave.Wait();
}

TEST(Semaphore, ServesInOrderAndSkipsTheCancelled) {
  Semaphore semaphore(1);
  Signal leave;
  std::string trace;
  Scope kept;
  Scope cancelled;
  kept.Spawn(Visit(semaphore, leave, trace, 'a'));
  cancelled.Spawn(Visit(semaphore, leave, trace, 'b'));
  kept.Spawn(Visit(semaphore, leave, trace, 'c'));
  RunReady();
  EXPECT_EQ(trace, "a");

  cancelled.Cancel();
  leave.NotifyAll();
  RunReady();
  EXPECT_EQ(trace, "ac");

  kept.Cancel();
  EXPECT_TRUE(semaphore.idle());
}

Task<> Sum(std::vector<Task<int>> parts, int& sum) {
  for (const int part : co_await WhenAll(std::move(parts))) sum = sum * 10 + part;
}

TEST(WhenAll, KeepsTheOrderOfItsTasks) {
  const Promise<int> first;
  const Promise<int> second;
  std::vector<Task<int>> parts;
  parts.push_back(first.Get());
  parts.push_back(second.Get());
  int sum = 0;
  Scope scope;
  scope.Spawn(Sum(std::move(parts), sum));
  second.Set(2);
  RunReady();
  EXPECT_EQ(sum, 0);

  first.Set(1);
  RunReady();
  EXPECT_EQ(sum, 12);
  EXPECT_TRUE(scope.empty());
}

}  // namespace
}  // namespace neap
