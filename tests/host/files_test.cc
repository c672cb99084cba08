// Jobs are cut off, files are damaged, clocks jump and disks fill, and the files still come right.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "replication/timing.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

constexpr Duration kInterval = Cluster::kInterval;

void ExpectOnlyLiveFiles(Cluster& cluster) {
  // At some moment, that is. Rewrites keep coming.
  EXPECT_TRUE(cluster.world().RunUntil(
      [&] {
        return cluster.StrayAndMissingFiles(0).empty() && cluster.StrayAndMissingFiles(1).empty() &&
               cluster.StrayAndMissingFiles(2).empty();
      },
      kInterval / 2))
      << ::testing::PrintToString(cluster.StrayAndMissingFiles(0));
}

std::string FileWith(Cluster& cluster, std::size_t host, std::string_view bytes) {
  for (const std::string& path : cluster.machine(host).disk().Search(bytes)) {
    if (path.starts_with("files/")) return path;
  }
  return "";
}

TEST(Files, ADeletedKeyLeavesAllThreeCopiesWithinOneInterval) {
  Cluster cluster;
  ASSERT_EQ(cluster.Do(0, {"SET", "a-doomed-name", "a-doomed-value"}), "OK");
  cluster.Fill(0, 400, "kept");
  cluster.world().RunFor(2 * kInterval);
  for (std::size_t host = 0; host < 3; ++host)
    ASSERT_NE(FileWith(cluster, host, "a-doomed-value"), "");

  const Instant deleted = cluster.world().WallTime();
  ASSERT_EQ(cluster.Do(0, {"DEL", "a-doomed-name"}), "1");
  ASSERT_TRUE(cluster.world().RunUntil(
      [&] {
        if (cluster.Search("a-doomed-").empty()) return true;
        for (std::size_t host = 0; host < 3; ++host) {
          if (cluster.machine(host).disk().Search("a-doomed-value").empty()) continue;
          EXPECT_LE(cluster.replica(host).store().PurgedThrough().value(), deleted + 10ms);
        }
        return false;
      },
      Cluster::kPurgeBound));
  cluster.ExpectFilled(0, 400, "kept");
}

// Whichever step the power fails at, the delete holds, no live file is lost and none is left over.
TEST(Files, PowerMayFailAtEveryStepOfARewrite) {
  for (int steps = 1; steps < 24; ++steps) {
    SCOPED_TRACE(steps);
    Cluster cluster(3, steps);
    sim::World& world = cluster.world();
    cluster.Fill(0, 20, "kept");
    ASSERT_EQ(cluster.Do(0, {"SET", "doomed", "a-doomed-value"}), "OK");
    world.RunFor(kInterval / 3);
    ASSERT_EQ(cluster.Do(0, {"DEL", "doomed"}), "1");
    world.RunFor(kInterval / 3);

    cluster.Change([&](auto& record) { record.settings.purge_before = world.WallTime(); });
    const auto changes = [&] {
      return cluster.machine(0).disk().changes() + cluster.machine(1).disk().changes();
    };
    const auto before = changes();
    ASSERT_TRUE(world.RunUntil([&] { return changes() >= before + steps; }));
    for (std::size_t host = 0; host < 3; ++host) cluster.machine(host).LosePower();
    for (std::size_t host = 0; host < 3; ++host) cluster.Start(host);
    ASSERT_TRUE(cluster.Settle());

    EXPECT_EQ(cluster.Do(0, {"GET", "doomed"}), "(nil)");
    cluster.ExpectFilled(0, 20, "kept");
    world.RunFor(kInterval / 2);
    ExpectOnlyLiveFiles(cluster);
    EXPECT_THAT(cluster.Search("a-doomed-value"), IsEmpty());
  }
}

