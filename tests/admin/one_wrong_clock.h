// tests/admin/one_wrong_clock.h: a cluster in which the clock of host 0's machine can be set.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/admin/rig.h"

namespace neap::admin {

class OneWrongClock : public ::testing::Test {
 protected:
  // Gives a host an address on host 0's machine.
  void PutBesideThePrimary(std::size_t host) {
    rig.machine(host).Kill();
    host::Options options = rig.OptionsOf(host);
    options.self.peer = fmt::format("host-0:{}", 10 + host);
    rig.Start(host, options);
    beside_.push_back(&rig.machine(host));
    rig.world().RunFor(20s);
  }
  // Starts it again on host 0's machine. Otherwise a host takes each start for a reboot.
  void RestartInTheSameBoot(std::size_t host) {
    rig.machine(host).Kill();
    host::Options options = rig.OptionsOf(host);
    if (host > 0) options.self.peer = fmt::format("host-0:{}", 10 + host);
    options.boot = boot_;
    rig.Start(host, options);
  }
  // With no host spare, or the controller would move it.
  void PutABackupBesideThePrimary() {
    for (const std::size_t host : {3, 4}) rig.machine(host).Kill();
    PutBesideThePrimary(1);
    ASSERT_THAT(rig.InSync(), testing::UnorderedElementsAre("host-0", "host-1", "host-2"));
  }
  void SetError(Duration error) {
    for (sim::Machine* machine : beside_) machine->runtime().SetClockError(error);
  }
  void ExpectAKeyToOutlastAFastClock() {
    ASSERT_EQ(rig.Do(0, {"SET", "k", "v", "EX", "3600"}), "OK");
    rig.world().RunFor(5s);
    SetError(24h);
    rig.world().RunFor(10s);
    EXPECT_EQ(rig.Do(0, {"GET", "k"}), "v");
    SetError(0s);
    rig.world().RunFor(10s);
    EXPECT_EQ(rig.Do(0, {"GET", "k"}), "v");
  }
  // So that only an erasure rewrites anything.
  void Rest() {
    rig.Change([](catalog::Database& record) { record.settings.interval = 168h; });
    rig.Fill(0, 20, "value");
    rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  }
  void DeleteASecret() {
    ASSERT_EQ(rig.Do(0, {"SET", "secret", "a-doomed-value"}), "OK");
    ASSERT_EQ(rig.Do(0, {"DEL", "secret"}), "1");
  }
  // Sends it until the database no longer refuses it.
  std::string DoSoon(const std::vector<std::string>& command) {
    for (int i = 0; i < 50; ++i, rig.world().RunFor(200ms)) {
      if (std::string reply = rig.Do(0, command); reply.find("TRYAGAIN") == std::string::npos)
        return reply;
    }
    return "refused for 10 s";
  }
  std::string MillisecondsIn(Duration time) {
    return std::to_string((rig.world().WallTime() + time).time_since_epoch() / 1ms);
  }
  void ExpectExactLives() {
    ASSERT_EQ(DoSoon({"SET", "lock", "v", "EX", "1"}), "OK");
    const std::string end = MillisecondsIn(3s);
    ASSERT_EQ(rig.Do(0, {"SET", "session", "v", "PXAT", end}), "OK");
    EXPECT_EQ(rig.Do(0, {"PEXPIRETIME", "session"}), end);
    EXPECT_NEAR(std::stod(rig.Do(0, {"XADD", "stream", "*", "f", "v"})),
                std::stod(MillisecondsIn(0s)), 200);
    ASSERT_EQ(rig.Do(0, {"DEL", "stream"}), "1");
    const std::string time = rig.Do(0, {"EVAL", "return redis.call('TIME')[1]", "0"});
    EXPECT_NEAR(std::stod(time), ToUnixSeconds(rig.world().WallTime()), 1.2);
    for (const auto& [wait, left] :
         {std::pair(700ms, "2"), {500ms, "1"}, {1500ms, "1"}, {500ms, "0"}}) {
      rig.world().RunFor(wait);
      EXPECT_EQ(rig.Do(0, {"EXISTS", "lock", "session"}), left);
    }
  }
  // The clock is ten minutes fast for a moment, in which one key expires.
  void HaveAFastMoment() {
    lasting_end_ = MillisecondsIn(15min);
    ASSERT_EQ(rig.Do(0, {"SET", "lasting", "v", "PXAT", lasting_end_}), "OK");
    ASSERT_EQ(rig.Do(0, {"SET", "brief", "v", "EX", "300"}), "OK");
    rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
    SetError(10min);
    rig.world().RunFor(5s);
    ASSERT_EQ(rig.Do(0, {"GET", "brief"}), "(nil)");
    SetError(0s);
  }
  void ExpectOldKeysAsTheyWere() {
    EXPECT_EQ(rig.Do(0, {"GET", "brief"}), "(nil)");
    EXPECT_EQ(rig.Do(0, {"PEXPIRETIME", "lasting"}), lasting_end_);
    EXPECT_NEAR(std::stod(rig.Do(0, {"PTTL", "lasting"})),
                std::stod(lasting_end_) - std::stod(MillisecondsIn(0s)), 200);
  }
  void PutHostsBesideThePrimary(std::size_t count = Rig::kHosts - 1) {
    for (std::size_t host = 1; host <= count; ++host) PutBesideThePrimary(host);
  }
  void PutTheRestBesideThePrimary() {
    rig.world().consensus().SetOwnClock(false);
    rig.MoveWorker("host-0:9");
    rig.world().RunFor(5s);
  }
  void PutAllOnOneMachine() {
    PutHostsBesideThePrimary();
    PutTheRestBesideThePrimary();
  }
  void KillAll() {
    for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).Kill();
  }
  // Of a cluster on one machine.
  void StartAll() {
    for (std::size_t host = 0; host < Rig::kHosts; ++host) RestartInTheSameBoot(host);
  }
  // Each simulated machine has its own, so the others' drift until they read as host 0's.
  void ShareTheBootClock() {
    constexpr Duration kLength = 1000s;
    KillAll();
    for (std::size_t host = 0; host < Rig::kHosts; ++host) {
      const Duration behind = rig.machine(0).runtime().Now() - rig.machine(host).runtime().Now();
      rig.machine(host).runtime().SetDrift(ToSeconds(behind) / ToSeconds(kLength));
    }
    rig.world().RunFor(kLength);
    for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).runtime().SetDrift(0);
  }
  // One machine, in one boot. A host keeps to that format until it restarts.
  void KeepTheOnlyClock() {
    PutHostsBesideThePrimary();
    ShareTheBootClock();
    StartAll();
    rig.world().RunFor(1min);
    PutTheRestBesideThePrimary();
  }
  void StartAllAfterAReboot() {
    ++boot_;
    StartAll();
  }
  Instant MostClaimed() { return rig.MostClaimed("acme"); }
  void ExpectIdle() {
    rig.world().RunFor(20s);
    const LogIndex before = rig.replica(0).store().history().last().index;
    rig.world().RunFor(10s);
    EXPECT_LE(rig.replica(0).store().history().last().index, before + 1);
  }

  Rig rig;
  std::uint64_t boot_ = 1;
  std::string lasting_end_;
  std::vector<sim::Machine*> beside_{&rig.machine(0), &rig.desk()};
};

}  // namespace neap::admin
