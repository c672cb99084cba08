#include "log/log.h"

#include <gmock/gmock.h>

#include <cstring>

#include "base/checksum.h"
#include "tests/log/logged_host.h"

namespace neap::log {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr DbId kA{1};
constexpr DbId kB{2};

class LogTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(host.Open()); }

  // Stops the host, and starts it on a disk that `edit` has changed.
  template <class Edit>
  Result<> RebootWith(Edit edit) {
    host.machine.LosePower();
    sim::Disk::Image image = host.disk.TakeImage();
    edit(image.files);
    host.disk.Restore(image);
    return host.Open();
  }

  std::string SegmentWith(std::string_view text) { return host.disk.Search(text).at(0); }

  LoggedHost host;
};

TEST_F(LogTest, OneSyncCommitsATurnAndOneMoreCommitsWhatCameDuringIt) {
  const std::uint64_t before = host.disk.file_syncs();
  for (int i = 0; i < 50; ++i) host.Append(i % 2 == 0 ? kA : kB, "first");
  Lsn last = 0;
  for (int i = 0; i < 5; ++i) {
    host.world.RunFor(10us);
    last = host.Append(kA, "second");
  }
  EXPECT_EQ(host.log->stalled_for(), 50us);
  host.world.Run(host.log->WaitDurable(last));
  EXPECT_EQ(host.disk.file_syncs() - before, 2);
  EXPECT_EQ(host.durable_calls, (std::map<DbId, int>{{kA, 2}, {kB, 1}}));
  EXPECT_EQ(host.log->stalled_for(), 0us);
}

TEST_F(LogTest, OldValuesLeaveTheDiskInTimeAndThenNothingHappens) {
  host.Commit(kA, "secret", 100s);
  const Instant written = *host.log->OldestData(kA);
  host.world.RunFor(100s);
  EXPECT_THAT(host.disk.Search("secret"), ElementsAre(HasSubstr("checkpoints/")));
  EXPECT_EQ(host.log->OldestData(kA), written);

  host.Flush(kA, 100s);
  host.world.RunFor(100s);
  EXPECT_THAT(host.disk.Search("secret"), IsEmpty());
  EXPECT_EQ(host.log->OldestData(kA), std::nullopt);
  EXPECT_LT(host.disk.UsedBytes(), 64 * kKiB);

  const std::uint64_t events = host.world.timeline().events_run();
  host.world.RunFor(1000h);
  EXPECT_EQ(host.world.timeline().events_run(), events);
}

TEST_F(LogTest, ReadErrorsAtStartLoseNothingHoweverLongTheyLast) {
  host.Commit(kA, "checkpointed");
  ASSERT_TRUE(host.world.Run(host.log->Scour(kA)));
  host.Commit(kA, "logged");
  host.disk.conditions().read_error_chance = 1;
  host.world.timeline().After(10min, [&] { host.disk.conditions().read_error_chance = 0; });
  ASSERT_TRUE(host.Reboot());
  EXPECT_THAT(host.disk.Search("checkpointed"), Not(IsEmpty()));
  EXPECT_THAT(host.disk.Search("logged"), Not(IsEmpty()));
  EXPECT_THAT(host.records[kA], ElementsAre("checkpointed", "logged"));
}

// A host with several folders does without one that shows no progress for a minute.
TEST_F(LogTest, SegmentsThatAreReadBeforeTheFirstCountAsProgress) {
  for (int i = 0; i < 20; ++i) host.Commit(kA, std::string(64 * kKiB, 'x'));
  host.machine.LosePower();
  host.disk.conditions().failing_paths = SegmentPath(1);
  host.disk.conditions().read_error_chance = 1;
  host.Start();
  host.machine.Spawn([](Log& log) -> Task<> { (void)co_await log.Open(); }(*host.log));
  host.world.RunFor(10s);
  ASSERT_THAT(host.records, IsEmpty());
  const std::uint64_t progress = host.log->opening_progress();
  EXPECT_GT(progress, 0);
  host.world.RunFor(10s);
  EXPECT_EQ(host.log->opening_progress(), progress) << "reads that fail are no progress";
}

TEST_F(LogTest, RestartsDoNotPutOffFreeing) {
  host.Commit(kA, "secret", 100s);
  host.Flush(kA, 100s);
  for (int i = 0; i < 10; ++i) {
    ASSERT_TRUE(host.Reboot());
    host.world.RunFor(10s);
  }
  EXPECT_THAT(host.disk.Search("secret"), IsEmpty());
}