TEST(Files, OutputThatExpiresOnAFollowerBeforeItsEditIsFetchedAgain) {
  Cluster cluster;
  sim::World& world = cluster.world();
  cluster.Fill(0, 20, "kept");
  world.RunFor(kInterval / 3);
  // The catalog is down, so the primary waits for the frozen follower instead of evicting it.
  cluster.Change([&](auto& record) { record.settings.purge_before = world.WallTime(); });
  ASSERT_TRUE(world.RunUntil([&] { return !cluster.StrayAndMissingFiles(0).empty(); }));
  world.consensus().SetDown(true);
  cluster.machine(2).runtime().Pause();
  world.RunFor(kInterval / 8);
  ASSERT_THAT(cluster.StrayAndMissingFiles(1), Not(IsEmpty()));
  world.RunFor(kInterval / 4);
  ASSERT_THAT(cluster.StrayAndMissingFiles(1), IsEmpty());

  cluster.machine(2).runtime().Resume();
  world.consensus().SetDown(false);
  ASSERT_TRUE(cluster.Settle());
  world.RunFor(1s);
  ExpectOnlyLiveFiles(cluster);
  cluster.machine(0).LosePower();
  world.RunFor(2s);
  cluster.ExpectFilled(1, 20, "kept");
}

// The followers let go of a rewrite's output, and then get its edit after all.
void LogAnEditWithoutItsFiles(Cluster& cluster, std::size_t followers = 1) {
  sim::World& world = cluster.world();
  cluster.Fill(0, 20, "kept");
  world.RunFor(kInterval / 3);
  if (followers == 1) cluster.machine(2).Kill();
  world.RunFor(3s);

  cluster.Change([](auto& record) { record.settings.interval = 2s; });
  const replication::History& log = cluster.replica(0).store().history();
  ASSERT_TRUE(world.RunUntil([&] {
    if (log.committed() == log.last().index) return false;
    const replication::Entry& last = log.at(log.last().index);
    return last.is_edit && !engine::NewFiles(replication::EditOf(last)).empty();
  }));
  for (const std::size_t host : {1, 2})
    cluster.machine(0).network().Cut(cluster.machine(host).network());
  world.RunFor(600ms);
  world.Heal();
  const replication::Store& follower = cluster.replica(1).store();
  ASSERT_TRUE(
      world.RunUntil([&] { return follower.furnished() < follower.history().last().index; }, 1s));
}

void DamageNewFiles(Cluster& cluster) {
  for (const std::string& path : cluster.StrayAndMissingFiles(0)) {
    cluster.machine(0).disk().FlipBit(path, 0);
  }
  cluster.world().RunFor(100ms);
}

void Restart(Cluster& cluster, std::size_t host) {
  cluster.machine(host).Kill();
  cluster.Start(host);
}

void ExpectRecovery(Cluster& cluster) {
  cluster.world().RunFor(15s);
  EXPECT_EQ(cluster.Do(1, {"SET", "k", "v"}), "OK");
  cluster.ExpectFilled(1, 20, "kept");
}

TEST(Files, AnEditWhoseFilesDiedWithThePrimaryIsDropped) {
  Cluster cluster;
  ASSERT_NO_FATAL_FAILURE(LogAnEditWithoutItsFiles(cluster));
  cluster.machine(0).LosePower();
  cluster.Start(2);
  cluster.world().RunFor(15s);
  cluster.ExpectFilled(1, 20, "kept");
}

TEST(Files, AnEditWhoseOnlyCopyOfAFileIsDamagedIsDropped) {
  Cluster cluster;
  ASSERT_NO_FATAL_FAILURE(LogAnEditWithoutItsFiles(cluster));
  DamageNewFiles(cluster);
  ExpectRecovery(cluster);
}

TEST(Files, ALostEditIsDroppedThoughTheOnlyFollowerHasRestarted) {
  Cluster cluster;
  ASSERT_NO_FATAL_FAILURE(LogAnEditWithoutItsFiles(cluster));
  DamageNewFiles(cluster);
  Restart(cluster, 1);
  ExpectRecovery(cluster);
}

