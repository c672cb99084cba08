// What a log that was set aside may cost: its neighbours' purges, a full disk, or a start.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "admin/survivor.h"
#include "log/set_aside.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// Host 0 has a replica of acme. The other is lost when host 0 first loses power, and no other host
// could take its place.
class SetAsideLog : public testing::Test {
 protected:
  static constexpr Duration kInterval = 40s;

  SetAsideLog() {
    rig.Change([](catalog::Database& record) {
      record.settings.interval = kInterval;
      record.wanted = {"host-0", "host-1"};
      record.pinned = true;
    });
    EXPECT_TRUE(world.RunUntil([&] { return rig.Record().holders.size() == 2; }, 1min));
    for (std::size_t host = 3; host < Rig::kHosts; ++host) rig.machine(host).Kill();
    world.RunFor(15s);
    rig.Fill(0, 20, "first");
    rig.Must(PurgeDatabase(rig.admin(), "acme", true));
  }

  void AddNeighbour(Duration interval) {
    catalog::Database model = rig.Record();
    model.settings.interval = interval;
    rig.Must(rig.admin().catalog().Create({.id = DbId{2},
                                           .name = "neighbour",
                                           .created = world.WallTime(),
                                           .settings = model.settings,
                                           .passwords = model.passwords,
                                           .wanted = {"host-0", "host-2"},
                                           .pinned = true}));
    world.RunFor(2s);
    rig.Use("neighbour");
    rig.Fill(0, 20, "private");
  }
  void LosePower() {
    for (const std::size_t host : {0, 1}) rig.machine(host).LosePower();
    rig.machine(1).disk().Restore({});
  }
  void RestartWithADamagedCheckpoint() {
    LosePower();
    disk.FlipBit(log::CheckpointPath(Rig::kDb), 30);
    rig.Start(0);
    world.RunFor(3s);
  }
  // As docs/disks.md says to. The simulated disk has no dates, so all the live files go.
  void PutTogether(const std::string& late, const std::string& bytes) {
    LosePower();
    sim::Disk::Image image = disk.TakeImage();
    for (const auto& [path, contents] : std::exchange(image.files, {})) {
      if (path.starts_with("log/") || path.starts_with("checkpoints/")) continue;
      constexpr std::string_view kSuffix = "-set-aside";
      const std::size_t at = path.find(kSuffix);
      image.files[at == path.npos ? path : std::string(path).erase(at, kSuffix.size())] = contents;
    }
    image.files[late] = bytes;
    disk.Restore(image);
    rig.Start(0);
    world.RunFor(5s);
  }
  [[nodiscard]] bool HasSetAside() const {
    return std::ranges::any_of(disk.Paths(), [](const std::string& path) {
      return path.find("-set-aside/") != std::string::npos;
    });
  }

  Rig rig;
  sim::World& world = rig.world();
  sim::Machine& machine = rig.machine(0);
  sim::Disk& disk = machine.disk();
};

TEST_F(SetAsideLog, ANeighbourThatServesIsPurgedOnTime) {
  AddNeighbour(kInterval);
  RestartWithADamagedCheckpoint();
  rig.Fill(0, 20, "later");
  ASSERT_TRUE(HasSetAside());
  world.RunFor(kInterval + (kInterval / 20) + 5s);
  EXPECT_THAT(rig.Search("private-"), IsEmpty());
  EXPECT_TRUE(HasSetAside());
  rig.Must(PurgeDatabase(rig.admin(), "neighbour", true));
  EXPECT_THAT(rig.Must(DropDatabase(rig.admin(), DbId{2})).record.holders, IsEmpty());
}

TEST_F(SetAsideLog, AndStaysPurgedOnAHostThatKeepsRestarting) {
  AddNeighbour(kInterval);
  RestartWithADamagedCheckpoint();
  rig.Fill(0, 20, "later");
  const Instant overwritten = world.WallTime();
  for (int start = 0; start < 5; ++start) {
    machine.Kill();
    rig.Start(0);
    world.RunFor((kInterval + (kInterval / 20) + 5s) / 5);
  }
  EXPECT_THAT(rig.Search("private-"), IsEmpty());
  EXPECT_EQ(rig.Show("neighbour").WhyNotPurged(overwritten), "");
  EXPECT_TRUE(HasSetAside());
}