TEST_F(LogTest, AShorterIntervalAppliesToWhatIsLogged) {
  host.Commit(kA, "secret");
  host.Flush(kA, 24h);
  host.world.RunFor(1min);
  ASSERT_THAT(host.disk.Search("secret"), Not(IsEmpty()));
  host.log->ShortenKeep(5s);
  host.world.RunFor(1s);
  EXPECT_THAT(host.disk.Search("secret"), IsEmpty());
}

TEST(Log, StaysWithinItsSize) {
  LoggedHost host(1, {.max_bytes = kMiB});
  ASSERT_TRUE(host.Open());
  for (int i = 0; i < 1000; ++i) {
    host.Commit(kA, std::string(20 * kKiB, 'x'));
    host.Flush(kA, 24h);
    ASSERT_LT(host.disk.UsedBytes(), 8 * kMiB);
  }
}

// The worst case: nothing is ever flushed, and all that a round does is slow.
TEST(Log, AFloodIsSlowedBeforeTheSegmentsPassTheirLimit) {
  constexpr std::uint64_t kLimitBytes = 8 * kMiB;
  LoggedHost host(1, {.max_bytes = kLimitBytes, .least_firm_bytes = 0});
  ASSERT_TRUE(host.Open());
  host.disk.conditions().latency = {2ms, 5ms};
  for (std::uint64_t i = 0; i < 1000; ++i) {
    const DbId db{1 + (i % 20)};
    if (host.records[db].size() > 10) host.records[db].pop_back();
    host.Commit(db, std::string(64 * kKiB, 'x'));
    std::uint64_t bytes = 0;
    for (const std::string& path : host.disk.Paths()) {
      if (path.starts_with(kLogFolder)) bytes += host.disk.Contents(path).size();
    }
    ASSERT_LE(bytes, kLimitBytes) << "after record " << i;
  }
  EXPECT_LT(host.world.elapsed(), 1min);
}

// Each burst fills several segments, and so makes several batches that stand in line.
TEST(Log, ARecordIsHeldBackForASecondInAllAndThatIsNoStall) {
  LoggedHost host(1, {.max_bytes = 8 * kMiB, .least_firm_bytes = 0});
  ASSERT_TRUE(host.Open());
  host.disk.conditions().latency = {2ms, 5ms};
  Duration longest_wait{};
  Duration longest_stall{};
  for (int burst = 0; burst < 30; ++burst) {
    Lsn last = 0;
    for (std::uint64_t i = 0; i < 12; ++i) {
      const DbId db{1 + i};
      host.records[db].resize(1);
      last = host.Append(db, std::string(128 * kKiB, 'x'));
      host.world.RunFor(25ms);
    }
    const Duration sent = host.world.elapsed();
    while (host.log->durable() < last) {
      longest_stall = std::max(longest_stall, host.log->stalled_for());
      host.world.RunFor(1ms);
    }
    longest_wait = std::max(longest_wait, host.world.elapsed() - sent);
  }
  EXPECT_GT(longest_wait, 500ms) << "the log was never crowded";
  EXPECT_LT(longest_wait, 1100ms);
  EXPECT_LT(longest_stall, 100ms);
}

TEST(Log, CommitsAreNotSlowedForRoomThatCannotBeMade) {
  LoggedHost host(1, {.max_bytes = kMiB, .least_firm_bytes = 0});
  ASSERT_TRUE(host.Open());
  host.disk.conditions().failing_paths = kCheckpointFolder;
  host.disk.conditions().write_error_chance = 1;
  for (int i = 0; i < 20; ++i) host.Commit(kA, std::string(64 * kKiB, 'x'));
  ASSERT_TRUE(host.world.RunUntil([&] { return !host.log->freeing(); }, 1s));
  const Duration before = host.world.elapsed();
  for (int i = 0; i < 20; ++i) host.Commit(kA, std::string(64 * kKiB, 'x'));
  EXPECT_LT(host.world.elapsed() - before, 1s);
}

