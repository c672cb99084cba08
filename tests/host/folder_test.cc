// Hosts that are given the wrong folder, or one from before labels.
#include <gmock/gmock.h>

#include "base/checksum.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using Image = sim::Disk::Image;

constexpr std::size_t kKeys = 50;
constexpr catalog::ClusterId kOther{0xabc};

Image WithoutLabel(Image image) {
  image.files.erase(kLabelPath);
  image.files.erase(kSpareLabelPath);
  return image;
}

class FolderTest : public testing::Test {
 protected:
  FolderTest() { cluster.Fill(0, kKeys, "kept"); }

  Image Stop(std::size_t host) {
    cluster.machine(host).LosePower();
    return disk(host).TakeImage();
  }

  void StartOn(std::size_t host, const Image& image, catalog::ClusterId id = {}) {
    cluster.machine(host).LosePower();
    disk(host).Restore(image);
    Options options = cluster.OptionsOf(host);
    options.cluster = id;
    cluster.Start(host, options);
  }

  // Database `id`, in another cluster's folder of host 0.
  static Image FolderWith(DbId id) {
    Cluster other;
    catalog::Catalog catalog(other.worker().runtime(), other.worker().consensus());
    catalog::Database twin = other.Record();
    other.Change([](catalog::Database& record) { record.dropped = true; });
    twin = {.id = id, .name = twin.name, .settings = twin.settings, .wanted = twin.wanted};
    EXPECT_TRUE(other.world().Run(catalog.Create(twin)));
    other.world().RunFor(10s);
    return other.machine(0).disk().TakeImage();
  }

  sim::Disk& disk(std::size_t host) { return cluster.machine(host).disk(); }
  Label LabelOf(std::size_t host) {
    return world.Run(ReadLabel(cluster.machine(host).runtime(), disk(host))).value();
  }

  void ExpectAllKeys() {
    ASSERT_TRUE(cluster.Settle());
    cluster.ExpectFilled(0, kKeys, "kept");
  }

  Cluster cluster{6};
  sim::World& world = cluster.world();
};

TEST_F(FolderTest, SwappedFoldersAreRefusedAndLeftAlone) {
  std::vector<Image> images;
  images.reserve(6);
  for (std::size_t host = 0; host < 6; ++host) images.push_back(Stop(host));
  for (std::size_t host = 0; host < 6; ++host) StartOn(host, images[(host + 3) % 6]);
  world.RunFor(30s);

  for (std::size_t host = 0; host < 6; ++host) {
    const std::size_t owner = (host + 3) % 6;
    EXPECT_THAT(cluster.exit(host), HasSubstr(fmt::format("belongs to host-{}, not", owner)));
    EXPECT_EQ(Stop(host).files, images[owner].files);
  }
  for (std::size_t host = 0; host < 6; ++host) StartOn(host, images[host]);
  ExpectAllKeys();
}

TEST_F(FolderTest, SwappedFoldersWithoutLabelsAreToldByTheirRecords) {
  for (std::size_t host = 0; host < 3; ++host) StartOn(host + 3, WithoutLabel(Stop(host)));
  world.RunFor(30s);

  for (std::size_t host = 0; host < 3; ++host) {
    EXPECT_THAT(cluster.exit(host + 3), HasSubstr("belongs to host-0 or host-1 or host-2, not"));
    StartOn(host, Stop(host + 3));
  }
  ExpectAllKeys();
  const std::optional<FolderId> id = LabelOf(1).folder;
  EXPECT_NE(id, std::nullopt);
  const std::uint64_t place = LabelOf(1).place;
  EXPECT_NE(place, 0);
  EXPECT_EQ(LabelOf(1), (Label{kNewestFormat, catalog::ClusterId{}, "host-1", id, {}, place}));
}

TEST_F(FolderTest, AnotherClustersFolderIsRefusedEvenIfTheCatalogIsLost) {
  Stop(0);
  ASSERT_TRUE(world.Run(WriteLabel(disk(0), {kNewestFormat, kOther, "host-0"})));
  const Image foreign = Stop(0);
  world.consensus().Wipe();
  StartOn(0, foreign);
  world.RunFor(5s);
  EXPECT_THAT(cluster.exit(0), HasSubstr("belongs to another cluster, 0000000000000abc"));
  EXPECT_EQ(Stop(0).files, foreign.files);
}