TEST_F(SetAsideLog, TheReplicaThatWaitsGetsItsWritesBackLongAfterANeighbourHasGoneOn) {
  AddNeighbour(kInterval);
  rig.Use("acme");
  rig.Fill(0, 20, "confirmed");
  LosePower();
  const std::string late = log::CheckpointPath(Rig::kDb);
  sim::Disk::Image arrived = disk.TakeImage();
  const std::string bytes = arrived.files.extract(late).mapped();
  disk.Restore(arrived);
  rig.Start(0);
  world.RunFor(3s);
  rig.Use("neighbour");
  rig.Fill(0, 20, "later");
  world.RunFor(3 * kInterval);
  EXPECT_THAT(rig.Search("private-"), IsEmpty());

  PutTogether(late, bytes);
  rig.Start(1);
  world.RunFor(3s);
  rig.Must(AcceptLoss(rig.admin(), rig.Show("acme"), "host-0"));
  rig.Use("acme");
  rig.ExpectFilled(0, 20, "confirmed");
}

TEST_F(SetAsideLog, WhatCannotBeDividedStaysAndTheNeighboursPurgeSaysSo) {
  AddNeighbour(kInterval);
  LosePower();
  const std::string segment = disk.Search("private-").at(0);
  disk.FlipBit(segment, 1);
  const std::string found = disk.Contents(segment);
  rig.Start(0);
  world.RunFor(3s);
  world.RunFor(3 * kInterval);
  const std::string aside = std::string(segment).insert(segment.find('/'), "-set-aside");
  ASSERT_THAT(disk.Paths(), testing::Contains(aside));
  EXPECT_TRUE(disk.Contents(aside) == found);
  EXPECT_THAT(rig.Show("neighbour").WhyNotPurged(world.WallTime()),
              HasSubstr("until you delete log-set-aside"));

  for (const char* folder : {"log-set-aside", "checkpoints-set-aside"}) disk.RemoveAll(folder);
  rig.Must(PurgeDatabase(rig.admin(), "neighbour", true));
}

// Every record is whole, and says whose it is.
TEST_F(SetAsideLog, ANeighbourShouldBePurgedOnTimeThoughASegmentsHeaderIsDamaged) {
  AddNeighbour(kInterval);
  LosePower();
  disk.FlipBit(disk.Search("private-").at(0), 1);
  rig.Start(0);
  world.RunFor(3s);
  rig.Fill(0, 20, "later");
  world.RunFor(kInterval + (kInterval / 20) + 5s);
  const bool purged = rig.Search("private-").empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(purged) << "bug 23.160", "bug 23.160");
}

TEST_F(SetAsideLog, WithNoSuchNeighbourItIsKeptForGood) {
  AddNeighbour(kInterval);
  LosePower();
  disk.RemoveAll("log/");
  rig.Start(0);
  world.RunFor(3 * kInterval);
  EXPECT_TRUE(HasSetAside());
}

// So that host 4 has no sound peer to catch up from.
void DamageHost3Too(Rig& rig) {
  rig.machine(3).LosePower();
  sim::Disk& disk = rig.machine(3).disk();
  for (const std::string& path : disk.Search("private-")) disk.FlipBit(path, 1);
  rig.Start(3);
}

// The database has no file and no checkpoint yet, and the head of its segment is damaged.
class UnreadableSegment : public testing::TestWithParam<std::vector<std::size_t>> {
 protected:
  UnreadableSegment() {
    rig.machine(4).Kill();
    rig.Start(4, rig.OptionsOf(4), GetParam());
    world.RunFor(15s);
    const catalog::Database model = rig.Record();
    lone.settings = model.settings;
    lone.settings.interval = 1h;
    lone.passwords = model.passwords;
    rig.Must(rig.admin().catalog().Create(lone));
    world.RunFor(2s);
    rig.Use("lone");
    rig.Fill(4, 20, "private");
    rig.machine(4).LosePower();
    DamageHost3Too(rig);
    for (const std::size_t number : GetParam()) {
      sim::Disk& disk = rig.machine(4).disk(number);
      for (const std::string& path : disk.Search("private-")) {
        EXPECT_THAT(path, testing::StartsWith("log/"));
        disk.FlipBit(path, 1);
        disk.conditions().capacity_bytes /= 2;  // So that a new replica would go elsewhere.
      }
    }
    rig.Start(4, rig.OptionsOf(4), GetParam());
  }

