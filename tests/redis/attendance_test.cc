#include "redis/attendance.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace neap::redis {
namespace {

// What the simulated network lacks.
struct Socket final : io::Stream, io::Dated {
  void Start(Receiver& /*receiver*/) override {}
  void PauseReceiving(bool /*paused*/) override {}
  void Write(Bytes /*bytes*/) override {}
  [[nodiscard]] std::size_t unsent_bytes() const override { return 0; }
  [[nodiscard]] bool hung_up() const override { return stopped_sending; }
  [[nodiscard]] bool broken() const override { return reset; }
  [[nodiscard]] Uptime CameAt(Uptime read_at, Uptime /*now*/) const override {
    return read_at - unread_for;
  }

  bool stopped_sending = false;
  bool reset = false;
  Duration unread_for{};
};

class Attending : public testing::Test {
 protected:
  sim::World world_{1};
  io::Runtime& runtime_ = world_.AddMachine("host").runtime();
  Stalls stalls_{runtime_};
  Socket socket_;
  Attendance client_{runtime_, stalls_, socket_, socket_, /*id=*/1};
};

// Bug 29.27.
TEST_F(Attending, TheFarewellOfTlsIsAnEndThoughTheSocketStaysOpen) {
  world_.RunFor(500ms);
  EXPECT_TRUE(client_.CheckPresent());
  client_.OnEnd();
  EXPECT_FALSE(client_.CheckPresent());
}

// Bug 29.26.
TEST_F(Attending, TimeInTheKernelCountsOnceAClientHasEnded) {
  socket_.unread_for = 500ms;
  socket_.stopped_sending = true;
  ASSERT_TRUE(client_.ended());
  EXPECT_FALSE(client_.CheckPresent());
}

TEST_F(Attending, ALateWriteInAPipelineIsLeftToItsPrimaryUnlessAResetHasCome) {
  client_.OnEnd();
  client_.OnAnswered();
  world_.RunFor(3s);
  EXPECT_TRUE(client_.CheckPresent());
  EXPECT_TRUE(client_.late() && client_.dated());
  socket_.reset = true;
  EXPECT_FALSE(client_.CheckPresent());
}

TEST_F(Attending, SoIsTheTailOfABulkLoadWhoseEndComesAsReadingGoesOn) {
  client_.OnAnswered();
  client_.OnPause(true);
  world_.RunFor(3s);
  client_.OnPause(false);
  client_.OnIdle(/*whole=*/true);
  client_.OnInput(runtime_.Now(), /*first=*/true);
  socket_.stopped_sending = true;
  ASSERT_TRUE(client_.may_bring_reset());
  world_.Run(client_.AwaitReset());
  EXPECT_FALSE(client_.may_bring_reset());
  EXPECT_TRUE(client_.CheckPresent());
}

TEST_F(Attending, ButNotOneThatWasSentAfterTheLastReply) {
  client_.OnAnswered();
  client_.OnIdle(/*whole=*/true);
  client_.OnInput(runtime_.Now(), /*first=*/true);
  world_.RunFor(500ms);
  socket_.stopped_sending = true;
  EXPECT_FALSE(client_.CheckPresent());
}

TEST_F(Attending, NoWriteFollowsOneThatWasDropped) {
  client_.OnAnswered();
  std::ignore = client_.Dismiss();
  EXPECT_FALSE(client_.CheckPresent());
}

TEST_F(Attending, AStandstillLeavesAWriteLateAndUndated) {
  client_.OnLostTime();
  EXPECT_TRUE(client_.late());
  EXPECT_FALSE(client_.dated());
}

// Bug 30.20.
TEST_F(Attending, ACloseByTheHostCountsAtOnce) {
  client_.OnClosed();
  EXPECT_TRUE(client_.ended());
  EXPECT_FALSE(client_.CheckPresent());
}

}  // namespace
}  // namespace neap::redis
