#include "files/errand.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "files/common.h"
#include "sim/world.h"

namespace neap::files {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr DbId kDb{7};
// So a MiB here takes as long as 128 MiB do on a real host.
constexpr std::size_t kSmallPieceBytes = kKiB;

class ErrandTest : public testing::Test {
 protected:
  ErrandTest() { EXPECT_TRUE(world_.Run(disk_.CreateFolder("files"))); }

  void StartTenants(std::uint64_t bytes_per_ms = 0) {
    tenants_.Spawn([](sim::Runtime& runtime, Pace& pace, std::uint64_t bytes) -> Task<> {
      for (;; co_await io::Sleep(runtime, 1ms)) pace.OnTenant(bytes);
    }(machine_.runtime(), errands_->pace(), bytes_per_ms));
    world_.RunFor(1ms);
  }

  ErrandRef Begin(Duration within, std::uint64_t bytes, Purpose purpose = Purpose::kJob) {
    return errands_->Begin({.purpose = purpose, .within = within, .write_bytes = bytes, .db = kDb});
  }

  // Takes its turns, and returns how many seconds that took.
  Task<double> Do(ErrandRef errand) {
    const Duration began = world_.elapsed();
    for (std::uint64_t done = 0; done < errand->terms().write_bytes; done += kSmallPieceBytes) {
      EXPECT_TRUE(co_await errand->TurnToWrite(kSmallPieceBytes));
    }
    co_return ToSeconds(world_.elapsed() - began);
  }
  std::vector<double> DoAll(const std::vector<ErrandRef>& errands) {
    std::vector<Task<double>> tasks;
    tasks.reserve(errands.size());
    for (const ErrandRef& errand : errands) tasks.push_back(Do(errand));
    return world_.Run(WhenAll(std::move(tasks)));
  }

  void Put(const std::string& path, std::size_t size) {
    Appender appender(world_.Run(disk_.Create(path)).value());
    ASSERT_TRUE(world_.Run(appender.Append(Bytes(std::string(size, 's')))));
    ASSERT_TRUE(world_.Run(appender.Finish()));
    ASSERT_TRUE(world_.Run(disk_.SyncFolder("files")));
  }
  double SecondsToRemove(const std::string& path, Duration within) {
    const Duration began = world_.elapsed();
    EXPECT_TRUE(world_.Run(errands_->shredder().Remove(path, kMiB, within, kDb)));
    return ToSeconds(world_.elapsed() - began);
  }
  void StartRemoving(std::string path, Duration within, DbId db = kDb) {
    removals_.Spawn(Fulfil(errands_->shredder().Remove(std::move(path), kMiB, within, db), {}));
  }