TEST_F(FolderTest, AnotherClustersFolderWithoutALabelIsRefused) {
  StartOn(0, WithoutLabel(FolderWith(DbId{2})));
  world.RunFor(5s);
  EXPECT_THAT(cluster.exit(0), HasSubstr("belongs to another cluster"));
  EXPECT_FALSE(Stop(0).files.contains(kLabelPath));
}

TEST_F(FolderTest, AFolderWithoutALabelIsNotClaimedWhileTheCatalogIsLost) {
  const Image image = WithoutLabel(Stop(0));
  world.consensus().Wipe();
  StartOn(0, image);
  world.RunFor(5s);
  EXPECT_EQ(cluster.exit(0), "");
  EXPECT_EQ(LabelOf(0).cluster, std::nullopt);
}

TEST_F(FolderTest, NewCredentialsKeepTheFoldersEvenAfterTheCatalogWasReplaced) {
  const auto before = world.consensus().List("neap/");
  world.consensus().Wipe();
  for (const auto& item : before.items) {
    if (!item.key.starts_with("neap/cluster/")) world.consensus().Swap({item.key, {}}, {item});
  }
  world.RunFor(5s);

  for (std::size_t host = 0; host < 3; ++host) StartOn(host, Stop(host), kOther);
  ExpectAllKeys();
  EXPECT_EQ(LabelOf(2).cluster, kOther);
}

TEST_F(FolderTest, AFolderThatIsTooNewIsRefusedAndLeftAlone) {
  Image image = Stop(0);
  const std::string lines = "format 8\nhost host-0\nshards 8\n";
  image.files[kLabelPath] = fmt::format("{}checksum {:016x}\n", lines, Checksum(lines));
  StartOn(0, image);
  world.RunFor(5s);
  EXPECT_THAT(cluster.exit(0), StartsWith("the data folder is at format 8"));
  EXPECT_EQ(Stop(0).files, image.files);
}

TEST_F(FolderTest, ADamagedLabelIsWrittenAgain) {
  const Label label = LabelOf(0);
  for (const bool restart : {false, true}) {
    disk(0).FlipBit(kLabelPath, 7);
    if (restart) StartOn(0, Stop(0));
    world.RunFor(5s);
    EXPECT_EQ(LabelOf(0), label);
  }
  ExpectAllKeys();
}

TEST_F(FolderTest, AHostStopsIfItsFolderIsSwappedUnderIt) {
  ASSERT_TRUE(world.Run(WriteLabel(disk(0), LabelOf(1))));
  world.RunFor(2s);
  EXPECT_THAT(cluster.exit(0), HasSubstr("belongs to host-1, not to host-0"));
}

TEST_F(FolderTest, TheFormatRisesOnlyOnceItIsStoredAndThenNeedsNoCatalog) {
  io::Runtime& runtime = cluster.machine(5).runtime();
  Stop(5);
  runtime.set_format(kOldestLiveFormat);
  cluster.machine(5).consensus().conditions().reachable = false;
  StartOn(5, {});
  world.RunFor(1s);
  ASSERT_EQ(LabelOf(5).format, kOldestLiveFormat);

  disk(5).conditions().write_error_chance = 1;
  world.Heal();
  world.RunFor(10s);
  EXPECT_EQ(runtime.format(), kOldestLiveFormat);
  disk(5).conditions().write_error_chance = 0;
  ASSERT_TRUE(world.RunUntil([&] { return runtime.format() == kNewestFormat; }, 10s));

  const Image image = Stop(5);
  runtime.set_format(kOldestLiveFormat);
  world.consensus().SetDown(true);
  StartOn(5, image);
  world.RunFor(1s);
  EXPECT_EQ(runtime.format(), kNewestFormat);
}

}  // namespace
}  // namespace neap::host