TEST(Files, AnInheritedLostEditIsDroppedByWhicheverFollowerStayedUp) {
  for (const std::size_t restarted : {1, 2}) {
    Cluster cluster;
    ASSERT_NO_FATAL_FAILURE(LogAnEditWithoutItsFiles(cluster, 2));
    DamageNewFiles(cluster);
    Restart(cluster, 0);
    Restart(cluster, restarted);
    ExpectRecovery(cluster);
  }
}

TEST(Files, AnEditWhoseFilesNobodyHasIsDroppedThoughAllHaveRestarted) {
  Cluster cluster;
  ASSERT_NO_FATAL_FAILURE(LogAnEditWithoutItsFiles(cluster, 2));
  cluster.machine(0).disk().RemoveAll("files/");
  for (const std::size_t host : {0, 1, 2}) Restart(cluster, host);
  ExpectRecovery(cluster);
}

TEST(Files, AMissingFileThatNoUncommittedEditAddsDeposesNobody) {
  Cluster cluster;
  const catalog::Config before = cluster.Record().config;
  for (const std::size_t host : {0, 1, 2}) {
    cluster.replica(host).store().holdings().Need({{FileId{7}, 100}});
  }
  const Duration end = cluster.world().elapsed() + 2 * replication::kCatchUp;
  while (cluster.world().elapsed() < end) ASSERT_EQ(cluster.Do(0, {"SET", "k", "v"}), "OK");
  EXPECT_EQ(cluster.Record().config, before);
}

// The primary can neither flush nor rewrite until it has the answer.
TEST(Files, ADeadMemberIsNotAskedForANewFileThatThePrimaryCannotGive) {
  Cluster cluster;
  sim::World& world = cluster.world();
  cluster.machine(2).LosePower();
  world.RunFor(3s);
  const Duration asked = world.elapsed();
  const FileInfo unreadable{FileId{7}, 100};
  EXPECT_FALSE(
      world.Run(cluster.replica(1).store().holdings().Stock({Cluster::kDb, {unreadable}})));
  EXPECT_LT(world.elapsed() - asked, 1s);
}

TEST(Files, AFetchThatHangsEndsWhenItsFileIsNoLongerNeeded) {
  Cluster cluster;
  cluster.machine(2).LosePower();
  cluster.world().RunFor(3s);
  replication::Store& follower = cluster.replica(1).store();
  follower.holdings().Need({{FileId{7}, 100}});
  cluster.world().RunFor(1s);
  ASSERT_EQ(follower.PurgedThrough(), Instant{});
  (void)follower.holdings().Release({FileId{7}}, Instant{});
  cluster.world().RunFor(1s);
  EXPECT_NE(follower.PurgedThrough(), Instant{});
}

TEST(Files, JobsThatAreKilledOverAndOverLeaveNothingBehind) {
  Cluster cluster;
  sim::World& world = cluster.world();
  cluster.Fill(0, 400, "kept");
  world.RunFor(kInterval);
  for (std::size_t round = 0; round < 24; ++round) {
    ASSERT_TRUE(world.RunUntil([&] { return !cluster.StrayAndMissingFiles(0).empty(); }));
    world.RunFor(world.random().Between(0ms, 5ms));
    const std::size_t victim = round % 4;
    (victim == 3 ? cluster.worker() : cluster.machine(victim)).Kill();
    victim == 3 ? void(cluster.StartWorker()) : cluster.Start(victim);
    ASSERT_TRUE(cluster.Settle());
  }
  ExpectOnlyLiveFiles(cluster);
  cluster.ExpectFilled(0, 400, "kept");
}