  sim::World world_{1};
  sim::Machine& machine_ = world_.AddMachine("host");
  sim::Disk& disk_ = machine_.disk();
  Errands* errands_ = &machine_.Start<Errands>(machine_.runtime(), disk_, kSmallPieceBytes);
  const double easy_s_ = ToSeconds(errands_->pace().BaseTime(Work::kWrite, kMiB));
  Scope tenants_;
  Scope removals_;
};

TEST_F(ErrandTest, ALongReadGoesInPiecesOnlyWhileTenantsAreActive) {
  std::string file;
  while (file.size() < 50 * kSmallPieceBytes) file += std::to_string(file.size());
  std::size_t longest = 0;
  const auto read = [&](std::uint64_t offset, std::size_t size) -> Task<Result<Bytes>> {
    longest = std::max(longest, size);
    co_return Bytes(file.substr(offset, size));
  };
  const auto read_from = [&](std::uint64_t offset, std::size_t size) {
    longest = 0;
    return std::string(world_.Run(Begin(1h, 0)->ReadInTurns(offset, size, read))->view());
  };
  EXPECT_EQ(read_from(7, 40'000), file.substr(7, 40'000));
  EXPECT_EQ(longest, 40'000);
  StartTenants();
  EXPECT_EQ(read_from(7, 40'000), file.substr(7, 40'000));
  EXPECT_LT(longest, 3 * kSmallPieceBytes);
  EXPECT_EQ(read_from(30'000, 40'000), file.substr(30'000));
}

TEST_F(ErrandTest, NothingWaitsOnAnIdleHostOrWhenItIsDueNow) {
  EXPECT_LT(world_.Run(Do(Begin(1h, kMiB))), 0.01);
  StartTenants();
  EXPECT_LT(world_.Run(Do(Begin({}, kMiB))), 0.01);
}

TEST_F(ErrandTest, UnhurriedErrandsShareTheEasyPace) {
  StartTenants();
  EXPECT_NEAR(world_.Run(Do(Begin(1h, kMiB))), easy_s_, easy_s_ / 20);
  const std::vector errands = {Begin(1h, kMiB), Begin(1h, kMiB), Begin(1h, kMiB)};
  EXPECT_FALSE(errands_->has_room());
  for (const double seconds : DoAll(errands)) EXPECT_NEAR(seconds, 3 * easy_s_, easy_s_ / 5);
  EXPECT_TRUE(errands_->has_room());
}

TEST_F(ErrandTest, EachGoesAsFastAsItsDueTimeNeedsAndNoFaster) {
  StartTenants();
  const std::vector<double> took = DoAll({Begin(1s, kMiB), Begin(2s, 4 * kMiB), Begin(1h, kMiB)});
  EXPECT_NEAR(took[0], 0.98, 0.02);
  EXPECT_NEAR(took[1], 1.98, 0.02);
  EXPECT_NEAR(took[2], 2 + easy_s_, 0.5);
}

TEST_F(ErrandTest, OneThatStallsHoldsUpNoOtherAndIsStillOnTime) {
  StartTenants();
  const ErrandRef stalled = Begin(6s, 2 * kMiB);
  EXPECT_NEAR(world_.Run(Do(Begin(1h, kMiB))), easy_s_, easy_s_ / 20);
  EXPECT_NEAR(world_.Run(Do(stalled)), 6 - easy_s_, 0.1);
}

TEST_F(ErrandTest, AJobHasTheDiskToItselfOnlyOnceItIsWellOverdue) {
  StartTenants();
  const ErrandRef job = Begin(1s, kSmallPieceBytes);
  world_.RunFor(1500ms);
  world_.Run(Do(job));
  EXPECT_TRUE(errands_->pace().spares_disk());
  world_.RunFor(1s);
  world_.Run(Do(job));
  EXPECT_FALSE(errands_->pace().spares_disk());
  EXPECT_EQ(job->terms().within, 0s);
}

TEST_F(ErrandTest, OneThatIsHurriedWhenJustOverdueSaysSoInItsTerms) {
  const ErrandRef job = Begin(1s, kSmallPieceBytes);
  world_.RunFor(1500ms);
  job->Hurry();
  EXPECT_EQ(job->terms().within, 0s);
}

TEST_F(ErrandTest, ThePaceKeepsUpWithTenantsWrites) {
  StartTenants(kKiB);
  EXPECT_LT(world_.Run(Do(Begin(1h, kMiB))), 0.5);
}

TEST_F(ErrandTest, HasteningADatabaseBringsItsErrandsForward) {
  StartTenants();
  const ErrandRef errand = Begin(1h, kMiB);
  errands_->Hasten(DbId{8}, 1ms);
  errands_->Hasten(kDb, 1s);
  EXPECT_NEAR(world_.Run(Do(errand)), 0.98, 0.02);
  EXPECT_FALSE(errands_->has_room());
}

TEST_F(ErrandTest, RoomIsKeptForTheWorkThatFreesIt) {
  disk_.conditions().capacity_bytes = 32 * kMiB;  // Margins of 1 and 2 MiB.
  errands_->space().Watch({[] { return 3 * kMiB; }, [] { return 10 * kMiB; }}, [] {});
  const auto fits = [&](Purpose purpose, std::uint64_t mib) {
    Space::Share room = errands_->space().NewReservation();
    return world_.Run(errands_->space().Reserve(room, purpose, mib * kMiB)).has_value();
  };
  for (const auto& [purpose, most_mib] : {std::pair(Purpose::kLog, 32),
                                          {Purpose::kFlush, 31},
                                          {Purpose::kJob, 28},
                                          {Purpose::kCopy, 13}}) {
    EXPECT_TRUE(fits(purpose, most_mib));
    EXPECT_FALSE(fits(purpose, most_mib + 1));
  }
}

TEST_F(ErrandTest, AFullDiskStaysLowUntilItHasRoomWorthTaking) {
  disk_.conditions().capacity_bytes = 32 * kMiB;  // Margins of 1 and 2 MiB.
  std::uint64_t slice_bytes = 0;
  errands_->space().Watch({.largest_slice_bytes = [&] { return slice_bytes; }}, [] {});
  for (const auto& [spare_kib, low] :
       {std::pair(10, false), {0, true}, {10, true}, {1100, false}, {10, false}}) {
    slice_bytes = (29 * kMiB) - (spare_kib * kKiB);
    world_.RunFor(2s);
    EXPECT_EQ(errands_->space().low(), low) << spare_kib;
  }
}

TEST_F(ErrandTest, AJobWaitsAWhileForAnothersRoom) {
  disk_.conditions().capacity_bytes = 32 * kMiB;
  ErrandRef first = Begin({}, 20 * kMiB);
  ASSERT_TRUE(world_.Run(first->Reserve()));
  EXPECT_EQ(world_.Run(Begin({}, 20 * kMiB)->Reserve()).error().kind, ErrorKind::kUnavailable);
  io::Timer end(machine_.runtime());
  end.Set(1s, [&] { first.reset(); });
  EXPECT_TRUE(world_.Run(Begin({}, 20 * kMiB)->Reserve()));
}

TEST_F(ErrandTest, TenantsAreStoppedBeforeJobsHaveWrittenWhatTheyReserved) {
  disk_.conditions().capacity_bytes = 32 * kMiB;
  errands_->space().Watch({.unflushed_bytes = [] { return kMiB; }}, [] {});
  for (const auto& [mib, low] : {std::pair(28, false), {30, true}, {20, false}}) {
    const ErrandRef job = Begin(1h, mib * kMiB);
    ASSERT_TRUE(world_.Run(job->Reserve()));
    world_.RunFor(2s);
    EXPECT_EQ(errands_->space().low(), low) << mib;
  }
}

TEST_F(ErrandTest, JobsSideBySideLeaveRoomForTenants) {
  disk_.conditions().capacity_bytes = 32 * kMiB;
  errands_->space().Watch({.databases = [] { return 10; }}, [] {});
  for (std::uint64_t mib = 1; mib <= 16; ++mib) {
    std::vector<ErrandRef> jobs{Begin({}, mib * kMiB)};
    while (world_.Run(jobs.back()->Reserve())) jobs.push_back(Begin({}, mib * kMiB));
    EXPECT_EQ(jobs.size() - 1, 28 / mib);
    EXPECT_FALSE(errands_->space().low()) << mib;
  }
}

TEST_F(ErrandTest, AJobWaitsOnlyAWhileForPassingBytesBeforeItTakesTenantsRoom) {
  disk_.conditions().capacity_bytes = 32 * kMiB;
  Put("files/a", 10 * kMiB);
  Space::Share passage = errands_->space().NewPassage();
  passage.Set(10 * kMiB);
  const ErrandRef job = Begin({}, 20 * kMiB);
  const Duration began = world_.elapsed();
  EXPECT_TRUE(world_.Run(job->Reserve()));
  EXPECT_TRUE(world_.Run(job->TurnToWrite((20 * kMiB) + kKiB)));
  EXPECT_NEAR(ToSeconds(world_.elapsed() - began), 5, 0.5);
}

// As when each host is full of its own jobs' output, which waits for room on the others.
TEST_F(ErrandTest, JobsThatWaitForEachOtherGetTenantsRefused) {
  disk_.conditions().capacity_bytes = 32 * kMiB;
  errands_->space().Watch({.databases = [] { return 10; }}, [] {});
  Put("files/a", 28 * kMiB);
  Space::Share passage = errands_->space().NewPassage();
  passage.Set(28 * kMiB);
  const auto low_beside = [&](std::uint64_t job_bytes) {
    const ErrandRef job = Begin({}, job_bytes);
    EXPECT_TRUE(world_.Run(job->Reserve()));
    world_.RunFor(2s);
    return errands_->space().low();
  };
  const bool refused = low_beside(5 * kMiB / 2);
  EXPECT_FALSE(low_beside(3 * kMiB / 2));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(refused) << "bug 22.72", "bug 22.72");
}

TEST_F(ErrandTest, AJobThatIsKeptWaitingHastensTheWorkThatHasItsRoom) {
  disk_.conditions().capacity_bytes = 32 * kMiB;
  const ErrandRef first = Begin(1h, 15 * kMiB);
  ASSERT_TRUE(world_.Run(first->Reserve()));
  EXPECT_FALSE(world_.Run(Begin(1min, 15 * kMiB)->Reserve()));
  EXPECT_LT(first->time_left(), 30s);
}

TEST_F(ErrandTest, AJobThatMayNotFitIsTriedOnlyNowAndThen) {
  disk_.conditions().capacity_bytes = 32 * kMiB;
  EXPECT_TRUE(world_.Run(Begin({}, 40 * kMiB)->Reserve()));
  EXPECT_FALSE(world_.Run(Begin({}, 40 * kMiB)->Reserve()));
  world_.RunFor(1min);
  EXPECT_TRUE(world_.Run(Begin({}, 40 * kMiB)->Reserve()));
}

TEST_F(ErrandTest, AFileIsCutDownInTurnsOnlyWhileTenantsAreActive) {
  for (const char* path : {"files/a", "files/b", "files/c"}) Put(path, kMiB);
  EXPECT_LT(SecondsToRemove("files/a", 1h), 0.01);
  StartTenants();
  const double easy_s = ToSeconds(errands_->pace().BaseTime(Work::kFree, kMiB));
  EXPECT_NEAR(SecondsToRemove("files/b", 1h), easy_s, easy_s / 10);
  EXPECT_NEAR(SecondsToRemove("files/c", 300ms), 0.29, 0.02);
  EXPECT_EQ(disk_.UsedBytes(), 0);
}

TEST_F(ErrandTest, TheEarliestDueIsFreedFirst) {
  Put("files/later", kMiB);
  Put("files/sooner", kMiB / 2);
  StartTenants();
  StartRemoving("files/later", 1h, DbId{8});
  world_.RunFor(100ms);
  EXPECT_LT(SecondsToRemove("files/sooner", 1min), 1);
  EXPECT_THAT(disk_.Search("sss"), ElementsAre("files/later (removed)"));
}

TEST_F(ErrandTest, OverdueFilesDoNotWaitForEachOtherOnASlowDisk) {
  constexpr int kFiles = 40;
  for (int i = 0; i < kFiles; ++i) Put(fmt::format("files/{}", i), 16 * kKiB);
  disk_.conditions().sync_latency = {400ms, 400ms};
  StartTenants();
  for (int i = 0; i < kFiles; ++i) StartRemoving(fmt::format("files/{}", i), 30ms);
  world_.RunFor(3s);
  EXPECT_THAT(disk_.Search("sss"), IsEmpty());
  EXPECT_EQ(errands_->shredder().BytesToGo(kDb), 0);
}

TEST_F(ErrandTest, AFileThatIsOpenElsewhereIsNeverCut) {
  Put("files/a", kMiB);
  const auto reader = world_.Run(disk_.Open("files/a")).value();
  StartTenants();
  SecondsToRemove("files/a", 1h);
  EXPECT_EQ(world_.Run(reader->Read(0, kGiB, io::Lane::kRead))->size(), kMiB);
}

TEST_F(ErrandTest, AReplacedFileIsCutDownToo) {
  Put("files/a", kMiB);
  Put("files/new", 10);
  StartTenants();
  const Duration began = world_.elapsed();
  EXPECT_TRUE(world_.Run(errands_->shredder().Replace("files/new", "files/a", 1h)));
  EXPECT_GT(world_.elapsed() - began, 1s);
  EXPECT_EQ(disk_.UsedBytes(), 10);
}

TEST_F(ErrandTest, APowerLossAtAnyStepLeavesTheWholeFileOrNone) {
  for (int trial = 0; trial < 60; ++trial) {
    Put("files/a", 32 * kKiB);
    StartTenants();
    StartRemoving("files/a", 1h);
    const sim::ChangeNumber last = disk_.changes() + (trial % 6);
    ASSERT_TRUE(world_.RunUntil([&] { return disk_.changes() > last; }));
    tenants_.Cancel();
    removals_.Cancel();
    machine_.LosePower();
    errands_ = &machine_.Start<Errands>(machine_.runtime(), disk_, kSmallPieceBytes);
    if (disk_.Paths().empty()) {
      EXPECT_THAT(disk_.Search("sss"), IsEmpty());
    } else {
      EXPECT_EQ(disk_.Contents("files/a").size(), 32 * kKiB);
    }
  }
}

}  // namespace
}  // namespace neap::files
