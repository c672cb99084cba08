// Bug 27.3: writes are dated rightly, though machines were paused with their times since boot.
#include "redis/client.h"
#include "tests/archive/rig.h"

namespace neap::archive {
namespace {

constexpr Duration kPromisedError = 200ms;

struct ArchiveAfterAStandstill : testing::Test, Rig {
  ArchiveAfterAStandstill() {
    RewriteSeldom();
    NEAP_CHECK(TurnOn());
    Must(admin::SetArchive(admin(), {.keep = 24h, .every = 20s}));
    world().RunFor(3s);
    EXPECT_EQ(Do(0, {"SET", "count", "0"}), "OK");
    client_ = std::make_unique<redis::Client>(outside_.runtime(), outside_.network(), "host-0:1");
    NEAP_CHECK(world().Run(client_->LogIn("acme", "secret", 10s)));
  }

  // The first write is sent just before they wake.
  void PauseAndWrite(std::size_t hosts, Duration pause) {
    began_ = world().WallTime();
    for (std::size_t host = 0; host < hosts; ++host) machine(host).runtime().PauseWithClocks(false);
    world().RunFor(pause);
    while (world().WallTime() < began_ + pause + 3s) {
      sent_.push_back(world().WallTime());
      client_->Send({"INCR", "count"});
      world().RunFor(1ms);
      for (std::size_t host = 0; host < hosts; ++host) {
        if (machine(host).runtime().paused()) machine(host).runtime().Resume();
      }
      ASSERT_NE(world().Run(client_->Receive(10s)).value().kind, redis::Reply::Kind::kError);
      answered_.push_back(world().WallTime());
      world().RunFor(100ms);
    }
  }
  void ExpectEachMomentIsTrue() {
    for (Instant at = began_ + 100ms; at < answered_.back(); at += 400ms) {
      const Result<admin::Restored> restored = Restore(at);
      ASSERT_TRUE(restored) << restored.error().message;
      Use(restored->copy.record.name);
      const std::ptrdiff_t count = std::stoi(Do(3, {"GET", "count"}));
      Use("acme");
      const auto by = [](const std::vector<Instant>& times, Instant limit) {
        return std::ranges::upper_bound(times, limit) - times.begin();
      };
      EXPECT_LE(count, by(sent_, restored->moment + kPromisedError)) << (at - began_) / 1ms;
      EXPECT_GE(count, by(answered_, restored->moment - kPromisedError)) << (at - began_) / 1ms;
    }
  }
  Duration TimeAWrite() {
    const Instant began = world().WallTime();
    EXPECT_EQ(Do(0, {"SET", "other", "v"}), "OK");
    return world().WallTime() - began;
  }

 private:
  sim::Machine& outside_ = world().AddMachine("tenant");
  std::unique_ptr<redis::Client> client_;
  Instant began_;
  std::vector<Instant> sent_;
  std::vector<Instant> answered_;
};

TEST_F(ArchiveAfterAStandstill, OfAllHostsHasNoWriteThatWasSentLater) {
  PauseAndWrite(kHosts, 1100ms);
  ExpectEachMomentIsTrue();
}

TEST_F(ArchiveAfterAStandstill, NorAfterOneOfThePrimaryAlone) {
  PauseAndWrite(1, 700ms);
  ExpectEachMomentIsTrue();
}

TEST_F(ArchiveAfterAStandstill, NorIfASuccessorShipsTheLog) {
  PauseAndWrite(kHosts, 1100ms);
  machine(0).Kill();
  world().RunFor(10s);
  ExpectEachMomentIsTrue();
}

TEST_F(ArchiveAfterAStandstill, NorDoesABackupHave) {
  Must(admin::ChangeDatabase(admin(), "acme", {.archived = false}));
  for (std::size_t host = 0; host < kHosts; ++host) machine(host).runtime().PauseWithClocks(false);
  world().RunFor(1100ms);
  for (std::size_t host = 0; host < kHosts; ++host) machine(host).runtime().Resume();
  const Instant sent = world().WallTime();
  EXPECT_LT(TimeAWrite(), 100ms) << "no date of a write matters without the archive";
  EXPECT_GE(Must(admin::BackUp(admin(), "acme", desk().disk())).moment, sent - kPromisedError);
}

TEST_F(ArchiveAfterAStandstill, OneClockThatStepsAheadHoldsUpNoWrite) {
  for (const std::size_t host : {0, 1}) {
    machine(host).runtime().SetClockError(30s);
    for (int i = 0; i < 40; ++i, world().RunFor(100ms)) EXPECT_LT(TimeAWrite(), 100ms);
    machine(host).runtime().SetClockError(0s);
    world().RunFor(5s);
  }
}

}  // namespace
}  // namespace neap::archive