TEST(Files, DamageIsFoundByAReadOrByTheScrubAndMended) {
  Cluster cluster;
  cluster.Fill(0, 20, "kept");
  cluster.world().RunFor(kInterval / 3);
  cluster.worker().Kill();  // Or a rewrite would replace the file.
  cluster.machine(0).Kill();
  for (std::size_t host = 0; host < 2; ++host) {
    sim::Disk& disk = cluster.machine(host).disk();
    const std::string path = FileWith(cluster, host, "kept-");
    disk.FlipBit(path, disk.Contents(path).find("kept-"));
  }
  cluster.Start(0);
  ASSERT_TRUE(cluster.Settle());
  cluster.ExpectFilled(0, 20, "kept");
  EXPECT_THAT(cluster.machine(0).disk().Search("jept-"), IsEmpty());
  cluster.world().RunFor(2 * kInterval);
  EXPECT_THAT(cluster.Search("jept-"), IsEmpty());
}

TEST(Files, ARewriteCountsAsTheScrubAndMendsAFollowersCopyToo) {
  Cluster cluster;
  cluster.Fill(0, 20, "kept");
  cluster.world().RunFor(3 * kInterval);
  const std::optional<std::uint64_t> verified = cluster.Report(2).verified_bytes;
  sim::Disk& disk = cluster.machine(1).disk();
  const std::string path = FileWith(cluster, 1, "kept-");
  disk.FlipBit(path, disk.Contents(path).find("kept-"));
  cluster.world().RunFor(kInterval + 5s);
  EXPECT_THAT(cluster.Search("jept-"), IsEmpty());
  EXPECT_EQ(cluster.Report(2).verified_bytes, verified);
}

// A flush may fold it into a new run, which the follower fetches without reading the old one.
TEST(Files, ButAFileThatWasFetchedIsScrubbed) {
  Cluster cluster;
  for (int round = 0; round < 8; ++round) {
    cluster.Fill(0, 400, "kept");
    cluster.world().RunFor(kInterval / 4);
  }
  EXPECT_EQ(cluster.Report(0).verified_bytes, 0);
  EXPECT_GT(cluster.Report(2).verified_bytes, 0);
}

TEST(Files, TheScrubDoesNotWarnOfAFileThatIsBeingFetched) {
  Cluster cluster;
  cluster.Fill(0, 20, "kept");
  cluster.world().RunFor(kInterval / 3);
  cluster.worker().Kill();
  // Two copies are damaged and the third is absent, so the fetching never ends.
  for (const std::size_t host : {0, 1}) {
    cluster.machine(host).disk().FlipBit(FileWith(cluster, host, "kept-"), 0);
  }
  cluster.machine(2).Kill();
  sim::Disk::Image image = cluster.machine(2).disk().TakeImage();
  ASSERT_EQ(image.files.erase(FileWith(cluster, 2, "kept-")), 1);
  cluster.machine(2).disk().Restore(image);
  cluster.Start(2);

  std::ostringstream log;
  const auto usual = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
  cluster.world().RunFor(3 * kInterval);
  spdlog::set_default_logger(usual);
  EXPECT_THAT(log.str(), HasSubstr("is damaged"));
  EXPECT_THAT(log.str(), Not(HasSubstr("awaits repair")));
}

TEST(Files, AClockAYearAheadExpiresNothingAndStopsNoRewrite) {
  for (std::size_t wrong = 0; wrong < 4; ++wrong) {
    SCOPED_TRACE(wrong);
    Cluster cluster;
    sim::Runtime& clock = (wrong == 3 ? cluster.worker() : cluster.machine(wrong)).runtime();
    ASSERT_EQ(cluster.Do(0, {"SET", "lasting", "v", "EX", "3600"}), "OK");
    ASSERT_EQ(cluster.Do(0, {"SET", "doomed", "a-doomed-value"}), "OK");
    clock.SetClockError(std::chrono::days(365));
    cluster.world().RunFor(2 * kInterval);
    EXPECT_EQ(cluster.Do(0, {"GET", "lasting"}), "v");

    clock.SetClockError({});
    ASSERT_EQ(cluster.Do(0, {"DEL", "doomed"}), "1");
    cluster.world().RunFor(Cluster::kPurgeBound);
    EXPECT_THAT(cluster.Search("a-doomed-value"), IsEmpty());
    EXPECT_EQ(cluster.Do(0, {"GET", "lasting"}), "v");
  }
}

