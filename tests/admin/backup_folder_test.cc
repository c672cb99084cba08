// Whose a backup's folder is, and what runs that were cut off leave in it.
#include "admin/backup_folder.h"
#include "catalog/layout.h"
#include "tests/admin/lost_catalog.h"

namespace neap::admin {
namespace {

using testing::HasSubstr;

class BackupFolderTest : public LostCatalogTest {
 protected:
  BackupFolderTest() {
    rig.Fill(0, Rig::kKeys, "first");
    rig.Must(BackUp(rig.admin(), "acme", disk));
  }

  void Drop() { rig.Must(DropDatabase(Operator(), Rig::kDb)); }
  Restored RestoreAs(const std::string& name, std::optional<std::string> password = {}) {
    return rig.Must(Restore(Operator(), name, disk, std::move(password)));
  }
  void CutOffARestore() {
    rig.desk().Spawn([](auto restore) -> Task<> {
      (void)co_await restore;
    }(Restore(rig.admin(), "acme", disk, "a mistake")));
    const std::string key = catalog::layout::NameKey("acme");
    const auto before = world.consensus().Get(key);
    ASSERT_TRUE(world.RunUntil([&] { return world.consensus().Get(key) != before; }));
    rig.desk().LosePower();
  }
  void EditFolder(const std::function<void(sim::Disk::Image&)>& edit) {
    rig.desk().LosePower();
    sim::Disk::Image image = disk.TakeImage();
    edit(image);
    disk.Restore(image);
  }
  // As version 0.1 wrote it.
  void ForgetOwner() {
    EditFolder([](sim::Disk::Image& image) { ASSERT_EQ(image.files.erase("owner"), 1); });
  }
  std::string BackUpAgain() { return Refusal(BackUp(Operator(), "acme", disk)); }

  sim::Disk& disk = rig.desk().disk();
};

TEST_F(BackupFolderTest, WhatACutOffRunLeftMakesWayForTheNext) {
  EditFolder([](sim::Disk::Image& image) {
    image.files["files/0123456789abcdef"] = std::string(kMiB, 'x');
  });
  disk.conditions().capacity_bytes = kMiB;
  rig.Fill(0, Rig::kKeys, "later");
  ASSERT_EQ(BackUpAgain(), "");
  RestoreAs("back");
  rig.Use("back");
  rig.ExpectFilled(0, Rig::kKeys, "later");
}

TEST_F(BackupFolderTest, ABackupThatFailsDoesNotMakeAnUnfinishedRestoreItsOwnOriginal) {
  Drop();
  CutOffARestore();
  ASSERT_NE(BackUpAgain(), "");
  EXPECT_EQ(RestoreAs("acme").password_from, PasswordFrom::kDropped);
  rig.ExpectFilled(0, Rig::kKeys, "first");
}

TEST_F(BackupFolderTest, NorDoesOneThatIsCutOffJustBeforeItsEnd) {
  Drop();
  CutOffARestore();
  const DbId id = rig.Must(Operator().Find("acme")).id;
  BackupFolder folder(disk);
  rig.Must(folder.SetOwner(id));
  EXPECT_NE(RestoreAs("acme").copy.generated_password, "");
}

TEST_F(BackupFolderTest, ARestoreInPlaceCarriesOnAfterARebuild) {
  Drop();
  RestoreAs("acme");
  world.RunFor(10s);
  LoseTheCatalog();
  Rebuild();
  EXPECT_EQ(BackUpAgain(), "");
}

TEST_F(BackupFolderTest, ANamesakeDoesNot) {
  Drop();
  ASSERT_EQ(Create({.names = {"acme"}}), "");
  LoseTheCatalog();
  Rebuild();
  EXPECT_THAT(BackUpAgain(), HasSubstr("another database"));
}

TEST_F(BackupFolderTest, NorDoesARestoreWhoseOriginalMayLiveInAnotherCluster) {
  BackupFolder folder(disk);
  rig.Must(folder.SetOwner(DbId{77}));
  Drop();
  RestoreAs("acme");
  EXPECT_THAT(BackUpAgain(), HasSubstr("another database"));
}

TEST_F(BackupFolderTest, OneThatNamesNoOwnerIsLinkedToItsOriginal) {
  ForgetOwner();
  EXPECT_EQ(RestoreAs("back").password_from, PasswordFrom::kOriginal);
  Drop();
  RestoreAs("acme", "another");
  EXPECT_EQ(BackUpAgain(), "");
}

TEST_F(BackupFolderTest, ButNotToANamesake) {
  ForgetOwner();
  Drop();
  ASSERT_EQ(Create({.names = {"acme"}}), "");
  EXPECT_EQ(RestoreAs("back").password_from, PasswordFrom::kGenerated);
}

}  // namespace
}  // namespace neap::admin
