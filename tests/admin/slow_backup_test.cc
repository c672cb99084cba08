// A backup's files are lent to it only until they are due to be purged, and yet it finishes.
#include <gmock/gmock.h>

#include "host/copies/images.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

class SlowBackup : public testing::Test {
 protected:
  SlowBackup() {
    rig_.Change([](catalog::Database& record) {
      record.settings.slice_bytes = 4 * kKiB;
      record.settings.compression = Compression::kNone;
    });
    rig_.Fill(0, kKeys, tag_);
    EXPECT_EQ(rig_.Do(0, {"SET", "secret", "the secret value"}), "OK");
    rig_.world().RunFor(3 * Rig::kInterval);
  }

  // Each file takes the folder a few operations.
  void Begin(Duration latency) {
    rig_.desk().disk().conditions().latency = {latency, latency};
    rig_.desk().Spawn([](auto backup, std::optional<bool>& done) -> Task<> {
      done = (co_await backup).has_value();
    }(BackUp(rig_.admin(), "acme", rig_.desk().disk()), done_));
    ASSERT_TRUE(rig_.world().RunUntil([&] { return rig_.desk().disk().Paths().size() > 4; }));
  }
  void ExpectFinishes(Duration within) {
    rig_.world().RunFor(within);
    ASSERT_EQ(done_, true);
    rig_.desk().disk().conditions().latency = {20us, 200us};
    rig_.Must(Restore(rig_.admin(), "back", rig_.desk().disk(), {}));
    rig_.Use("back");
    rig_.ExpectFilled(0, kKeys, tag_);
  }

  // Changes every slice in every interval, so that no file of one moment is part of the next.
  // Returns how many passed.
  int Outlast(const std::function<bool()>& ended) {
    EXPECT_EQ(rig_.Do(0, {"DEL", "secret"}), "1");
    int intervals = 0;
    for (; intervals < 10 && !ended(); ++intervals) {
      rig_.Fill(0, kKeys, std::string(400, 'w'));
      rig_.world().RunFor(Rig::kPurgeBound);
      EXPECT_THAT(rig_.Search("the secret value"), testing::IsEmpty());
      EXPECT_THAT(rig_.Search(tag_), testing::IsEmpty());
    }
    return intervals;
  }

  static constexpr std::size_t kKeys = 1000;
  std::string tag_ = std::string(400, 'v');
  Rig rig_;
  std::optional<bool> done_;
};

TEST_F(SlowBackup, MakesNoPurgeLate) {
  Begin(1s);
  ASSERT_EQ(rig_.Do(0, {"DEL", "secret"}), "1");
  rig_.world().RunFor(Rig::kPurgeBound);
  ASSERT_FALSE(done_.has_value());
  EXPECT_THAT(rig_.Search("the secret value"), testing::IsEmpty());
  rig_.desk().disk().conditions().latency = {20us, 200us};
  ExpectFinishes(Rig::kInterval);
}

TEST_F(SlowBackup, FinishesIfItTakesMostOfAnInterval) {
  Begin(300ms);
  rig_.world().RunFor(Rig::kInterval / 2);
  ASSERT_FALSE(done_.has_value());
  ExpectFinishes(3 * Rig::kInterval);
}

TEST_F(SlowBackup, FinishesIfItTakesManyIntervalsAndStillHoldsItsMoment) {
  Begin(1s);
  EXPECT_GT(Outlast([this] { return done_.has_value(); }), 2);
  // Nothing that was sealed stays. A rewrite may be under way.
  rig_.world().RunFor(2s);
  EXPECT_THAT(rig_.StrayAndMissingFiles(0), testing::SizeIs(testing::Lt(10)));
  ExpectFinishes(0s);
  EXPECT_EQ(rig_.Do(0, {"GET", "secret"}), "the secret value");
}

// It could not finish otherwise: see journal/limits-with-no-fix.md.
TEST_F(SlowBackup, GetsPurgedValuesThatTheHostsHoldOnlySealed) {
  Begin(1s);
  rig_.Fill(0, kKeys, std::string(400, 'w'));
  rig_.world().RunFor(2 * Rig::kPurgeBound);
  ASSERT_THAT(rig_.Search(tag_), testing::IsEmpty());
  const std::size_t in_time = rig_.desk().disk().Search(tag_).size();
  ASSERT_TRUE(rig_.world().RunUntil([&] { return done_.has_value(); }, 10 * Rig::kInterval));
  const std::size_t in_all = rig_.desk().disk().Search(tag_).size();
  EXPECT_EQ(done_, true);
  EXPECT_GT(in_all, in_time);
  EXPECT_THAT(rig_.Search(tag_), testing::IsEmpty());
}