TEST_F(LogTest, ErasingLeavesNothingAndTheDatabaseCanStartAgain) {
  host.Commit(kA, "checkpointed");
  ASSERT_TRUE(host.world.Run(host.log->Scour(kA)));
  host.Commit(kB, "kept");
  host.Append(kA, "unsynced");
  ASSERT_TRUE(host.world.Run(host.log->Erase(kA)));
  EXPECT_THAT(host.disk.Search("checkpointed"), IsEmpty());
  EXPECT_THAT(host.disk.Search("unsynced"), IsEmpty());
  EXPECT_THAT(host.disk.Paths(), Not(testing::Contains(CheckpointPath(kA))));

  host.Commit(kA, "again");
  ASSERT_TRUE(host.Reboot());
  EXPECT_EQ(host.records, (std::map<DbId, Records>{{kA, {"again"}}, {kB, {"kept"}}}));
  EXPECT_THAT(host.lost, IsEmpty());
}

TEST_F(LogTest, ErasingADatabaseThatIsInNoSegmentCheckpointsNoOther) {
  host.Commit(kA, "idle");
  ASSERT_TRUE(host.world.Run(host.log->Scour(kA)));
  host.Commit(kB, "busy");
  ASSERT_TRUE(host.world.Run(host.log->Erase(kA)));
  EXPECT_THAT(host.disk.Search("idle"), IsEmpty());
  EXPECT_THAT(host.disk.Paths(), Not(testing::Contains(CheckpointPath(kB))));

  ASSERT_TRUE(host.Reboot());
  EXPECT_EQ(host.records, (std::map<DbId, Records>{{kB, {"busy"}}}));
  EXPECT_THAT(host.lost, IsEmpty());
  EXPECT_FALSE(host.lost_any);
}

TEST_F(LogTest, AFullDiskOnlyDelaysCheckpoints) {
  for (int i = 0; i < 20; ++i) host.Commit(kA, std::string(10 * kKiB, 'x'));
  host.world.RunFor(1s);
  host.disk.conditions().capacity_bytes = host.disk.UsedBytes() + (100 * kKiB);
  EXPECT_EQ(host.world.Run(host.log->Scour(kA)).error().kind, ErrorKind::kSystem);
  host.world.RunFor(10s);
  host.Commit(kA, "while full");
  EXPECT_FALSE(host.failed);

  host.disk.conditions().capacity_bytes = kGiB;
  host.world.RunFor(10s);
  EXPECT_THAT(host.disk.Search("xxx"), ElementsAre(HasSubstr("checkpoints/")));
  const auto before = host.records;
  ASSERT_TRUE(host.Reboot());
  EXPECT_EQ(host.records, before);
}

TEST_F(LogTest, NothingBecomesDurableAfterAFailedSync) {
  host.Commit(kA, "good");
  host.disk.conditions().sync_error_chance = 1;
  host.Append(kA, "failed");
  host.world.RunFor(1s);
  host.disk.conditions().sync_error_chance = 0;
  host.Append(kA, "later");
  host.world.RunFor(1s);
  EXPECT_TRUE(host.failed);
  EXPECT_EQ(host.log->durable(), 1);
}

TEST_F(LogTest, ATornTailIsNoLossAndItsBytesGo) {
  host.Commit(kA, "whole");
  host.Commit(kA, "torn secret");
  const std::string segment = SegmentWith("torn");
  ASSERT_TRUE(RebootWith([&](auto& files) { files[segment][files[segment].find("torn")] = 0; }));
  EXPECT_FALSE(host.lost_any);
  EXPECT_THAT(host.records[kA], ElementsAre("whole"));
  EXPECT_EQ(host.log->OldestData(kB), Instant{});
  host.world.RunFor(1s);
  EXPECT_THAT(host.disk.Search("secret"), IsEmpty());
  EXPECT_EQ(host.log->OldestData(kB), std::nullopt);
}

TEST_F(LogTest, ATornCopyOfTheLastBatchDoesNotReplaceIt) {
  host.Commit(kA, "saved");
  ASSERT_TRUE(host.Reboot());
  const std::string copy = host.disk.Search("saved").at(1);
  ASSERT_TRUE(RebootWith([&](auto& files) { files[copy][files[copy].find("saved")] = 0; }));
  EXPECT_THAT(host.records[kA], ElementsAre("saved"));
}

