// A host that starts in the middle of a copy keeps its log's files, and answers for them.
#include <gmock/gmock.h>

#include "admin/survivor.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// The parameter is the part of the folder that has yet to arrive.
class IncompleteFolder : public testing::TestWithParam<std::string> {
 protected:
  // Some of the writes are in a checkpoint, and some only in segments.
  IncompleteFolder() {
    rig.Change([](catalog::Database& record) { record.settings.interval = 1h; });
    rig.Fill(0, 20, "first");
    rig.Must(PurgeDatabase(rig.admin(), "acme", true));
    rig.Fill(0, 20, "secret");
  }

  // It keeps one other replica, which is being copied likewise.
  void LeaveItNoWholePeer() {
    rig.Change([](catalog::Database& record) {
      record.wanted = {"host-0", "host-1"};
      record.pinned = true;
    });
    ASSERT_TRUE(world.RunUntil([&] { return rig.Record().holders.size() == 2; }, 1min));
    peer_too = true;
  }
  void StopInMidCopy() {
    machine.LosePower();
    disk.RemoveAll(GetParam() + "/");
    arrived = disk.TakeImage();
    if (!peer_too) return;
    rig.machine(1).LosePower();
    rig.machine(1).disk().RemoveAll(GetParam() + "/");
    rig.Start(1);
  }
  void Start() {
    rig.Start(0);
    world.RunFor(10s);
  }
  [[nodiscard]] std::vector<std::string> SetAside() const {
    std::vector<std::string> paths = disk.Paths();
    std::erase_if(paths, [](const std::string& path) {
      return path.find("-set-aside/") == std::string::npos;
    });
    return paths;
  }
  void ExpectAllThatArrivedIsKept() {
    for (const auto& [path, bytes] : arrived.files) {
      if (!path.starts_with("log/") && !path.starts_with("checkpoints/")) continue;
      const std::string aside = std::string(path).insert(path.find('/'), "-set-aside");
      ASSERT_THAT(SetAside(), testing::Contains(aside));
      EXPECT_TRUE(disk.Contents(aside) == bytes) << aside;
    }
  }

  Rig rig;
  sim::World& world = rig.world();
  sim::Machine& machine = rig.machine(0);
  sim::Disk& disk = machine.disk();
  sim::Disk::Image arrived;
  bool peer_too = false;
};

TEST_P(IncompleteFolder, IsKeptThroughCrashesUntilTheLossIsAccepted) {
  LeaveItNoWholePeer();
  StopInMidCopy();
  for (Duration lasts = 0ms; lasts < 40ms; lasts += 1ms) {
    rig.Start(0);
    world.RunFor(lasts);
    machine.LosePower();
  }
  Start();
  ExpectAllThatArrivedIsKept();
  const DatabaseView view = rig.Show("acme");
  EXPECT_THAT(view.WhyNotPurged(world.WallTime()), HasSubstr("host-0 found its log incomplete"));

  rig.Must(AcceptLoss(rig.admin(), view, "host-0"));
  world.RunFor(2s);
  EXPECT_THAT(SetAside(), IsEmpty());
}

TEST_P(IncompleteFolder, OrUntilAPeerHasFilledIt) {
  StopInMidCopy();
  for (const std::size_t peer : {1, 2}) sim::World::Cut(machine, rig.machine(peer));
  Start();
  ExpectAllThatArrivedIsKept();
  world.Heal();
  ASSERT_TRUE(rig.Settle());
  rig.Fill(0, 20, "later");
  rig.Must(PurgeDatabase(rig.admin(), "acme", true));
  EXPECT_THAT(SetAside(), IsEmpty());
  EXPECT_THAT(rig.Search("secret-"), IsEmpty());
}

TEST_P(IncompleteFolder, OrUntilItIsDropped) {
  LeaveItNoWholePeer();
  StopInMidCopy();
  Start();
  ASSERT_THAT(SetAside(), Not(IsEmpty()));
  EXPECT_THAT(rig.Must(DropDatabase(rig.admin(), Rig::kDb)).record.holders, IsEmpty());
  EXPECT_THAT(SetAside(), IsEmpty());
  EXPECT_THAT(rig.Search("secret-"), IsEmpty());
}

// Otherwise a power loss could bring it back.
TEST_P(IncompleteFolder, TheFileThatBarsOlderVersionsThenGoesForGood) {
  LeaveItNoWholePeer();
  StopInMidCopy();
  Start();
  const auto bar = testing::Contains(HasSubstr("checkpoints/ffffffffffffffff"));
  ASSERT_THAT(disk.Search(""), bar);
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  world.RunFor(2s);
  EXPECT_THAT(disk.Search(""), Not(bar));
}

TEST_P(IncompleteFolder, ANeighboursPurgeWaitsForIt) {
  LeaveItNoWholePeer();
  const catalog::Database model = rig.Record();
  rig.Must(rig.admin().catalog().Create({.id = DbId{2},
                                         .name = "neighbour",
                                         .created = world.WallTime(),
                                         .settings = model.settings,
                                         .passwords = model.passwords,
                                         .wanted = {"host-2", "host-3", "host-4", "host-0"}}));
  world.RunFor(5s);
  rig.Use("neighbour");
  rig.Fill(2, 20, "private");
  ASSERT_THAT(disk.Search("private-"), Not(IsEmpty()));
  StopInMidCopy();
  Start();
  rig.Fill(2, 20, "later");
  rig.Reconnect({.patience = 10s});
  const Result<Purge> purge = world.Run(PurgeDatabase(rig.admin(), "neighbour", true));
  ASSERT_FALSE(purge);
  EXPECT_THAT(purge.error().message, HasSubstr("host-0 found its log incomplete"));

  // As an operator may.
  for (const char* folder : {"log-set-aside", "checkpoints-set-aside"}) disk.RemoveAll(folder);
  rig.Must(PurgeDatabase(rig.admin(), "neighbour", true));
  EXPECT_THAT(rig.Search("private-"), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Lacking, IncompleteFolder, testing::Values("log", "checkpoints"));

}  // namespace
}  // namespace neap::admin