  Rig rig;
  sim::World& world = rig.world();
  catalog::Database lone{.id = DbId{2},
                         .name = "lone",
                         .created = world.WallTime(),
                         .wanted = {"host-4", "host-3"},
                         .pinned = true};
};

TEST_P(UnreadableSegment, IsKeptForTheReplicaThatOnlyItHasUntilThatIsDropped) {
  const auto copies = [&] {
    std::size_t found = 0;
    for (const std::size_t number : GetParam())
      found += rig.machine(4).disk(number).Search("private-").size();
    return found;
  };
  world.RunFor(20s);
  EXPECT_GT(copies(), 0);
  EXPECT_THAT(rig.Show("lone").WhyNotPurged(world.WallTime()),
              HasSubstr("host-4 found its log incomplete"));
  EXPECT_THAT(rig.Must(DropDatabase(rig.admin(), lone.id)).record.holders, IsEmpty());
  EXPECT_EQ(copies(), 0);
}

// Nothing shows which of the two folders had which database.
TEST(TwoUnreadableSegments, BothAreKeptForEitherReplica) {
  for (const std::size_t dropped : {0, 1}) {
    Rig rig;
    sim::Machine& machine = rig.machine(4);
    machine.Kill();
    rig.Start(4, rig.OptionsOf(4), {0, 1});
    rig.world().RunFor(15s);
    catalog::Database model = rig.Record();
    model.settings.interval = 1h;
    const std::array<std::string, 2> names{"first", "second"};
    for (const std::size_t i : {0, 1}) {
      rig.Must(rig.admin().catalog().Create({.id = DbId{2 + i},
                                             .name = names[i],
                                             .created = rig.world().WallTime(),
                                             .settings = model.settings,
                                             .passwords = model.passwords,
                                             .wanted = {"host-4", "host-3"},
                                             .pinned = true}));
      rig.world().RunFor(2s);
      rig.Use(names[i]);
      rig.Fill(4, 20, "private-" + names[i]);
    }
    machine.LosePower();
    DamageHost3Too(rig);
    for (const std::size_t number : {0, 1}) {
      sim::Disk& disk = machine.disk(number);
      ASSERT_THAT(disk.Search("private-"), Not(IsEmpty()));
      // So that each new replica goes to the other folder.
      if (!disk.Search("private-first").empty())
        disk.conditions().capacity_bytes -= disk.conditions().capacity_bytes / 4;
      for (const std::string& path : disk.Search("private-")) disk.FlipBit(path, 1);
    }
    rig.Start(4, rig.OptionsOf(4), {0, 1});
    rig.world().RunFor(20s);
    const auto stored = [&](std::size_t i) {
      return !machine.disk(0).Search("private-" + names[i]).empty() ||
             !machine.disk(1).Search("private-" + names[i]).empty();
    };
    const auto left = rig.world().Run(DropDatabase(rig.admin(), DbId{2 + dropped}));
    EXPECT_FALSE(left && left->record.holders.empty() && stored(dropped));
    rig.world().RunFor(20s);
    EXPECT_TRUE(stored(1 - dropped));
    EXPECT_THAT(rig.Must(DropDatabase(rig.admin(), DbId{3 - dropped})).record.holders, IsEmpty());
    EXPECT_FALSE(stored(0) || stored(1));
  }
}

// The disk may have gone back to before acme left it.
TEST_P(UnreadableSegment, IsNamedByThePurgeOfADatabaseThatHasLeftTheHost) {
  rig.Use("acme");
  rig.Change([](catalog::Database& record) { record.former_holders = {{{.host = "host-4"}}}; });
  world.RunFor(20s);
  EXPECT_THAT(rig.Must(PurgeDatabase(rig.admin(), "acme", true)).elsewhere.Clauses(),
              testing::Contains(HasSubstr("host-4 may once have held it")));
  rig.Must(DropDatabase(rig.admin(), lone.id));
  EXPECT_THAT(rig.Must(PurgeDatabase(rig.admin(), "acme", true)).elsewhere.Clauses(),
              Not(testing::Contains(HasSubstr("host-4"))));
}

INSTANTIATE_TEST_SUITE_P(Folders, UnreadableSegment,
                         testing::Values(std::vector<std::size_t>{0},
                                         std::vector<std::size_t>{0, 1}));

