#include <gmock/gmock.h>

#include <set>

#include "sim/world.h"

namespace neap::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr io::Lane kLane = io::Lane::kCommit;

struct Rig {
  explicit Rig(std::uint64_t seed = 1) : world(seed) {}

  std::shared_ptr<io::File> CreateDurably(const std::string& path, std::string bytes) {
    auto file = world.Run(disk.Create(path)).value();
    EXPECT_TRUE(world.Run(file->WriteAndSync(0, Bytes(std::move(bytes)), kLane)));
    EXPECT_TRUE(world.Run(disk.SyncFolder("")));
    return file;
  }

  World world;
  Machine& machine = world.AddMachine("a");
  Disk& disk = machine.disk();
};

TEST(Disk, KillKeepsThePageCache) {
  Rig rig;
  auto file = rig.world.Run(rig.disk.Create("f")).value();
  ASSERT_TRUE(rig.world.Run(file->Write(0, Bytes("unsynced"), kLane)));
  rig.machine.Kill();
  EXPECT_EQ(rig.disk.Contents("f"), "unsynced");
}

TEST(Disk, PowerLossLosesKeepsOrTearsOnlyWhatIsUnsynced) {
  std::set<std::string> outcomes;
  for (int seed = 0; seed < 200; ++seed) {
    Rig rig(seed);
    ASSERT_TRUE(rig.world.Run(rig.CreateDurably("f", "ok")->Write(2, Bytes("ab"), kLane)));
    rig.machine.LosePower();
    outcomes.insert(rig.disk.Contents("f"));
  }
  EXPECT_THAT(outcomes, ElementsAre("ok", std::string("ok\0\0", 4), "oka", "okab"));
}

TEST(Disk, UnsyncedNamesSurviveIndependently) {
  std::set<std::vector<std::string>> outcomes;
  for (int seed = 0; seed < 100; ++seed) {
    Rig rig(seed);
    rig.CreateDurably("a", "1");
    rig.CreateDurably("gone", "2");
    ASSERT_TRUE(rig.world.Run(rig.disk.Rename("a", "b")));
    ASSERT_TRUE(rig.world.Run(rig.disk.Remove("gone")));
    rig.machine.LosePower();
    outcomes.insert(rig.disk.Paths());
  }
  EXPECT_THAT(outcomes, ElementsAre(ElementsAre("a"), ElementsAre("a", "gone"), ElementsAre("b"),
                                    ElementsAre("b", "gone")));
}

TEST(Disk, BytesOfAFailedSyncReadBackButALaterSyncDoesNotSaveThem) {
  int lost = 0;
  for (int seed = 0; seed < 20; ++seed) {
    Rig rig(seed);
    const auto file = rig.CreateDurably("f", "");
    rig.disk.conditions().sync_error_chance = 1;
    ASSERT_FALSE(rig.world.Run(file->WriteAndSync(0, Bytes("ab"), kLane)));
    rig.disk.conditions().sync_error_chance = 0;
    ASSERT_TRUE(rig.world.Run(file->WriteAndSync(2, Bytes("c"), kLane)));
    EXPECT_EQ(rig.world.Run(file->Read(0, 9, kLane))->view(), "abc");
    rig.machine.LosePower();
    if (rig.disk.Contents("f") != "abc") ++lost;
  }
  EXPECT_GT(lost, 0);
}

TEST(Disk, SearchFindsARemovedFileUntilItIsClosedAndSynced) {
  Rig rig;
  auto file = rig.CreateDurably("f", "a secret here");
  EXPECT_THAT(rig.disk.Search("secret"), ElementsAre("f"));
  ASSERT_TRUE(rig.world.Run(rig.disk.Remove("f")));
  ASSERT_TRUE(rig.world.Run(rig.disk.SyncFolder("")));
  EXPECT_THAT(rig.disk.Search("secret"), ElementsAre("f (removed)"));
  file.reset();
  EXPECT_THAT(rig.disk.Search("secret"), IsEmpty());
}

TEST(Disk, AFullDiskTakesWhatFits) {
  Rig rig;
  rig.disk.conditions().capacity_bytes = 5;
  const auto file = rig.CreateDurably("f", "abc");
  EXPECT_EQ(rig.world.Run(file->Write(3, Bytes("defg"), kLane)).error().kind, ErrorKind::kSystem);
  EXPECT_EQ(rig.disk.Contents("f"), "abcde");
  EXPECT_EQ(rig.world.Run(rig.disk.Space())->free_bytes, 0);
}

TEST(Disk, StallsFlipsAndRollsBack) {
  Rig rig;
  rig.CreateDurably("f", "a");
  const Disk::Image image = rig.disk.TakeImage();
  rig.disk.Stall(5s);
  rig.CreateDurably("g", "b");
  EXPECT_GT(rig.world.elapsed(), 5s);
  rig.disk.FlipBit("g", 0);
  EXPECT_EQ(rig.disk.Contents("g"), "c");
  rig.disk.Restore(image);
  EXPECT_THAT(rig.disk.Paths(), ElementsAre("f"));
}

TEST(Disk, ListsOneFolder) {
  Rig rig;
  EXPECT_EQ(rig.world.Run(rig.disk.Create("d/f")).error().kind, ErrorKind::kNotFound);
  ASSERT_TRUE(rig.world.Run(rig.disk.CreateFolder("d")));
  rig.CreateDurably("d/f", "abc");
  rig.CreateDurably("top", "");
  const auto entries = rig.world.Run(rig.disk.List("d")).value();
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries[0].name, "f");
  EXPECT_EQ(entries[0].size_bytes, 3);
}

}  // namespace
}  // namespace neap::sim