TEST_F(LogTest, LargeBatchesDoWithoutZerosAndSmallOnesGetThemBack) {
  const auto zeros = [&] {
    return std::ranges::count(host.disk.Contents(host.disk.Paths().back()), 0);
  };
  for (int i = 0; i < 100; ++i) host.Commit(kA, std::string(100 * kKiB, 'x'));
  EXPECT_LT(host.disk.UsedBytes(), 101 * (100 * kKiB));
  for (int i = 0; i < 100; ++i) host.Commit(kA, "small");
  host.world.RunFor(1s);
  EXPECT_GT(zeros(), kMiB);
}

TEST_F(LogTest, LargeRecordsAreCompressedAndCanStillBeWiped) {
  host.compress = true;
  const std::string filler(kMiB, 'x');
  for (int i = 0; i < 4; ++i) host.Commit(kA, fmt::format("kept {} {}", i, filler));
  host.Commit(kB, "secret" + filler);
  EXPECT_LT(host.disk.UsedBytes(), filler.size());
  const auto before = host.records;
  for (int start = 0; start < 2; ++start) {
    ASSERT_TRUE(host.Reboot());
    ASSERT_EQ(host.records, before);
  }

  ASSERT_THAT(host.disk.Search("secret"), Not(IsEmpty()));
  ASSERT_TRUE(host.world.Run(host.log->Erase(kB)));
  EXPECT_THAT(host.disk.Search("secret"), IsEmpty());
  ASSERT_TRUE(host.Reboot());
  EXPECT_EQ(host.records[kA], before.at(kA));
  EXPECT_FALSE(host.lost_any || !host.lost.empty());
}

TEST(Log, CompressionLetsItHoldAtMostTwiceAsMuch) {
  LoggedHost host(1, {.max_bytes = 2 * kMiB});
  ASSERT_TRUE(host.Open());
  host.compress = true;
  for (int i = 0; i < 4; ++i) host.Commit(kA, std::string(kMiB / 2, 'x'));
  EXPECT_TRUE(host.world.RunUntil([&] { return !host.flushes_wanted.empty(); }, 15s));
}

TEST_F(LogTest, AValueCannotPoseAsABatch) {
  host.Commit(kA, "real");
  // A tenant who knew even the salt could not know where its value would lie.
  const std::string segment = SegmentWith("real");
  std::uint64_t salt = 0;
  std::memcpy(&salt, &host.disk.Contents(segment)[32], sizeof(salt));
  BatchBuilder forged(2, host.world.WallTime());
  const std::string record = Encode(Records{"forged"});
  forged.Add({kB, 0, std::nullopt, record}, 1h);
  const Bytes bytes = std::move(forged).Finish(salt, 0);
  host.Commit(kA, "torn" + std::string(bytes.view()));
  ASSERT_TRUE(RebootWith([&](auto& files) { files[segment][files[segment].find("torn")] = 0; }));
  EXPECT_EQ(host.records, (std::map<DbId, Records>{{kA, {"real"}}}));
  EXPECT_FALSE(host.lost_any);
}

TEST_F(LogTest, ADamagedCheckpointCostsOneDatabaseOnce) {
  host.Commit(kA, "a1");
  host.Commit(kB, "b1");
  ASSERT_TRUE(host.world.Run(host.log->Scour(kA)));
  host.Commit(kA, "a2");
  ASSERT_TRUE(RebootWith([](auto& files) { files[CheckpointPath(kA)].back() ^= 1; }));
  EXPECT_THAT(host.lost, ElementsAre(kA));
  EXPECT_FALSE(host.lost_any);
  EXPECT_EQ(host.records, (std::map<DbId, Records>{{kA, {}}, {kB, {"b1"}}}));

  ASSERT_TRUE(host.Reboot());
  EXPECT_THAT(host.lost, IsEmpty());
}

TEST_F(LogTest, ALogThatEndsBeforeACheckpointOpensAndReportsItsLoss) {
  host.Commit(kA, "a1");
  auto older = host.disk.TakeImage().files;
  for (const char* text : {"a2", "a3", "a4"}) host.Commit(kA, text);
  ASSERT_TRUE(host.world.Run(host.log->Scour(kA)));
  ASSERT_TRUE(RebootWith([&](auto& files) {
    older[CheckpointPath(kA)] = files[CheckpointPath(kA)];
    files = older;
  }));
  EXPECT_TRUE(host.lost_any);

  host.Commit(kA, "a5");
  ASSERT_TRUE(host.Reboot());
  EXPECT_THAT(host.records[kA], testing::Contains("a5"));
}