// Version 0.3 would read every checkpoint, and never look at what is set aside.
TEST_F(SetAsideLog, ACheckpointOfFormat4KeepsEarlierReleasesOutMeanwhile) {
  const std::string bar = log::CheckpointPath(DbId{UINT64_MAX});
  RestartWithADamagedCheckpoint();
  ASSERT_THAT(disk.Paths(), testing::Contains(bar));
  machine.LosePower();
  rig.Start(0);
  world.RunFor(3s);
  EXPECT_EQ(rig.replicas(0).ids(), std::vector{Rig::kDb});
  ASSERT_THAT(disk.Paths(), testing::Contains(bar));

  machine.Kill();
  for (const char* folder : {"log-set-aside", "checkpoints-set-aside"}) disk.RemoveAll(folder);
  rig.Start(0);
  world.RunFor(3s);
  EXPECT_THAT(disk.Paths(), Not(testing::Contains(bar)));
}

class DiskWithoutLinks final : public io::Disk {
 public:
  using Opened = Task<Result<std::shared_ptr<io::File>>>;

  explicit DiskWithoutLinks(io::Disk& disk) : disk_(disk) {}

  Task<Result<>> Link(std::string /*from*/, std::string /*to*/) override {
    co_return Fail(ErrorKind::kSystem, "Operation not permitted");
  }
  Opened Create(std::string path) override { return disk_.Create(path); }
  Opened Open(std::string path) override { return disk_.Open(path); }
  Opened Edit(std::string path) override { return disk_.Edit(path); }
  Task<std::vector<Result<std::string>>> ReadFiles(std::vector<std::string> paths) override {
    return disk_.ReadFiles(paths);
  }
  Task<Result<>> Rename(std::string from, std::string to) override {
    return disk_.Rename(from, to);
  }
  Task<Result<>> Remove(std::string path) override { return disk_.Remove(path); }
  Task<Result<>> CreateFolder(std::string path) override { return disk_.CreateFolder(path); }
  Task<Result<>> SyncFolder(std::string path) override { return disk_.SyncFolder(path); }
  Task<Result<std::vector<io::FolderEntry>>> List(std::string path) override {
    return disk_.List(path);
  }
  Task<Result<io::DiskSpace>> Space() override { return disk_.Space(); }
  Task<Result<>> CheckInPlace() override { return disk_.CheckInPlace(); }
  [[nodiscard]] Oldest OldestCalls() const override { return disk_.OldestCalls(); }

 private:
  io::Disk& disk_;
};

TEST_F(SetAsideLog, WithoutHardLinksTheFilesAreCopied) {
  machine.LosePower();
  const sim::Disk::Image found = disk.TakeImage();
  auto& without_links = machine.Start<DiskWithoutLinks>(disk);
  log::SetAside set_aside(without_links);
  rig.Must(set_aside.AddAll());
  const sim::Disk::Image after = disk.TakeImage();
  for (const auto& [path, bytes] : found.files) {
    if (!path.starts_with("log/") && !path.starts_with("checkpoints/")) continue;
    const std::string aside = std::string(path).insert(path.find('/'), "-set-aside");
    EXPECT_TRUE(after.files.contains(aside) && after.files.at(aside) == bytes) << aside;
  }
}

// The old segments take room that would otherwise have been freed.
TEST(SetAsideLogOnAFullDisk, ItsReplicaCatchesUpAllTheSame) {
  host::Cluster cluster;
  cluster.Change([](catalog::Database& record) { record.settings.interval = 1h; });
  sim::Disk& disk = cluster.machine(2).disk();
  const auto set = [&](int key) {
    return cluster.Do(0, {"SET", fmt::format("key-{}", key), fmt::format("{:010000}", key)});
  };
  for (int key = 0; key < 300; ++key) ASSERT_EQ(set(key), "OK");
  cluster.machine(2).LosePower();
  disk.conditions().capacity_bytes = disk.UsedBytes();
  disk.FlipBit(disk.Search("key-0").at(0), 1);
  cluster.Start(2);
  cluster.world().RunFor(1min);
  EXPECT_EQ(cluster.exit(2), "");
  EXPECT_EQ(cluster.InSync().size(), 3);
  EXPECT_TRUE(cluster.replica(2).store().sound());
  EXPECT_THAT(disk.Paths(), testing::Each(Not(HasSubstr("-set-aside"))));
}

}  // namespace
}  // namespace neap::admin
