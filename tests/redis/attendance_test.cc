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
  [[nodiscard]] Uptime CameAt(Uptime read_at, Uptime /*now*/) const override {
    return read_at - unread_for;
  }

  bool stopped_sending = false;
  Duration unread_for{};
};

class Attending : public testing::Test {
 protected:
  sim::World world_{1};
  io::Runtime& runtime_ = world_.AddMachine("host").runtime();
  Stalls stalls_{runtime_};
  Socket socket_;
  Attendance client_{runtime_, stalls_, socket_, socket_};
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

TEST_F(Attending, OneThatOnlyStoppedSendingKeepsItsPlaceOnceAReplyHasShownThat) {
  client_.OnEnd();
  world_.RunFor(350ms);
  EXPECT_TRUE(client_.CheckPresent());
  client_.OnReply();
  world_.RunFor(3s);
  EXPECT_FALSE(client_.MayHaveGone());
}

TEST_F(Attending, NoReplyCountsFromBeforeAStandstillWasFoundEvenInTheSameInstant) {
  client_.OnEnd();
  client_.OnReply();
  client_.OnLostTime();
  EXPECT_FALSE(client_.CheckPresent());
}

TEST_F(Attending, TheEndOfABulkLoadMayFollowAReply) {
  client_.OnPause(true);
  world_.RunFor(3s);
  client_.OnInput(runtime_.Now(), /*first=*/true);
  world_.RunFor(10ms);
  client_.OnReply();
  world_.RunFor(10ms);
  socket_.stopped_sending = true;
  EXPECT_TRUE(client_.CheckPresent());
}

// Bug 29.23.
TEST_F(Attending, ButOneThatComesLaterIsAClose) {
  client_.OnPause(true);
  world_.RunFor(3s);
  client_.OnInput(runtime_.Now(), /*first=*/true);
  client_.OnReply();
  world_.RunFor(150ms);
  socket_.stopped_sending = true;
  EXPECT_FALSE(client_.CheckPresent());
}

}  // namespace
}  // namespace neap::redis
