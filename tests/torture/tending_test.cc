// What the simulated operator does about a folder that its host refuses. Few seeds get there.
#include <gtest/gtest.h>

#include "host/custody/label.h"
#include "torture/cluster.h"
#include "torture/invariants.h"
#include "torture/tracer.h"

namespace neap::torture {
namespace {

class Tending : public testing::Test {
 protected:
  static torture::Setup TwoFoldersEach() {
    Random random(1);
    torture::Setup setup = torture::Setup::Draw(random);
    setup.hosts = setup.cluster.replicas = 3;
    setup.databases = 6;
    setup.first_format = kNewestFormat;
    setup.two_folder_share = 1;
    return setup;
  }

  void SetUp() override {
    cluster.SetTended(true);
    ASSERT_TRUE(Settles());
    cluster.Stop(node, true);
  }

  Result<> Settles() {
    for (Duration spent{}; spent < 1min; spent += 250ms) {
      world.RunFor(250ms);
      NEAP_TRY(CheckGivenUp(cluster));
    }
    return CheckSettled(cluster);
  }

  sim::World world{1};
  Tracer tracer{world, false};
  Cluster cluster{world, TwoFoldersEach()};
  Node& node = *cluster.hosts()[0];
  sim::Disk& disk = node.machine.disk(1);
};

TEST_F(Tending, AFolderThatWasGivenUpIsRefusedAndThenEmptied) {
  node.given_up.push_back(host::ParseLabel(disk.Contents(host::kLabelPath))->folder.value());
  cluster.Start(node);
  EXPECT_TRUE(Settles());
  EXPECT_EQ(node.exits, 1);
}

TEST_F(Tending, SoIsOneThatComesBackAfterItsHostBeganAfresh) {
  const Images former = node.TakeImages();
  node.Restore({});
  cluster.Start(node);
  ASSERT_TRUE(Settles());
  cluster.Stop(node, true);
  disk.Restore(former[0]);  // It has the same databases as the other disk has now.
  cluster.Start(node);
  EXPECT_TRUE(Settles());
  EXPECT_GT(node.exits, 0);
}

}  // namespace
}  // namespace neap::torture