TEST(Files, AStartThatFailsRemovesNoFile) {
  Cluster cluster;
  cluster.Fill(0, 20, "kept");
  cluster.world().RunFor(kInterval / 2);
  sim::Machine& machine = cluster.machine(1);
  machine.Kill();
  const std::vector<std::string> before = machine.disk().Search("kept-");
  ASSERT_THAT(before, testing::Contains(HasSubstr("files/")));
  machine.disk().conditions().write_error_chance = 1;
  Host& host = machine.Start<Host>(machine.runtime(), machine.disk(), machine.network(),
                                   machine.consensus(), Options{.self = {.name = "host-1"}});
  ASSERT_FALSE(cluster.world().Run(host.Run()));
  cluster.world().RunFor(1s);
  EXPECT_EQ(machine.disk().Search("kept-"), before);
}

TEST(Files, ADiskThatIsNearlyFullRefusesGrowthButNotDeletes) {
  Cluster cluster;
  cluster.Fill(0, 20, "kept");
  sim::Disk& disk = cluster.machine(1).disk();
  const std::uint64_t capacity = disk.conditions().capacity_bytes;
  disk.conditions().capacity_bytes = disk.UsedBytes() + disk.UsedBytes() / 100;
  cluster.world().RunFor(1500ms);
  EXPECT_THAT(cluster.Do(0, {"SET", "k", "v"}), HasSubstr("host-1 is short of disk space"));
  EXPECT_EQ(cluster.Do(0, {"DEL", "key-19"}), "1");

  disk.conditions().capacity_bytes = capacity;
  cluster.world().RunFor(1500ms);
  EXPECT_EQ(cluster.Do(0, {"SET", "k", "v"}), "OK");
  cluster.ExpectFilled(0, 19, "kept");
}

// A rewrite may overtake the merge that made it, just when what it holds is due to be gone.
TEST(Spares, AFileWhoseEditNeverComesLeavesAFollowerWithinTheLateness) {
  constexpr Duration kLongInterval = 100s;
  Cluster cluster(3);
  sim::World& world = cluster.world();
  cluster.Change([&](catalog::Database& record) { record.settings.interval = kLongInterval; });
  world.RunFor(1s);
  {
    files::FileStore& store = cluster.replica(0).context().files;
    const auto writer = world.Run(store.Create(Cluster::kDb, world.WallTime())).value();
    ASSERT_TRUE(world.Run(writer->Append(Bytes(std::string("a-doomed-value")))));
    const files::WrittenFile made = world.Run(writer->Finish()).value();
    ASSERT_TRUE(
        world.Run(cluster.replica(1).store().holdings().Stock({Cluster::kDb, {made.info}})));
  }
  ASSERT_FALSE(cluster.machine(1).disk().Search("a-doomed-value").empty());
  world.RunFor(schedule::Allowance(kLongInterval) * 3 / 4);
  EXPECT_TRUE(cluster.machine(1).disk().Search("a-doomed-value").empty());
}

// Sends host 1 a job's output that takes most of its disk. No edit follows.
Result<> StockLargeOutput(Cluster& cluster, Duration within) {
  sim::World& world = cluster.world();
  cluster.Change([](catalog::Database& record) { record.settings.interval = 168h; });
  cluster.machine(1).disk().conditions().capacity_bytes = 8 * kMiB;
  world.RunFor(2s);
  files::FileStore& store = cluster.replica(0).context().files;
  const auto writer = world.Run(store.Create(Cluster::kDb, world.WallTime())).value();
  NEAP_TRY(world.Run(writer->Append(Bytes(std::string(5 * kMiB, 'v')))));
  const files::WrittenFile made = world.Run(writer->Finish()).value();
  return world.Run(cluster.replica(1).store().holdings().Stock(
      {.db = Cluster::kDb, .files = {made.info}, .of_job = true, .within = within}));
}