TEST_F(LogTest, ALaterVersionsFileIsRefusedAndLeftAlone) {
  host.Commit(kA, "a");
  ASSERT_TRUE(host.world.Run(host.log->Scour(kA)));
  const Result<> opened = RebootWith([](auto& files) {
    std::string& file = files[CheckpointPath(kA)];
    file[8] = 9;
    const std::uint64_t checksum = Checksum(file.substr(32), 9);
    file.replace(24, 8, reinterpret_cast<const char*>(&checksum), 8);
  });
  EXPECT_EQ(opened.error().kind, ErrorKind::kTooNew);
  EXPECT_THAT(opened.error().message, HasSubstr("it has format 9"));
  EXPECT_EQ(host.disk.Contents(CheckpointPath(kA))[8], 9);
}

TEST_F(LogTest, ARenameThatFailsYetTakesEffectOnlyDelaysFreeing) {
  host.Commit(kA, "secret");
  host.Flush(kA, 24h);
  for (int step = 1; step < 20; ++step) {
    host.Commit(kB, "another");
    const auto before = host.disk.changes();
    host.machine.Spawn([](Log& log) -> Task<> { std::ignore = co_await log.Scour(kB); }(*host.log));
    if (!host.world.RunUntil([&] { return host.disk.changes() >= before + step; }, 1s)) break;
    host.disk.conditions().late_error_chance = 1;
    std::ignore = host.world.RunUntil([&] { return host.disk.changes() > before + step; }, 1s);
    host.disk.conditions().late_error_chance = 0;
    host.world.RunFor(3s);
    ASSERT_TRUE(host.log->freeing()) << step;
  }
  EXPECT_THAT(host.disk.Search("secret"), IsEmpty());
  ASSERT_TRUE(host.Reboot());
  EXPECT_FALSE(host.lost_any);
}

TEST_F(LogTest, VerifyingFindsDamageInAnyFileAndMendsIt) {
  const auto verify = [&] {
    return host.world.Run(host.log->VerifySegments()) &&
           host.world.Run(host.log->VerifyCheckpoint(kA));
  };
  const std::vector<std::function<void()>> harms = {
      [&] { host.disk.FlipBit(CheckpointPath(kA), 40); },
      [&] { host.disk.FlipBit(SegmentWith("last"), 8); },
      [&] {
        const std::string path = SegmentWith("last");
        host.disk.FlipBit(path, host.disk.Contents(path).find("last"));
      },
      [&] { host.disk.RemoveAll(SegmentWith("last")); },
      [&] { host.disk.RemoveAll(CheckpointPath(kA)); },
      [&] { host.disk.RemoveAll("log"); },
      [&] { host.disk.RemoveAll(); }};
  for (const auto& harm : harms) {
    host.Commit(kA, "first");
    host.Flush(kB, 24h);
    for (const DbId db : {kA, kB}) ASSERT_TRUE(host.world.Run(host.log->Scour(db)));
    host.Commit(kB, "last");
    ASSERT_TRUE(verify());
    harm();
    ASSERT_FALSE(verify());
    ASSERT_TRUE(verify());

    const auto before = host.records;
    ASSERT_TRUE(host.Reboot());
    ASSERT_EQ(host.records, before);
    ASSERT_FALSE(host.lost_any || !host.lost.empty());
  }
}

// On a slow disk the mending takes long, and operators are told why the log can't be freed.
TEST(Log, AFileThatVanishedIsNoLongerBlamedOnceTheLogIsBeingWrittenAnew) {
  for (const bool by_round : {false, true}) {
    LoggedHost host(1, {});
    ASSERT_TRUE(host.Open());
    host.Commit(kB, std::string(by_round ? 1 : kMiB, 'b'));
    host.Commit(kA, "first");
    host.Flush(kA, 24h);
    host.disk.RemoveAll();
    ASSERT_FALSE(host.world.Run(host.log->Scour(kA)));
    ASSERT_EQ(host.log->freeing().error().kind, ErrorKind::kNotFound);

    host.disk.conditions().sync_latency = {2s, 2s};
    std::optional<Result<>> mended;
    Scope scope;
    scope.Spawn([](Log& log, auto& outcome) -> Task<> { outcome = co_await log.Mend(); }(*host.log,
                                                                                         mended));
    host.world.RunFor(5s);
    ASSERT_FALSE(mended.has_value());
    EXPECT_TRUE(host.log->freeing());

    host.disk.RemoveAll();
    EXPECT_TRUE(host.world.RunUntil([&] { return !host.log->freeing(); }, 1min));
  }
}

