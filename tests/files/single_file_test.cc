#include "files/single_file.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "sim/world.h"

namespace neap::files {
namespace {

class SingleFileTest : public ::testing::Test {
 protected:
  Task<> Commit() {
    for (;; co_await io::Sleep(runtime_, 10ms)) pace_.OnTenant();
  }

  Task<> Operate(Duration length, char name = ' ') {
    const auto operation = [&]() -> Task<> {
      order_ += name;
      most_running_ = std::max(most_running_, ++running_);
      co_await io::Sleep(runtime_, length);
      --running_;
    };
    co_await line_.Run(operation());
  }

  // Operations of `length`, one every millisecond. Returns the most that ran at once.
  int Offer(int count, Duration length) {
    most_running_ = 0;
    for (int i = 0; i < count; ++i) {
      operations_.Spawn(Operate(length));
      world_.RunFor(1ms);
    }
    return most_running_;
  }

  sim::World world_{1};
  io::Runtime& runtime_ = world_.AddMachine("host").runtime();
  Pace pace_{runtime_};
  SingleFile line_{runtime_, pace_};
  std::string order_;
  int running_ = 0;
  int most_running_ = 0;
  Scope commits_;
  Scope operations_;
};

TEST_F(SingleFileTest, ABurstGoesInSingleFileAndInOrder) {
  commits_.Spawn(Commit());
  for (const char name : {'a', 'b', 'c', 'd'}) operations_.Spawn(Operate(100ms, name));
  world_.RunFor(1s);
  EXPECT_EQ(order_, "abcd");
  EXPECT_EQ(most_running_, 1);
}

TEST_F(SingleFileTest, TheDiskRestsForAsLongAsAnOperationTook) {
  commits_.Spawn(Commit());
  for (const char name : {'a', 'b'}) operations_.Spawn(Operate(1ms, name));
  world_.RunFor(1900us);
  EXPECT_EQ(order_, "a");
  world_.RunFor(200us);
  EXPECT_EQ(order_, "ab");
}

TEST_F(SingleFileTest, NothingWaitsWhileNoTenantIsActive) {
  pace_.OnTenant();
  world_.RunFor(2s);
  EXPECT_EQ(Offer(100, 1s), 100);
}

TEST_F(SingleFileTest, KeepsUpWithASlowDiskAndThenNarrowsAgain) {
  commits_.Spawn(Commit());
  Offer(10'000, 10ms);
  EXPECT_GT(order_.size(), 9'900);
  world_.RunFor(2s);
  EXPECT_EQ(Offer(10, 10ms), 1);
}

// Files are removed two at a time. If each removal waited behind the writes, they would pile up.
TEST_F(SingleFileTest, QuickOperationsDoNotQueueBehindADiskThatCannotKeepUp) {
  const auto repeat = [this](Duration length, char name) -> Task<> {
    for (;;) co_await Operate(length, name);
  };
  commits_.Spawn(Commit());
  Scope callers;
  for (int writer = 0; writer < 200; ++writer) callers.Spawn(repeat(50ms, 'w'));
  callers.Spawn(repeat(1ms, 'r'));
  world_.RunFor(10s);
  order_.clear();
  world_.RunFor(10s);
  EXPECT_NEAR(std::ranges::count(order_, 'r'), 2000, 100);  // Unpaced a fifth of the time.
}

TEST_F(SingleFileTest, AnOperationThatHangsIsPassed) {
  commits_.Spawn(Commit());
  operations_.Spawn(Operate(1h, 'a'));
  operations_.Spawn(Operate(1ms, 'b'));
  world_.RunFor(3s);
  EXPECT_EQ(order_, "ab");
}

TEST_F(SingleFileTest, CancelledOperationsLeaveNoStrain) {
  commits_.Spawn(Commit());
  Offer(10, 1h);
  operations_.Cancel();
  running_ = 0;
  world_.RunFor(10s);
  EXPECT_EQ(Offer(10, 10ms), 1);
}

}  // namespace
}  // namespace neap::files