TEST(Spares, OneThatWasSentAtLeisureGivesWayToWorkThatLacksRoom) {
  Cluster cluster(3);
  sim::World& world = cluster.world();
  ASSERT_TRUE(StockLargeOutput(cluster, 50min));
  world.RunFor(1min);
  files::Space& space = cluster.replica(1).context().files.errands().space();
  files::Space::Share room = space.NewReservation();
  ASSERT_FALSE(world.Run(space.Reserve(room, files::Purpose::kJob, 5 * kMiB)));
  world.RunFor(10s);
  EXPECT_TRUE(world.Run(space.Reserve(room, files::Purpose::kJob, 5 * kMiB)));
}

TEST(Spares, ThoseOfAFailedTryGiveWayToTheNextAtOnce) {
  Cluster cluster(3);
  ASSERT_TRUE(StockLargeOutput(cluster, 0s));
  ASSERT_FALSE(StockLargeOutput(cluster, 0s));
  EXPECT_TRUE(StockLargeOutput(cluster, 0s));
}

// Its primary had a file of unknown age, and so gave that as the age of this one.
TEST(Spares, OneOfUnknownAgeHoldsUpNoPurge) {
  Cluster cluster(3);
  sim::World& world = cluster.world();
  cluster.Change([&](catalog::Database& record) { record.settings.interval = 168h; });
  cluster.Fill(0, 10, "kept");
  {
    files::FileStore& store = cluster.replica(0).context().files;
    const auto writer = world.Run(store.Create(Cluster::kDb, world.WallTime())).value();
    ASSERT_TRUE(world.Run(writer->Append(Bytes(std::string("a-doomed-value")))));
    const files::WrittenFile made = world.Run(writer->Finish()).value();
    ASSERT_TRUE(world.Run(
        cluster.replica(1).store().holdings().Stock({Cluster::kDb, {made.info}, purge::kUnknown})));
  }
  world.RunFor(1s);
  ASSERT_FALSE(cluster.machine(1).disk().Search("a-doomed-value").empty());
  cluster.Change(
      [&](catalog::Database& record) { record.settings.purge_before = world.WallTime(); });
  world.RunFor(10s);
  EXPECT_TRUE(cluster.machine(1).disk().Search("a-doomed-value").empty());
}

// A fast clock made that request. No rewrite reaches its time, but later requests have their own.
TEST(Spares, OneThatIsOlderThanTheSlicesLeavesThoughARequestIsAheadOfThem) {
  Cluster cluster(3);
  sim::World& world = cluster.world();
  cluster.Change([&](catalog::Database& record) {
    record.settings.interval = 100s;
    record.settings.purge_before = world.WallTime() + 1h;
  });
  cluster.Fill(0, 10, "kept");
  world.RunFor(1s);
  {
    files::FileStore& store = cluster.replica(0).context().files;
    const auto writer = world.Run(store.Create(Cluster::kDb, world.WallTime())).value();
    ASSERT_TRUE(world.Run(writer->Append(Bytes(std::string("a-doomed-value")))));
    const files::WrittenFile made = world.Run(writer->Finish()).value();
    ASSERT_TRUE(world.Run(cluster.replica(1).store().holdings().Stock({.db = Cluster::kDb,
                                                                       .files = {made.info},
                                                                       .floor = world.WallTime(),
                                                                       .of_job = true,
                                                                       .within = 50min})));
  }
  ASSERT_FALSE(cluster.machine(1).disk().Search("a-doomed-value").empty());
  world.RunFor(5min);
  EXPECT_TRUE(cluster.machine(1).disk().Search("a-doomed-value").empty());
}

}  // namespace
}  // namespace neap::host
