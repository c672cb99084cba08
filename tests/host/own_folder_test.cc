// A host uses only the folder that it opened, and only files that a host wrote.
#include <gmock/gmock.h>

#include "log/log_format.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using Image = sim::Disk::Image;

constexpr std::size_t kKeys = 50;

class OwnFolder : public testing::Test {
 protected:
  OwnFolder() { cluster.Fill(0, kKeys, "kept"); }

  sim::Disk& disk(std::size_t host) { return cluster.machine(host).disk(); }
  void StartOn(std::size_t host, const Image& image) {
    cluster.machine(host).LosePower();
    disk(host).Restore(image);
    cluster.Start(host);
    world.RunFor(10s);
  }
  // As `rsync` does it: a new file takes the name.
  void PutCopyInPlace(std::size_t host, const std::string& path, const std::string& bytes) {
    const auto file = world.Run(disk(host).Create(path)).value();
    ASSERT_TRUE(world.Run(file->WriteAndSync(0, Bytes(std::string(bytes)), io::Lane::kBulk)));
  }
  std::vector<std::string> PathsUnder(std::size_t host, std::string_view prefix) {
    std::vector<std::string> paths = disk(host).Paths();
    std::erase_if(paths, [&](const std::string& path) {
      return !path.starts_with(prefix) || disk(host).Contents(path).empty();
    });
    return paths;
  }

  Cluster cluster{4};
  sim::World& world = cluster.world();
};

TEST_F(OwnFolder, WritesDoNotGoOnIntoSegmentsThatCopiesHaveReplaced) {
  cluster.Change([](catalog::Database& record) { record.settings.interval = 24h; });
  world.RunFor(1min);
  for (const std::size_t host : {0, 1, 2}) {
    for (const std::string& path : PathsUnder(host, "log/")) {
      PutCopyInPlace(host, path, std::string(disk(host).Contents(path)));
    }
    ASSERT_TRUE(world.Run(disk(host).SyncFolder("log")));
    world.RunFor(5s);
  }
  ASSERT_EQ(cluster.Do(0, {"SET", "later", "v"}), "OK");
  for (const std::size_t host : {0, 1, 2}) cluster.machine(host).LosePower();
  for (const std::size_t host : {0, 1, 2}) cluster.Start(host);
  ASSERT_TRUE(cluster.Settle());
  EXPECT_EQ(cluster.Do(0, {"GET", "later"}), "v");
}

TEST_F(OwnFolder, AHostStopsIfAnotherOfItsFoldersIsCopiedOverThisOne) {
  const std::string label = disk(1).Contents(kLabelPath);
  StartOn(1, {});
  PutCopyInPlace(1, kLabelPath, label);
  world.RunFor(2s);
  EXPECT_THAT(cluster.exit(1), HasSubstr("the files of another folder"));
  EXPECT_EQ(disk(1).Contents(kLabelPath), label);
}

TEST_F(OwnFolder, AFolderWithAStrangersFileIsRefusedAndLeftAlone) {
  for (const char* path : {"label", "directory", "starts", "files/video.mp4.part",
                           "log/0000000000000007", "checkpoints/3fa91c07be5d2e48"}) {
    Image image;
    image.folders.insert({"files", "log", "checkpoints"});
    image.files[path] = "my own";
    StartOn(3, image);
    EXPECT_THAT(cluster.exit(3), HasSubstr(path));
    EXPECT_EQ(disk(3).TakeImage().files, image.files);
  }
}

TEST_F(OwnFolder, WhatIsLeftOfItsOwnFilesIsNoStrangers) {
  world.RunFor(Cluster::kInterval);
  Image image = disk(1).TakeImage();
  std::erase_if(image.files, [](const auto& file) {
    return file.first.starts_with("label") || file.first.starts_with("log/") ||
           file.first.starts_with("files/");
  });
  image.files["notes.txt"] = "my own";
  StartOn(1, image);
  EXPECT_EQ(cluster.exit(1), "");
  EXPECT_TRUE(cluster.Settle());
  EXPECT_EQ(disk(1).Contents("notes.txt"), "my own");
}

TEST_F(OwnFolder, ADamagedLabelCostsNoFolder) {
  const auto restart = [&] {
    cluster.machine(0).Kill();
    cluster.Start(0, cluster.OptionsOf(0), {0, 1});
    world.RunFor(10s);
  };
  restart();
  const std::string label = disk(0).Contents(kLabelPath);
  cluster.machine(0).Kill();
  disk(0).FlipBit(kLabelPath, label.find("\nfolder ") + 10);
  restart();
  EXPECT_EQ(cluster.Report(0).folders.at(0).failure, "");
  EXPECT_EQ(disk(0).Contents(kLabelPath), label);
  EXPECT_THAT(cluster.Record().removed, IsEmpty());
}