TEST_F(SlowBackup, AndIfItsCommandIsNearlyAlwaysStopped) {
  Begin(1ms);
  // It runs for 2 to 10 ms in turn. The sum of random times could fall short of what it needs.
  const auto stutter = [](sim::Runtime& command, io::Runtime& clock) -> Task<> {
    for (int turn = 0;; ++turn) {
      command.Pause();
      co_await io::Sleep(clock, Rig::kInterval / 3);
      command.Resume();
      co_await io::Sleep(clock, 2ms + (turn % 9 * 1ms));
    }
  };
  rig_.worker().Spawn(stutter(rig_.desk().runtime(), rig_.worker().runtime()));
  EXPECT_GT(Outlast([this] { return done_.has_value(); }), 2);
  rig_.worker().Kill();
  rig_.desk().runtime().Resume();
  rig_.StartWorker();
  ExpectFinishes(0s);
  EXPECT_EQ(rig_.Do(0, {"GET", "secret"}), "the secret value");
}

TEST_F(SlowBackup, GoesOnFromANewMomentAfterAFailover) {
  Begin(1s);
  rig_.machine(0).Kill();
  rig_.world().RunFor(5s);
  rig_.Start(0);
  rig_.world().RunFor(10s);
  EXPECT_GT(Outlast([this] { return done_.has_value(); }), 1);
  ExpectFinishes(0s);
}

class SlowBackupInALongInterval : public SlowBackup {
 protected:
  SlowBackupInALongInterval() {
    rig_.Change([](catalog::Database& record) { record.settings.interval = 168h; });
    rig_.Reconnect({.patience = 20s});
    Begin(2s);
    rig_.world().RunFor(1s);
  }

  std::vector<std::string> RunFilesOfTheLender() {
    std::vector<std::string> paths = rig_.machine(0).disk().Paths();
    std::erase_if(paths, [](const std::string& path) { return !path.starts_with("files/0"); });
    return paths;
  }
  void ExpectPurgeIsNotHeldUp() {
    rig_.Fill(0, kKeys, std::string(400, 'w'));
    ASSERT_EQ(rig_.Do(0, {"DEL", "secret"}), "1");
    rig_.world().RunFor(1s);
    const Duration asked = rig_.world().elapsed();
    rig_.Must(PurgeDatabase(rig_.admin(), "acme", /*wait=*/true));
    EXPECT_LT(rig_.world().elapsed() - asked, 10s);
    EXPECT_FALSE(done_.has_value());
    EXPECT_THAT(rig_.Search("the secret value"), testing::IsEmpty());
    EXPECT_THAT(rig_.Search(tag_), testing::IsEmpty());
  }
};

TEST_F(SlowBackupInALongInterval, HoldsUpNoPurgeThatIsAskedForAndKeepsItsMoment) {
  ExpectPurgeIsNotHeldUp();
  rig_.desk().disk().conditions().latency = {20us, 200us};
  ExpectFinishes(20s);
  EXPECT_EQ(rig_.Do(0, {"GET", "secret"}), "the secret value");
}

TEST_F(SlowBackupInALongInterval, NorDoesOneThatCannotHaveItsFilesSealed) {
  rig_.Must(rig_.admin().Call("host-0", host::Export{Rig::kDb}));
  ExpectPurgeIsNotHeldUp();
}

TEST_F(SlowBackupInALongInterval, HoldsUpNoDrainAndFinishesElsewhere) {
  const Duration asked = rig_.world().elapsed();
  rig_.Must(Drain(rig_.admin(), "host-0"));
  EXPECT_LT(rig_.world().elapsed() - asked, 20s);
  ASSERT_FALSE(done_.has_value());
  EXPECT_THAT(RunFilesOfTheLender(), testing::IsEmpty());
  rig_.desk().disk().conditions().latency = {20us, 200us};
  ExpectFinishes(20s);
}

TEST_F(SlowBackupInALongInterval, HoldsUpNoDropAndFails) {
  ExpectPurgeIsNotHeldUp();
  EXPECT_THAT(rig_.Must(DropDatabase(rig_.admin(), Rig::kDb)).record.holders, testing::IsEmpty());
  rig_.world().RunFor(1s);  // What was sealed is no longer the database's, and goes a moment later.
  EXPECT_THAT(RunFilesOfTheLender(), testing::IsEmpty());
  rig_.world().RunFor(30s);
  EXPECT_EQ(done_, false);
}

// It goes to the two hosts that have nothing, whose disks are slow.
class SlowClone : public SlowBackup {
 protected:
  SlowClone() {
    rig_.Change([](catalog::Database& record) { record.wanted.resize(2); });
    rig_.Must(Drain(rig_.admin(), "host-2"));
    rig_.Reconnect();
    for (const std::size_t host : {3, 4}) rig_.machine(host).disk().conditions().latency = {1s, 1s};
    rig_.desk().Spawn([](auto clone, std::optional<Result<Created>>& outcome) -> Task<> {
      outcome = co_await clone;
    }(CloneDatabase(rig_.admin(), "acme", "twin"), outcome_));
    rig_.world().RunFor(5s);
    EXPECT_THAT(rig_.Must(rig_.admin().catalog().Find("twin")).wanted,
                testing::UnorderedElementsAre("host-3", "host-4"));
  }

  std::optional<Result<Created>> outcome_;
};