TEST(Log, MakesRoomByAskingForFlushesOneByOneAndCopiesNothing) {
  LoggedHost host(1, {.max_bytes = 8 * kMiB});
  ASSERT_TRUE(host.Open());
  for (std::uint64_t db = 1; db <= 8; ++db) host.Commit(DbId{db}, std::string(kMiB / 2, 'x'));
  for (std::size_t asked = 1; asked <= 8; ++asked) {
    ASSERT_TRUE(host.world.RunUntil([&] { return !host.flushes_wanted.empty(); }, 5s));
    ASSERT_EQ(host.flushes_wanted.size(), 1);
    EXPECT_THAT(host.disk.Search("xxx"), Not(testing::Contains(HasSubstr("checkpoints/"))));
    host.Flush(host.flushes_wanted.extract(host.flushes_wanted.begin()).value(), 24h);
  }
  host.world.RunFor(1s);
  EXPECT_THAT(host.disk.Search("xxx"), IsEmpty());
}

TEST(Log, CopiesWhatCannotBeFlushed) {
  LoggedHost host(1, {.max_bytes = kMiB});
  ASSERT_TRUE(host.Open());
  host.Commit(kA, std::string(600 * kKiB, 'x'));
  host.world.RunFor(1min);
  EXPECT_THAT(host.disk.Search("xxx"), ElementsAre(HasSubstr("checkpoints/")));
}

TEST_F(LogTest, OverwritingALittleNeverFillsASmallDisk) {
  host.disk.conditions().capacity_bytes = 64 * kMiB;
  host.errands->space().Watch({}, [] {});
  for (int i = 0; i < 2000; ++i) {
    host.Commit(kA, std::string(50 * kKiB, 'x'));
    host.Flush(kA, 24h);
    ASSERT_LT(host.disk.UsedBytes(), 8 * kMiB);
  }
}

TEST_F(LogTest, ItShrinksOnceWritesStop) {
  for (int i = 0; i < 40; ++i) host.Commit(kA, std::string(kMiB, 'x'));
  ASSERT_TRUE(host.world.RunUntil([&] { return !host.flushes_wanted.empty(); }, 15s));
  host.Flush(kA, 24h);
  host.world.RunFor(1s);
  EXPECT_LE(host.disk.UsedBytes(), 17 * kMiB);
}

TEST_F(LogTest, ALowDiskFreesIt) {
  host.errands->space().Watch({}, [&] { host.log->MakeRoom(); });
  for (int i = 0; i < 8; ++i) host.Commit(kA, std::string(kMiB, 'x'));
  host.Flush(kA, 24h);
  host.world.RunFor(1min);
  ASSERT_THAT(host.disk.Search("xxx"), Not(IsEmpty()));
  host.disk.conditions().capacity_bytes = host.disk.UsedBytes() + (100 * kKiB);
  host.world.RunFor(3s);
  EXPECT_THAT(host.disk.Search("xxx"), IsEmpty());
}

TEST_F(LogTest, ACommitWaitsForRoom) {
  host.disk.conditions().capacity_bytes = host.disk.UsedBytes();
  const Lsn lsn = host.Append(kA, std::string(100 * kKiB, 'x'));
  host.world.RunFor(10s);
  EXPECT_FALSE(host.failed);
  EXPECT_LT(host.log->durable(), lsn);

  host.disk.conditions().capacity_bytes = kGiB;
  host.world.Run(host.log->WaitDurable(lsn));
  ASSERT_TRUE(host.Reboot());
  EXPECT_EQ(host.records[kA].size(), 1);
}

TEST_F(LogTest, SoDoesAStart) {
  host.Commit(kA, "kept");
  host.machine.Kill();
  host.disk.conditions().capacity_bytes = host.disk.UsedBytes();
  host.Start();
  Promise<Result<>> opened;
  Scope scope;
  scope.Spawn(Fulfil(host.log->Open(), opened));
  host.world.RunFor(10s);
  ASSERT_FALSE(scope.empty());

  host.disk.conditions().capacity_bytes = kGiB;
  ASSERT_TRUE(host.world.Run(opened.Get()));
  EXPECT_THAT(host.records[kA], ElementsAre("kept"));
}

}  // namespace
}  // namespace neap::log