// While the second can't be read, nothing says that the first is a stand-in, so it gets an id.
TEST_F(OwnFolder, AStandInThatGotAnIdDoesNotKeepTheOtherFolderFromStarting) {
  const auto restart = [&](const std::vector<std::size_t>& disks) {
    cluster.machine(0).Kill();
    cluster.Start(0, cluster.OptionsOf(0), disks);
    world.RunFor(15s);
  };
  restart({0, 1});
  cluster.machine(0).disk(0).conditions().name_error_chance = 1;
  restart({0, 2});
  cluster.machine(0).disk(0).conditions() = {};
  restart({0, 2});
  ASSERT_EQ(cluster.exit(0), "");
  EXPECT_THAT(cluster.Report(0).folders.at(1).failure, HasSubstr("not the folder"));
  EXPECT_TRUE(cluster.Settle());
}

TEST_F(OwnFolder, DeletingTheLabelLetsNewCredentialsAdoptTheFolderWithItsId) {
  const std::string id = cluster.Report(1).folders.at(0).id;
  cluster.machine(1).LosePower();
  Image image = disk(1).TakeImage();
  image.files.erase(kLabelPath);
  disk(1).Restore(image);
  for (const auto& item : world.consensus().List("neap/cluster/").items) {
    world.consensus().Swap(item, {{item.key, {}}});
  }
  Options options = cluster.OptionsOf(1);
  options.cluster = catalog::ClusterId{7};
  cluster.Start(1, options);
  world.RunFor(5s);
  ASSERT_EQ(cluster.exit(1), "");
  EXPECT_EQ(cluster.Report(1).folders.at(0).id, id);
}

TEST_F(OwnFolder, ALabelThatCannotBeWrittenIsADiskThatFails) {
  disk(1).conditions().write_error_chance = 1;
  disk(1).conditions().failing_paths = kLabelPath;
  disk(1).FlipBit(kLabelPath, 0);
  world.RunFor(10s);
  EXPECT_THAT(cluster.Report(1).disk_trouble, HasSubstr(kLabelPath));
}

TEST_F(OwnFolder, ChecksFindDamageThatThePageCacheHides) {
  world.RunFor(Cluster::kInterval / 2);
  cluster.Change([](catalog::Database& record) { record.settings.interval = 24h; });
  cluster.Fill(0, kKeys, "later");
  world.RunFor(1min);
  ASSERT_EQ(cluster.Do(0, {"SET", "logged", "only"}), "OK");
  for (const char* folder : {"files/", "checkpoints/", "log/"}) {
    ASSERT_THAT(PathsUnder(1, folder), Not(IsEmpty()));
    for (const std::string& path : PathsUnder(1, folder)) disk(1).RotOnDevice(path, 9);
    rpc::Dialer dialer(cluster.worker().runtime(), cluster.worker().network());
    const auto verified = world.Run(dialer.Call(rpc::Peer{"host-1:2"}, Verify{Cluster::kDb}, 1h));
    EXPECT_THAT(verified.value().problems, Not(IsEmpty())) << folder;
    world.RunFor(10s);
  }
}

// So an earlier release refuses the folder, even if that has lost its labels.
TEST_F(OwnFolder, TheLogHasTheNewFormatBeforeTheHostWritesInIt) {
  io::Runtime& runtime = cluster.machine(3).runtime();
  cluster.machine(3).LosePower();
  runtime.set_format(kOldestLiveFormat);
  cluster.machine(3).consensus().conditions().reachable = false;
  StartOn(3, {});
  ASSERT_EQ(runtime.format(), kOldestLiveFormat);
  world.Heal();
  ASSERT_TRUE(world.RunUntil([&] { return runtime.format() == kNewestFormat; }, 10s));

  cluster.machine(3).LosePower();
  const std::string& last = disk(3).Contents(PathsUnder(3, "log/").back());
  EXPECT_EQ(log::ParseSegment(Bytes(std::string(last))).value().format, kNewestFormat);
}

TEST_F(OwnFolder, AHostStopsInAClusterThatIsPastItsFormat) {
  const auto [key, now] = world.consensus().List("neap/directory/format").items.at(0);
  std::string later = now.value_or("");
  ++later.back();
  world.consensus().Swap({key, now}, {{key, later}});
  world.RunFor(2s);
  EXPECT_THAT(cluster.exit(3), HasSubstr("this version of Neap reads only up to"));
}

}  // namespace
}  // namespace neap::host