TEST_F(SlowClone, KeepsItsMomentThroughIntervals) {
  ASSERT_FALSE(outcome_.has_value());
  ASSERT_EQ(rig_.Do(0, {"DEL", "secret"}), "1");
  rig_.Fill(0, kKeys, std::string(400, 'w'));
  rig_.world().RunFor(Rig::kPurgeBound);
  ASSERT_TRUE(rig_.Show("twin").record.config.in_sync.empty());
  for (const std::size_t host : {3, 4})
    rig_.machine(host).disk().conditions().latency = {20us, 200us};
  ASSERT_TRUE(rig_.world().RunUntil([&] { return outcome_.has_value(); }, 2min));
  ASSERT_TRUE(outcome_->has_value());
  rig_.Use("twin");
  rig_.ExpectFilled(0, kKeys, tag_);
}

TEST_F(SlowClone, FailsSoonAndSaysWhatToDoIfItsSourceIsDropped) {
  rig_.Must(DropDatabase(rig_.admin(), Rig::kDb));
  for (const std::size_t host : {3, 4})
    rig_.machine(host).disk().conditions().latency = {20us, 200us};
  ASSERT_TRUE(rig_.world().RunUntil([&] { return outcome_.has_value(); }, 1min));
  ASSERT_FALSE(outcome_->has_value());
  EXPECT_THAT(outcome_->error().message, testing::HasSubstr("neap db drop twin"));
  EXPECT_THAT(outcome_->error().message, testing::Not(testing::HasSubstr("again")));
  EXPECT_THAT(outcome_->error().message, testing::HasSubstr("acme, has been dropped"));
  rig_.world().RunFor(10s);
  const DatabaseView twin = rig_.Show("twin");
  EXPECT_THAT(twin.WhyNotServing(), testing::HasSubstr("acme, has been dropped"));
  EXPECT_THAT(rig_.Search(tag_), testing::IsEmpty());
  rig_.Must(DropDatabase(rig_.admin(), twin.record.id));
}

TEST_F(SlowClone, GivesNoVerdictOnADroppedSourceWhileOneOfItsHostsIsSilent) {
  sim::World::Cut(rig_.desk(), rig_.machine(4));
  for (const std::size_t host : {3, 4})
    rig_.machine(host).disk().conditions().latency = {20us, 200us};
  rig_.Must(DropDatabase(rig_.admin(), Rig::kDb));
  ASSERT_TRUE(rig_.world().RunUntil([&] { return outcome_.has_value(); }, 5min));
  ASSERT_FALSE(outcome_->has_value());
  EXPECT_THAT(outcome_->error().message, testing::HasSubstr("can't be run again, since 'acme'"));
  EXPECT_THAT(outcome_->error().message, testing::Not(testing::HasSubstr("db drop")));
  EXPECT_THAT(outcome_->error().message, testing::Not(testing::HasSubstr("safe")));
}

TEST(CloneBesideADrop, FailsOnlyIfItGetsNoData) {
  for (Duration delay = 0ms; delay < 30ms; delay += 1ms) {
    Rig rig;
    rig.Fill(0, 20, "value");
    rig.Reconnect({.patience = 10s});
    Scope dropping;
    dropping.Spawn([](Rig& its, Duration after) -> Task<> {
      while (!co_await its.admin().catalog().Find("twin")) continue;
      co_await io::Sleep(its.desk().runtime(), after);
      std::ignore = co_await DropDatabase(its.admin(), Rig::kDb);
    }(rig, delay));
    const Result<Created> cloned = rig.world().Run(CloneDatabase(rig.admin(), "acme", "twin"));
    rig.world().RunFor(10s);
    EXPECT_EQ(rig.Show("twin").serving(), cloned.has_value()) << delay.count();
    if (!cloned) EXPECT_THAT(cloned.error().message, testing::HasSubstr("can never get its data"));
  }
}

// The desk stands in for a clone's first host.
TEST_F(SlowBackup, SoDoesAClone) {
  sim::Machine& desk = rig_.desk();
  files::FileStore store(desk.runtime(), desk.disk(), desk.network(), {});
  rig_.Must(store.Open());
  desk.disk().conditions().latency = {2s, 2s};
  const catalog::Node primary = rig_.admin().FindHost("host-0").value();
  std::optional<Result<host::CopiedImage>> copied;
  const auto copy = [&]() -> Task<> {
    copied = co_await host::CopyImage(desk.runtime(), desk.network(), store,
                                      {primary.peer, primary.name}, Rig::kDb, DbId{2},
                                      Rig::kInterval, []() -> Task<Result<>> { co_return {}; });
  };
  Scope scope;
  scope.Spawn(copy());
  rig_.world().RunFor(1s);
  EXPECT_GT(Outlast([&] { return copied.has_value(); }), 2);
  ASSERT_TRUE(copied.has_value() && copied->has_value());
  EXPECT_THAT(desk.disk().Search("the secret value"), testing::SizeIs(1));
}

}  // namespace
}  // namespace neap::admin
